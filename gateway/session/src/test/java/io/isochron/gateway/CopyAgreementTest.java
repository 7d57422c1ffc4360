package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.testkit.postgres.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** COPY gives a real PostgreSQL's rows, bytes and errors. {@code -Dseed} and {@code -Drounds}. */
class CopyAgreementTest {
  private static final String TABLE =
      """
      CREATE TABLE # (id int PRIMARY KEY, n smallint DEFAULT 7, s varchar(6) DEFAULT 'none',
        d numeric(5,2), b boolean DEFAULT true, day date, at timestamptz, f float8, x bytea)
      """;

  /** For each column after the key: good spellings, and last a bad one. */
  private static final List<List<String>> CELLS =
      List.of(
          List.of("1", " -32768 ", "+5", "32768"),
          List.of("a", "", "é ü", "\\\\t", "\"q,\"\"\"", "\"\"", "'", "NIL", "too long a text"),
          List.of("1.005", "-0", "1e2", ".5", "1000"),
          List.of("t", "OFF", "y", "maybe"),
          List.of("2027-01-05", "1999-12-31", "2027-02-30"),
          List.of("2027-01-05 12:00+03", "2000-01-01T00:00:00.5Z", "noon"),
          List.of("0.1", "-Infinity", "NaN", "1e300", "1e999"),
          List.of("abc", "", "\\\\x00ff", "\\\\xf"));

  private static PostgresServer server;
  private static Sql ours;
  private static Sql theirs;

