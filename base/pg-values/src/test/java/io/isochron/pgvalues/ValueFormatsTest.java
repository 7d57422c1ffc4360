package io.isochron.pgvalues;

import static io.isochron.pgvalues.Samples.TYPES;
import static io.isochron.pgvalues.Samples.ZONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ValueFormatsTest {
  @Test
  void valuesAndErrorsAreThoseOfPostgres() throws IOException {
    List<List<String>> cases = Samples.recorded("values.tsv");
    assertThat(cases).hasSizeGreaterThan(300);
    assertSoftly(
        softly -> {
          for (List<String> line : cases) {
            DataType type =
                TYPES.stream()
                    .filter(t -> t.toString().equals(line.get(0)))
                    .findAny()
                    .orElseThrow();
            // Bytes around the value bring in the paths that read whole words.
            for (String margin : List.of("", "1234567890123456")) {
              softly
                  .assertThat(answer(type, margin, line.get(1)))
                  .as("%s '%s'", type, line.get(1))
                  .isEqualTo(line.subList(2, 4));
            }
          }
        });
  }

  private static List<String> answer(DataType type, String margin, String input) {
    byte[] bytes = (margin + input + margin).getBytes(UTF_8);
    ValueFormat text = ValueFormats.text(type, ZONE);
    Vector vector = type.newVector(1);
    try {
      text.parse(bytes, margin.length(), bytes.length - margin.length(), vector);
    } catch (IsochronException error) {
      return List.of("ERROR " + error.state().code(), error.getMessage());
    }
    return List.of(
        new String(Samples.written(text, vector, 0), UTF_8),
        HexFormat.of().formatHex(Samples.written(ValueFormats.binary(type), vector, 0)));
  }

  @Test
  void valuesThatNoVectorCanHoldAreRefusedAsUnsupported() {
    assertThat(answer(DataType.DATE, "", "infinity")).startsWith("ERROR 0A000");
    assertThat(answer(DataType.TIMESTAMPTZ, "", "-infinity")).startsWith("ERROR 0A000");
    assertThat(answer(DataType.TIMESTAMP, "", "now")).startsWith("ERROR 0A000");
    assertThat(answer(DataType.NUMERIC, "", "NaN")).startsWith("ERROR 0A000");
  }

  @Test
  void aDecimalOfMillionsOfDigitsIsRoundedOrRefused() {
    DataType type = DataType.decimal(5, 2);
    assertThat(answer(type, "", "1." + "7".repeat(5_000_000))).startsWith("1.78");
    assertThat(answer(type, "", "7".repeat(5_000_000))).startsWith("ERROR 22003");
    assertThat(answer(type, "", "1e-99999999999999999999")).startsWith("0.00");
  }

  @Test
  void everyValueReadsBackFromBothFormats() {
    SplittableRandom random = Samples.random();
    for (DataType type : TYPES) {
      Vector values = type.newVector(0);
      for (int i = 0; i < 3000; i++) {
        Samples.appendRandom(type, random, values);
      }
      for (ValueFormat format : formats(type)) {
        Vector read = type.newVector(0);
        for (int row = 0; row < values.size(); row++) {
          byte[] bytes = Samples.written(format, values, row);
          format.parse(bytes, 0, bytes.length, read);
        }
        assertThat(Samples.values(read)).as("%s", type).isEqualTo(Samples.values(values));
      }
    }
  }

  @Test
  void damagedInputGivesAnErrorOrAValueThatReadsBack() {
    SplittableRandom random = Samples.random();
    for (DataType type : TYPES) {
      for (ValueFormat format : formats(type)) {
        for (int i = 0; i < 3000; i++) {
          Vector vector = type.newVector(0);
          Samples.appendRandom(type, random, vector);
          byte[] input = Samples.damaged(Samples.written(format, vector, 0), random);
          try {
            format.parse(input, 0, input.length, vector);
          } catch (IsochronException error) {
            assertThat(error.state().code()).matches("22...|0A000");
            assertThat(vector.size()).isEqualTo(1);
            continue;
          }
          byte[] output = Samples.written(format, vector, 1);
          format.parse(output, 0, output.length, vector);
          assertThat(Samples.values(vector).get(2)).isEqualTo(Samples.values(vector).get(1));
        }
      }
    }
  }

  private static List<ValueFormat> formats(DataType type) {
    return List.of(ValueFormats.text(type, ZONE), ValueFormats.binary(type));
  }

  @Test
  void plainDatesAgreeWithTheCalendarOnEveryDay() {
    for (LocalDate day = LocalDate.of(1, 1, 1); day.getYear() < 2500; day = day.plusDays(1)) {
      assertThat(IsoDates.parseDate(day.toString().getBytes(UTF_8), 0)).isEqualTo(day.toEpochDay());
    }
  }

  @Test
  void textIsAcceptedOnlyIfItIsUtf8WithoutZeroBytes() {
    SplittableRandom random = Samples.random();
    ValueFormat format = ValueFormats.text(DataType.TEXT, ZONE);
    CharsetDecoder decoder = UTF_8.newDecoder();
    byte[] original = "plain text, é\u0800\uD7FF\uFFFD😀\uDBFF\uDFFF".getBytes(UTF_8);
    for (int i = 0; i < 30_000; i++) {
      byte[] input = Samples.damaged(original, random);
      CharBuffer decoded = CharBuffer.allocate(input.length);
      boolean valid =
          !decoder.reset().decode(ByteBuffer.wrap(input), decoded, true).isError()
              && decoded.flip().toString().indexOf(0) < 0;
      Vector vector = DataType.TEXT.newVector(1);
      try {
        format.parse(Arrays.copyOf(input, input.length + i % 16), 0, input.length, vector);
      } catch (IsochronException error) {
        assertThat(error.state()).isEqualTo(SqlState.INVALID_UTF8);
      }
      assertThat(vector.size()).isEqualTo(valid ? 1 : 0);
    }
  }

  @Test
  void aTypeIsFoundAgainByItsOidAndModifier() {
    assertThat(TYPES)
        .allMatch(type -> type.equals(PgTypes.fromOid(PgTypes.oid(type), PgTypes.typmod(type))));
    assertThat(PgTypes.typmod(DataType.decimal(12, 2))).isEqualTo(786_438);
    assertThat(PgTypes.typmod(DataType.varchar(5))).isEqualTo(9);
    assertThat(PgTypes.fromOid(142)).isNull();
  }
}
