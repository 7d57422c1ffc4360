package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.airlift.compress.v3.zstd.ZstdOutputStream;
import io.isochron.core.error.IsochronException;
import io.isochron.loader.input.Dialect.DateOrder;
import io.isochron.loader.input.Dialect.DecimalMark;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class CsvTest {
  private static final String HEADER = "id,net_price,due,seen,note\n";
  private static final String FIRST =
      "1,1234.5,2027-03-04,2027-03-04 17:05:00,\"caf\u00e9,\n\"\"x\"\"\"\n";
  private static final String SECOND = "2,-0.25,2027-12-25,,plain\n";
  private static final String CLEAN = HEADER + FIRST + SECOND;
  private static final String TABLE =
      "1\t1234.500\t2027-03-04\t2027-03-04 17:05:00\tcaf\u00e9,\\n\"x\"\n2\t-0.250\t2027-12-25\t\\N\tplain\n";
  private static final Dialect USUAL = Dialect.of(true);

  @TempDir Path folder;

  private Path file(String text, Charset encoding) throws IOException {
    return Files.write(folder.resolve("f.csv"), text.getBytes(encoding));
  }

  private Reading read(String text, Dialect dialect) throws IOException, SQLException {
    return Reading.of(file(text, UTF_8), dialect);
  }

  private static Dialect dialect(
      Charset encoding, @Nullable DecimalMark mark, @Nullable DateOrder order) {
    return new Dialect(
        true, List.of(), 0, encoding, null, null, null, null, mark, order, ZoneOffset.UTC, false);
  }

  static List<String> sentUnread() {
    return List.of(
        CLEAN,
        CLEAN.strip(),
        CLEAN + "\n\n",
        "\uFEFF" + CLEAN,
        CLEAN
            .replace("note\n", "note\r\n")
            .replace("\"\"\"\n", "\"\"\"\r\n")
            .replace("plain\n", "plain\r\n"),
        "ID,Net Price,DUE,Seen,NOTE\n" + FIRST + SECOND,
        "Prices, by day\n\nsep=,\n" + CLEAN,
        CLEAN.replace(",", "\t").replace("\u00e9\t", "\u00e9,"));
  }

  static List<String> tidied() {
    return List.of(
        CLEAN.replace(",", ";").replace("\u00e9;", "\u00e9,"),
        CLEAN
            .replace(",", ";")
            .replace("\u00e9;", "\u00e9,")
            .replace("1234.5", "1.234,5")
            .replace("0.25", "0,25"),
        HEADER + "\n" + FIRST + ",,,,\n  \n" + SECOND,
        HEADER + FIRST + HEADER + SECOND,
        CLEAN.replace("plain\n", "plain\r\n"),
        CLEAN.replace(",", " , ").replace("\u00e9 , ", "\u00e9,"),
        CLEAN.replace("note\n", "note,,\n").replace("plain", "plain,,"),
        CLEAN.replace("1234.5", "\"$1,234.50\"").replace("-0.25", "($0.25)"),
        CLEAN.replace("1234.5", "1\u202F234.5").replace("-0.25", "0.25-").replace("\n2,", "\n2.0,"),
        CLEAN
            .replace("2027-03-04", "04/03/2027")
            .replace("2027-12-25", "25/12/2027")
            .replace("04/03/2027 17:05:00", "4 Mar 2027 5:05 PM"),
        CLEAN
            .replace("2027-03-04,", "3/4/2027 12:00 AM,")
            .replace("2027-12-25", "12/25/2027 12:00 AM"),
        CLEAN.replace("2027-03-04,", "\"March 4th, 2027\",").replace("2027-12-25", "20271225"));
  }

  @ParameterizedTest
  @MethodSource("sentUnread")
  void aPlainFileIsSentUnreadAndWouldTidyToTheSame(String text) throws Exception {
    assertThat(read(text, USUAL))
        .extracting(Reading::rows, Reading::tidied)
        .containsExactly(TABLE, false);
    assertThat(Reading.of(file(text, UTF_8), USUAL, true).rows()).isEqualTo(TABLE);
  }

  @ParameterizedTest
  @MethodSource("tidied")
  void anUntidyFileGivesTheTableOfTheCleanOne(String text) throws Exception {
    assertThat(read(text, USUAL).rows()).isEqualTo(TABLE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      3,1,03/04/2027,,x                | line 3, column due       | --date-order
      3,1,05-Jan-27,,x                 | line 3, column due       | --date-order
      3,1,270105,,x                    | line 3, column due       | --date-order
      3,1,,03.04.2027 10:00,x          | line 3, column seen      | --date-order
      3,"1,234",,,x                    | line 3, column net_price | --decimal
      3.000,1,,,x                      | line 3, column id        | --decimal
      3,N/A,,,x                        | line 3, column net_price | --null 'N/A'
      3,1,2027-01-05 10:00,,x          | line 3, column due       | would drop
      3,1,,2027-01-05 10:00:00+02,x    | line 3, column seen      | would drop
      3,1,,2027-01-05T10:00 EST,x      | line 3, column seen      | would drop
      3,1,,,x,y                        | line 3, column 6         | --columns
      3,1                              | line 3, column due       | ends after 2 of 5
      3,1,,,"open                      | line 3, column 5         | quotes do not pair
      3,1,,,"a"b                       | line 3, column 5         | quotes do not pair
      3,12%,,,x                        | line 3, column net_price | may change its amount
      3,1,2027-02-30,,x                | line 3, column due       | out of range
      """)
  void whatCannotBeReadForSureIsRefusedWithItsPlace(String row, String place, String advice) {
    assertThatThrownBy(() -> read(HEADER + "2,1,,,\n" + row + "\n", USUAL))
        .hasMessageContaining("f.csv, " + place + ":")
        .hasMessageContaining(advice);
  }

  @Test
  void theByteOrderMarkOfUtf8IsRefusedUnderAnotherEncoding() throws Exception {
    List<String> columns = List.of("note", "id");
    Dialect latin1 =
        new Dialect(
            false,
            columns,
            0,
            ISO_8859_1,
            null,
            null,
            null,
            null,
            null,
            null,
            ZoneOffset.UTC,
            false);
    for (String text : List.of("\uFEFFa,1\n", "a,1\n\uFEFFb,2\n")) {
      assertThatThrownBy(() -> Reading.of(file(text, UTF_8), latin1))
          .hasMessageContaining("byte-order mark");
    }
  }

  @Test
  void anOptionSettlesIt() throws Exception {
    String text = HEADER + "3,\"1,234\",03/04/05,,\u00e9\n";
    assertThat(read(text, dialect(UTF_8, DecimalMark.POINT, DateOrder.MDY)).rows())
        .isEqualTo("3\t1234.000\t2005-03-04\t\\N\t\u00e9\n");
    for (Charset encoding : List.of(ISO_8859_1, UTF_16)) {
      Path file = file(text, encoding);
      assertThat(Reading.of(file, dialect(encoding, DecimalMark.COMMA, DateOrder.DMY)).rows())
          .isEqualTo("3\t1.234\t2005-04-03\t\\N\t\u00e9\n");
      assertThatThrownBy(() -> Reading.of(file, dialect(UTF_8, DecimalMark.COMMA, DateOrder.DMY)))
          .hasMessageContaining("--encoding");
    }
  }

  @Test
  void valuesThatContradictEachOtherSettleNothing() {
    assertThatThrownBy(() -> read("id,due\n1,13/01/2027\n2,01/13/2027\n3,01/02/2027\n", USUAL))
        .hasMessageContainingAll("line 3, column due", "line 2, column due", "--date-order");
    assertThatThrownBy(() -> read("id;net_price\n1;1.234\n", USUAL))
        .hasMessageContaining("--decimal");
    assertThatThrownBy(() -> read("id,net_price\n1,$1\n2,\u20ac1\n", USUAL))
        .hasMessageContaining("currency");
  }

  @Test
  void textIsKeptAsItIsWritten() throws Exception {
    assertThat(read("note,id\n a ,1\n5\" nail,2\n6\" nail,3\n\"\",4\n,5\nNULL,6\n", USUAL).rows())
        .isEqualTo("1\t a \n2\t5\" nail\n3\t6\" nail\n4\t\n5\t\\N\n6\tNULL\n");
    assertThatThrownBy(() -> read("\"id\",\"note\"\n\"1\",\"\"\n", USUAL))
        .hasMessageContaining("--empty null");
  }

  @Test
  void noRowIsEverTakenForAHeaderOrATitle() {
    assertThatThrownBy(() -> read(SECOND, USUAL)).hasMessageContaining("--no-header");
    assertThatThrownBy(() -> read(SECOND + CLEAN, USUAL)).hasMessageContaining("--skip 1");
    assertThatThrownBy(() -> read(CLEAN, Dialect.of(false)))
        .hasMessageContaining("this is a header");
    assertThatThrownBy(() -> read("id,\"x\"\"); drop\"\n1,2\n", USUAL))
        .hasMessageContaining("no such column");
  }

  @Test
  void aLargeFileIsCutUpAndKeepsItsDigestHoweverItIsReadOrCompressed() throws Exception {
    String text = HEADER + (FIRST + SECOND.replace("plain", "x".repeat(900))).repeat(11_000);
    Reading plain = read(text, USUAL);
    assertThat(plain).extracting(Reading::pieces, Reading::tidied).containsExactly(3, false);
    assertThat(plain.rows().equals(TABLE.replace("plain", "x".repeat(900)).repeat(11_000)))
        .isTrue();
    assertThat(Reading.of(file(text, UTF_8), USUAL, true).digest()).isEqualTo(plain.digest());
    assertThat(read(text.replaceFirst("1234", "1243"), USUAL).digest())
        .isNotEqualTo(plain.digest());
    for (boolean gzip : List.of(true, false)) {
      Reading packed =
          Reading.of(compressed(gzip, text.substring(0, 999), text.substring(999)), USUAL);
      assertThat(packed.digest()).isEqualTo(plain.digest());
      assertThat(packed.rows().equals(plain.rows())).isTrue();
    }
  }

  @Test
  void aCutInsideQuotesIsNoticed() throws Exception {
    String lookalike = SECOND.repeat(300_000);
    Reading reading = read(HEADER + "1,,,,\"" + lookalike + "\"\n", USUAL);
    assertThat(reading.tidied()).isTrue();
    assertThat(reading.rows().lines().count()).isEqualTo(1);
  }

  /** Joins streams that were compressed apart. */
  private Path compressed(boolean gzip, String... parts) throws IOException {
    Path path = Files.createTempFile(folder, "", "");
    for (String part : parts) {
      OutputStream file = Files.newOutputStream(path, StandardOpenOption.APPEND);
      try (OutputStream out = gzip ? new GZIPOutputStream(file) : new ZstdOutputStream(file)) {
        out.write(part.getBytes(UTF_8));
      }
    }
    return path;
  }

  @Test
  void zstdFilesMayHaveLongWindowsAndFramesWithoutContent() throws Exception {
    byte[] skippable = {0x5e, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 7};
    assertThat(Reading.of(zstd(new byte[0], 27), USUAL).rows()).isEqualTo(TABLE);
    assertThat(Reading.of(zstd(skippable, 20), USUAL).rows()).isEqualTo(TABLE);
    assertThatThrownBy(() -> Reading.of(zstd(new byte[0], 28), USUAL))
        .hasMessageContaining("zstd -dc --long=31");
  }

  private Path zstd(byte[] before, int windowLog) throws IOException {
    Path path = Files.write(folder.resolve("f.zst"), before);
    OutputStream file = Files.newOutputStream(path, StandardOpenOption.APPEND);
    try (OutputStream out = new ZstdOutputStreamNoFinalizer(file).setWindowLog(windowLog)) {
      out.write(CLEAN.getBytes(UTF_8));
    }
    return path;
  }

  @Test
  void aCompressedFileThatIsCutShortIsAnError() throws IOException {
    for (boolean gzip : List.of(true, false)) {
      Path path = compressed(gzip, HEADER + SECOND.repeat(30_000));
      byte[] whole = Files.readAllBytes(path);
      for (int length = 4; length < whole.length; length += 1 + length / 8) {
        Files.write(path, Arrays.copyOf(whole, length));
        assertThatThrownBy(() -> Reading.of(path, USUAL), "cut to %d", length)
            .hasMessageContaining("cannot read");
      }
    }
  }

  @Test
  void nothingMayFollowTheLastWholeMemberOrFrame() throws IOException {
    for (boolean gzip : List.of(true, false)) {
      int first = (int) Files.size(compressed(gzip, CLEAN));
      Path path = compressed(gzip, CLEAN, SECOND);
      byte[] whole = Files.readAllBytes(path);
      for (int length = first + 1; length < whole.length; length++) {
        Files.write(path, Arrays.copyOf(whole, length));
        assertThatThrownBy(() -> Reading.of(path, USUAL), "gzip %s, %d more", gzip, length - first)
            .hasMessageContaining("cannot read");
      }
      for (String appended : List.of("3", SECOND, SECOND.repeat(9000))) {
        Files.writeString(Files.write(path, whole), appended, StandardOpenOption.APPEND);
        assertThatThrownBy(() -> Reading.of(path, USUAL)).hasMessageContaining("cannot read");
      }
    }
  }

  /**
   * So one untidy file, which has all the files of a load tidied, cannot change how another reads.
   */
  @Test
  void damagedFilesThatPassUnreadTidyToTheSameAndOthersFailCleanly() throws IOException {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed);
    String marks = ",,\"\"\n\r \t;./-:0123456789eTZ+\u00a0\uFEFF\0";
    int passed = 0;
    for (int round = Integer.getInteger("rounds", 3000); round > 0; round--) {
      StringBuilder text = new StringBuilder(CLEAN + SECOND);
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        int at = random.nextInt(text.length());
        text.replace(
            at,
            at + random.nextInt(3),
            random.nextInt(4) == 0
                ? ""
                : String.valueOf(marks.charAt(random.nextInt(marks.length()))));
      }
      Path file = file(text.toString(), UTF_8);
      String tidied = attempt(file, true);
      String unread = attempt(file, false);
      if (unread != null) {
        passed++;
        assertThat(tidied).as("seed %d: %s", seed, text).isEqualTo(unread);
      }
    }
    assertThat(passed).isGreaterThan(100);
  }

  private static @Nullable String attempt(Path file, boolean tidy) {
    try {
      return Reading.of(file, USUAL, tidy).rows();
    } catch (SQLException | IsochronException e) {
      assertThat(e).hasMessageContaining("f.csv");
      return null;
    }
  }
}