  @BeforeAll
  static void start() throws IOException, SQLException {
    server = new PostgresServer();
    ours = new Sql(SmallCluster.connect(0, ""), "copied");
    theirs = new Sql(server.connect(), "copied");
    for (Sql side : List.of(ours, theirs)) {
      side.run("SET TIME ZONE 'UTC'");
      side.run(TABLE);
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    ours.connection().close();
    theirs.connection().close();
    server.close();
  }

  @Test
  void seededDataAndOptionsGiveTheSameInBothDirections() throws Exception {
    long first = Long.getLong("seed", new Random().nextInt(1_000_000_000));
    int rounds = Integer.getInteger("rounds", 150);
    int loaded = 0;
    for (long seed = first; seed < first + rounds; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Map<String, String> options = layout(random);
      String out = clause(options);
      if (random.nextBoolean()) {
        options.put("DEFAULT", pick(random, "'\\D'", "'DEF'"));
      }
      if (random.nextBoolean()) {
        options.put("ON_ERROR", "ignore");
        maybe(random, options, "REJECT_LIMIT", "1", "2");
      }
      if (options.containsKey("FORMAT")) {
        maybe(random, options, "FORCE_NULL", "(s)", "(s, x)");
        maybe(random, options, "FORCE_NOT_NULL", "(s)");
      }
      String where =
          pick(
              random,
              "",
              "",
              " WHERE n > 0 OR b",
              " WHERE copied.s IS NOT NULL AND id % 2 = 0 -- even");
      String in = clause(options) + where;
      byte[] data = data(random, options);
      String what = "seed %d: %s of%n%s".formatted(seed, in, new String(data, UTF_8));

      String outcome = load(theirs, in, data);
      assertThat(load(ours, in, data)).as(what).isEqualTo(outcome);
      loaded += outcome.startsWith("COPY") ? 1 : 0;
      assertThat(unload(ours, out)).as(what).isEqualTo(unload(theirs, out));
      String binary = unload(theirs, "(FORMAT binary)");
      assertThat(unload(ours, "(FORMAT binary)")).as(what).isEqualTo(binary);
      load(ours, "(FORMAT binary)", binary.getBytes(ISO_8859_1));
      assertThat(unload(ours, out)).as(what).isEqualTo(unload(theirs, out));
    }
    assertThat(loaded).isGreaterThan(rounds / 4).isLessThan(rounds);
  }

  @Test
  void everyByteOfEveryEncodingMeansTheSame() throws Exception {
    String names =
        """
        latin1 latin2 latin3 latin4 latin5 latin7 latin9 latin10 koi8r koi8u win866 iso_8859_5
        iso_8859_6 iso_8859_7 iso_8859_8 iso-8859-15 win1250 win1251 Windows-1252 win1253 win1254
        win1255 win1256 win1257 win1258\
        """;
    for (String name : names.split("\\s", -1)) {
      String encoding = "(ENCODING '" + name + "')";
      StringBuilder rows = new StringBuilder();
      for (int value = 128; value < 256; value++) {
        String row = value + "\t1\t" + (char) value + "\t\\N".repeat(6) + "\n";
        rows.append(load(theirs, encoding, row.getBytes(ISO_8859_1)).equals("COPY 1") ? row : "");
      }
      byte[] data = rows.toString().getBytes(ISO_8859_1);
      assertThat(load(ours, encoding, data)).as(name).isEqualTo(load(theirs, encoding, data));
      assertThat(unload(ours, "")).as(name).isEqualTo(unload(theirs, ""));
      assertThat(unload(ours, encoding)).as(name).isEqualTo(rows.toString());
    }
  }

  @Test
  void wrongOptionsGetTheSameErrors() throws Exception {
    for (String options :
        List.of(
            "(DEFAULT '\\N')",
            "(FORMAT binary, DEFAULT 'x')",
            "(FORMAT binary, ON_ERROR ignore)",
            "(ON_ERROR skip)",
            "(REJECT_LIMIT 1)",
            "(ON_ERROR ignore, REJECT_LIMIT 0)",
            "(ENCODING 'win1252')",
            "WHERE id IN (SELECT 1)",
            "WHERE count(*) > 1",
            "WHERE nothing",
            "WHERE id",
            "WHERE true ORDER BY 1",
            "WHERE")) {
      byte[] data = {(byte) 0x81};
      assertThat(load(ours, options, data)).as(options).isEqualTo(load(theirs, options, data));
    }
    for (String options : List.of("(DEFAULT 'x')", "(ON_ERROR ignore)", "WHERE true")) {
      assertThat(unload(ours, options)).as(options).isEqualTo(unload(theirs, options));
    }
  }

  @Test
  void skippedRowsAreReported() throws Exception {
    ours.connection().clearWarnings();
    assertThat(
            load(ours, "(FORMAT csv, ON_ERROR ignore)", "1,x,,,,,,,\n2,,,,,,,,\n".getBytes(UTF_8)))
        .isEqualTo("COPY 1");
    assertThat((Throwable) ours.connection().getWarnings())
        .hasMessageContaining("1 row was skipped");
  }

  private static Map<String, String> layout(SplittableRandom random) {
    Map<String, String> options = new TreeMap<>(Map.of("HEADER", pick(random, "true", "false")));
    if (random.nextBoolean()) {
      options.put("FORMAT", "csv");
      maybe(random, options, "QUOTE", "'^'");
      maybe(random, options, "ESCAPE", "'\\'");
    }
    maybe(random, options, "DELIMITER", "'|'", "';'");
    maybe(random, options, "NULL", "'NIL'", "''");
    maybe(random, options, "ENCODING", "'latin1'", "'win1251'", "'utf-8'");
    return options;
  }

  private static byte[] data(SplittableRandom random, Map<String, String> options) {
    boolean csv = options.containsKey("FORMAT");
    String delimiter = options.getOrDefault("DELIMITER", csv ? "," : "\t").replace("'", "");
    String none = options.getOrDefault("NULL", csv ? "" : "\\N").replace("'", "");
    String ending = pick(random, "\n", "\r\n", "\r");
    StringBuilder data = new StringBuilder();
    for (int id = 0, rows = random.nextInt(8); id < rows; id++) {
      data.append(id);
      for (List<String> cells : CELLS) {
        int roll = random.nextInt(100);
        int column = CELLS.indexOf(cells);
        boolean marked = options.containsKey("DEFAULT") && (roll == 99 || roll > 80 && column < 2);
        data.append(delimiter)
            .append(
                marked
                    ? options.get("DEFAULT").replace("'", "")
                    : roll < 2
                        ? cells.getLast()
                        : roll < 15 ? none : cells.get(random.nextInt(cells.size() - 1)));
      }
      data.append(ending);
    }
    return data.toString().getBytes(UTF_8);
  }

  private static String load(Sql side, String options, byte[] data) throws Exception {
    side.run("DELETE FROM #");
    try {
      return "COPY "
          + side.copies()
              .copyIn("COPY copied FROM STDIN " + options, new ByteArrayInputStream(data));
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static String unload(Sql side, String options) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      side.copies().copyOut("COPY (SELECT * FROM copied ORDER BY id) TO STDOUT " + options, out);
      return out.toString(ISO_8859_1);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static String clause(Map<String, String> options) {
    return options.entrySet().stream()
        .map(option -> option.getKey() + " " + option.getValue())
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static void maybe(
      SplittableRandom random, Map<String, String> options, String name, String... values) {
    if (random.nextInt(3) == 0) {
      options.put(name, pick(random, values));
    }
  }

  private static String pick(SplittableRandom random, String... values) {
    return values[random.nextInt(values.length)];
  }
}
