package io.isochron.coordinator.receipts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.isochron.catalog.state.Octets;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.pgvalues.ValueFormats;
import java.security.MessageDigest;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A stored value can be changed so that it prints as before, but compares or adds up otherwise. */
class VersionLinesTest {
  private static final byte[] KEY = {(byte) 0x80, 0, 0, 7};

  static Stream<Arguments> forgeries() {
    return Stream.of(
        arguments(DataType.BOOLEAN, "t", ofLong(_ -> 2)),
        arguments(DataType.REAL, "1.5", ofLong(bits -> bits + 1000)),
        arguments(DataType.DOUBLE, "NaN", ofLong(bits -> bits + 1)),
        arguments(DataType.TIME, "01:00:00", ofLong(micros -> -micros)),
        arguments(DataType.character(4), "EU  ", ofBytes(it -> "EU ".getBytes(UTF_8))),
        arguments(DataType.UUID, "00000000-0000-0000-0000-000000000007", longer()),
        arguments(DataType.INTERVAL, "1 mon 2 days", longer()),
        arguments(DataType.NUMERIC, "0.00", longer()),
        arguments(DataType.decimal(30, 2), "0.00", ofBytes(it -> Arrays.copyOf(it, it.length - 1))),
        arguments(
            DataType.INTEGER.array(),
            "{1,NULL}",
            ofBytes(
                it -> {
                  it[0] = 0;
                  return it;
                })));
  }

  private static UnaryOperator<Vector> ofLong(LongUnaryOperator change) {
    return it -> LongVector.filled(change.applyAsLong(((LongVector) it).get(0)), 1);
  }

  private static UnaryOperator<Vector> ofBytes(UnaryOperator<byte[]> change) {
    return it -> BytesVector.of(change.apply(((BytesVector) it).get(0)));
  }

  private static UnaryOperator<Vector> longer() {
    return ofBytes(it -> Arrays.copyOf(it, it.length + 1));
  }

  private static Octets digest(DataType type, byte[] key, Vector value) {
    Column id = new Column(ColumnIds.of(0, false), "id", DataType.INTEGER, true, null);
    Column other = new Column(ColumnIds.of(1, type.holdsBytes()), "v", type, false, null);
    Batch version =
        new Batch(1, new int[] {other.id()}, new Vector[] {value})
            .with(ColumnIds.KEY, BytesVector.of(key))
            .with(ColumnIds.SYS_FROM, LongVector.filled(3, 1));
    MessageDigest sha = Octets.sha256();
    VersionLines.of(new Schema(List.of(id, other), List.of(id.id())), version).addTo(sha, 0);
    return new Octets(sha.digest());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("forgeries")
  void anotherStoredFormOfAValueHasAnotherLine(
      DataType type, String text, UnaryOperator<Vector> forgery) {
    Vector value = type.newVector(1);
    ValueFormats.text(type, ZoneOffset.UTC).parse(text.getBytes(UTF_8), 0, text.length(), value);
    Octets asDefined = Octets.digestOf("3\t7\t%s\n".formatted(text).getBytes(UTF_8));
    assertThat(digest(type, KEY, value)).isEqualTo(asDefined);
    assertThat(digest(type, KEY, forgery.apply(value))).isNotEqualTo(asDefined);
  }

  @Test
  void soHasAKeyThatNoLookupFinds() {
    Vector value = LongVector.filled(1, 1);
    assertThat(digest(DataType.BIGINT, Arrays.copyOf(KEY, KEY.length + 1), value))
        .isNotEqualTo(digest(DataType.BIGINT, KEY, value));
  }
}
