package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.schema.DataType;
import io.isochron.loader.input.Dialect.DecimalMark;
import io.isochron.loader.input.Dialect.Quotes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell with two readings is refused however far into its file it is, compressed or not. */
class AnyRowTest {
  @TempDir Path folder;
  private DataType type = DataType.decimal(12, 2);
  private @Nullable DecimalMark mark;
  private @Nullable Boolean trim;
  private @Nullable Quotes quotes;

  private Reading read(byte[] bytes) throws IOException, SQLException {
    TableColumns table =
        new TableColumns("t", List.of(new Field("n", type), new Field("note", DataType.TEXT)));
    Dialect dialect =
        new Dialect(
            true,
            List.of(),
            0,
            UTF_8,
            null,
            trim,
            null,
            null,
            mark,
            null,
            ZoneOffset.UTC,
            false,
            quotes,
            List.of());
    return Reading.of(table, List.of(Files.write(folder.resolve("f"), bytes)), dialect);
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  private Reading read(String text) throws IOException, SQLException {
    Reading reading = read(text.getBytes(UTF_8));
    assertThat(read(gzip(text.getBytes(UTF_8))).rows()).isEqualTo(reading.rows());
    return reading;
  }

  private void assertRefused(String text, String... advice) throws IOException {
    for (byte[] bytes : List.of(text.getBytes(UTF_8), gzip(text.getBytes(UTF_8)))) {
      assertThatThrownBy(() -> read(bytes)).hasMessageContainingAll(advice);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 30_000})
  void aPointThatMayStandBetweenThousandsNeedsEvidence(int before) throws Exception {
    String whole = "note,n\n" + "\"a, 0.5\",950\n".repeat(before);
    for (DataType doubtful :
        List.of(type, DataType.decimal(9, 0), DataType.NUMERIC, DataType.DOUBLE)) {
      type = doubtful;
      for (String last : List.of("1.250", "-12.345\r\n", "\"1.250\"\n", "1.250\nx,1500\n")) {
        assertRefused(whole + "0.5," + last, "line " + (before + 2), "column n", "--decimal");
      }
    }
    assertThat(read(whole + "x,1.250\ny,0.5\n"))
        .matches(it -> it.rows().endsWith("1.25\tx\n0.5\ty\n") && !it.tidied());
    mark = DecimalMark.POINT;
    assertThat(read(whole + "x,1.250\n"))
        .matches(it -> it.rows().endsWith("1.25\tx\n") && !it.tidied());
    mark = DecimalMark.COMMA;
    assertThat(read(whole + "x,1.250\n").rows()).endsWith("1250\tx\n");
  }

  @Test
  void soDoesOneInALaterPieceOfALargeFile() {
    String rows = ("950," + "x".repeat(995) + "\n").repeat(6000);
    assertThatThrownBy(() -> read(("n,note\n" + rows + "1.250,x\n" + rows).getBytes(UTF_8)))
        .hasMessageContainingAll("line 6002", "--decimal");
  }

  @Test
  void aColumnsScaleMaySettleIt() throws Exception {
    type = DataType.decimal(10, 3);
    assertThat(read("n,note\n1.250,x\n"))
        .matches(it -> it.rows().equals("1.250\tx\n") && !it.tidied());
    type = DataType.decimal(5, 2);
    assertThat(read("n,note\n1.250,x\n").rows()).isEqualTo("1.25\tx\n");
  }

  @Test
  void soDoAnIntervalsOtherAmounts() throws Exception {
    type = DataType.INTERVAL;
    assertRefused("n,note\n1.500 hours,x\n", "--decimal");
    assertThat(read("n,note\n1.500 hours,x\n0.5 days,y\n00:00:01.500,z\n").rows())
        .isEqualTo("01:30:00\tx\n12:00:00\ty\n00:00:01.5\tz\n");
    type = DataType.INTERVAL.array();
    assertRefused("n,note\n\"{2 min,1.500 hours}\",x\n", "--decimal");
  }

  @Test
  void paddingThatShowsOnlyLateIsAskedAbout() throws Exception {
    String text = "n,note\n" + "100,a \n".repeat(9) + " 99,bb\n";
    assertRefused(text, "line 10", "line 11", "--trim");
    trim = true;
    assertThat(read(text).rows()).startsWith("100.00\ta\n");
    trim = false;
    assertThat(read(text).rows()).startsWith("100.00\ta \n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\32", "\32\32", "\r\n\32", "\n\32\n", "\32\r\n", "\n  \n"})
  void theEndOfAFileFromDosIsNeitherStoredNorTakenForPadding(String end) throws Exception {
    for (String last : List.of("b", "\"b\"")) {
      assertThat(read("n,note\n1, a \n2," + last + end).rows()).isEqualTo("1.00\t a \n2.00\tb\n");
    }
  }

  @Test
  void aCtrlZBetweenJoinedFilesIsRefused() throws Exception {
    assertRefused("note,n\na,1\n\32b,2\n", "line 3", "Ctrl-Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|"})
  void aQuoteSwallowsNoRows(String delimiter) throws Exception {
    String head = "n,note\n".concat("1,a\n".repeat(70_000)).replace(",", delimiter);
    String text = head + "2,\"Big\n3,b\n4,nail 5\"\n".replace(",", delimiter);
    assertRefused(text, "line 70002", "--quotes none");
    assertThat(read(head + "2" + delimiter + "\"two\nlines\"\n"))
        .matches(it -> it.rows().endsWith("2.00\ttwo\\nlines\n") && !it.tidied());
    quotes = Quotes.NONE;
    assertThat(read(text).rows()).endsWith("2.00\t\"Big\n3.00\tb\n4.00\tnail 5\"\n");
    quotes = Quotes.DOUBLED;
    assertThat(read(text).rows().lines()).hasSize(70_001);
  }

  @Test
  void quotesMayBeEscapedByABackslash() throws Exception {
    String text =
        """
        n;note
        1;"say \\"hi\\"; go"
        2;"C:\\\\"
        3;C:\\d 5"
        4;"a\\
        b"
        5;""
        """;
    assertRefused(text, "line 2", "--quotes backslash");
    quotes = Quotes.BACKSLASH;
    assertThat(read(text).rows())
        .isEqualTo("1.00\tsay \"hi\"; go\n2.00\tC:\\\\\n3.00\tC:\\\\d 5\"\n4.00\ta\\nb\n5.00\t\n");
    assertThat(read("n,note\n" + "1,\"\\\"\"\n".repeat(9000)).rows())
        .isEqualTo("1.00\t\"\n".repeat(9000));
    assertRefused(text + "6;\"a\\nb\"\n", "line 8", "column note", "backslash");
  }

  @Test
  void anotherKindOfFileIsNamed() throws Exception {
    Map<String, String> starts =
        Map.of(
            "\0".repeat(257) + "ustar\0",
            "tar archive",
            "BZh91AY&SY\377",
            "bzip2 -dc",
            "\3757zXZ\0",
            "xz -dc",
            "PK\3\4",
            "zip archive");
    for (Map.Entry<String, String> start : starts.entrySet()) {
      byte[] bytes = start.getKey().getBytes(ISO_8859_1);
      assertThatThrownBy(() -> read(bytes)).hasMessageContaining(start.getValue());
      assertThatThrownBy(() -> read(gzip(bytes))).hasMessageContaining(start.getValue());
    }
    assertThatThrownBy(() -> read(gzip("PAR1\25\0".getBytes(UTF_8))))
        .hasMessageContaining("Parquet");
    assertThatThrownBy(() -> read(gzip(gzip(new byte[1])))).hasMessageContaining("twice");
  }
}
