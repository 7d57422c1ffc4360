package io.isochron.core.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Colour {
    RED,
    BLUE
  }

  sealed interface Tree {}

  record Leaf(Colour colour, @Nullable String note) implements Tree {}

  record Fork(List<Tree> branches) implements Tree {}

  record Everything(
      boolean flag,
      int small,
      long large,
      double real,
      UUID id,
      Instant time,
      Duration span,
      byte[] bytes,
      int[] ints,
      long[] longs,
      Set<Integer> set,
      Map<String, Tree> map) {}

  private static final Codec<Everything> CODEC = Codec.of(Everything.class);
  private static final Everything SAMPLE =
      new Everything(
          true,
          Integer.MIN_VALUE,
          Long.MAX_VALUE,
          -0.0,
          new UUID(-1, 7),
          Instant.parse("1969-12-31T23:59:59.000000001Z"),
          Duration.ofNanos(-3),
          new byte[] {0, -1},
          new int[] {-1, 300},
          new long[] {Long.MIN_VALUE},
          new LinkedHashSet<>(List.of(9, 1, 5)),
          Map.of("é", new Fork(List.of(new Leaf(Colour.RED, null), new Leaf(Colour.BLUE, "")))));

  @Test
  void everyKindOfComponentComesBackAndSetsKeepTheirOrder() {
    Everything decoded = CODEC.decode(CODEC.encode(SAMPLE));
    assertThat(decoded)
        .usingRecursiveComparison()
        .withStrictTypeChecking()
        .ignoringFields("map")
        .isEqualTo(SAMPLE);
    assertThat(decoded.map).isEqualTo(SAMPLE.map);
    assertThat(decoded.set).containsExactly(9, 1, 5);
  }

  @Test
  void theStoredFormIsNamesAndThenComponents() {
    assertThat(new String(Codec.of(Tree.class).encode(new Leaf(Colour.RED, "x")), UTF_8))
        .isEqualTo("\4Leaf\3RED\1\1x");
  }

  @Test
  void bytesCutShortAreDamage() {
    byte[] whole = CODEC.encode(SAMPLE);
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> CODEC.decode(cut)).isInstanceOf(IsochronException.class);
    }
  }

  @Test
  void garbledBytesGiveAValueOrDamageAndNothingElse() {
    byte[] whole = CODEC.encode(SAMPLE);
    int refused = 0;
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] garbled = whole.clone();
      garbled[bit / 8] ^= (byte) (1 << bit % 8);
      try {
        assertThat(CODEC.decode(garbled)).isNotNull();
      } catch (IsochronException e) {
        assertThat(e.state()).isEqualTo(SqlState.DAMAGED);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }
}
