package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import java.io.StringReader;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions and expressions mean what they do in PostgreSQL 18, and keep that meaning. */
class WrittenMeaningTest extends GatewayTest {
  @Test
  void onlyTheStringsThatMeanInstantsAreShownWithOffsets() throws SQLException {
    one.run(
        """
        SET timezone = 'Asia/Tokyo';
        CREATE VIEW #v AS SELECT '2020-03-01' AS a, DATE '2020-03-01' AS b, TIMESTAMPTZ '2020-03-01' AS c,
          CAST('{2020-03-01}' AS TIMESTAMPTZ[]) AS d, least(now(), '2020-03-01') AS e""");
    one.run("SET timezone = 'UTC'");
    one.run("CREATE VIEW #w AS " + one.run("SELECT pg_get_viewdef('#v'::regclass)"));
    assertThat(one.run("TABLE #w")).isEqualTo(one.run("TABLE #v")).contains("02-29 15:00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nextval(CAST('#s' AS regclass))",
        "nextval(('#s'))",
        "nextval(('#s')::pg_catalog.regclass)",
        "\"nextval\"('#s')"
      })
  void aDefinitionKeepsItsSequenceHoweverThatIsWritten(String call) throws SQLException {
    one.run("CREATE SEQUENCE #s; CREATE SCHEMA #o; CREATE SEQUENCE #o.#s START 100");
    one.run("CREATE VIEW #v AS SELECT " + call + " AS early, nextval('#s'::text) AS late");
    one.run("CREATE TABLE #d (n BIGINT DEFAULT " + call + ")");
    two.run("SET search_path = #o, public");
    assertThat(two.run("TABLE #v")).isEqualTo("1,100");
    assertThat(two.run("INSERT INTO #d DEFAULT VALUES RETURNING n")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          NUMERIC(4,2) DEFAULT 0.081          | 0.08   | NUMERIC(5,3)   | 0.081
          NUMERIC(4,2) DEFAULT '0.125'        | 0.13   | NUMERIC(8,4)   | 0.1250
          NUMERIC(4,2)[] DEFAULT ARRAY[0.125] | {0.13} | NUMERIC(8,3)[] | {0.125}
          NUMERIC(4,2) DEFAULT 2.25           | 2.25   | INT;NUMERIC    | 2.25
          REAL DEFAULT 0.3                    | 0.3    | FLOAT8         | 0.3
          REAL DEFAULT '0.3'                  | 0.3    | FLOAT8         | 0.30000001192092896
          INT DEFAULT 2.6                     | 3      | NUMERIC        | 2.6
          VARCHAR(2) DEFAULT 'b   '           | "b "   | TEXT           | "b   "
          TEXT DEFAULT 'b   '                 | "b   " | VARCHAR(2)     | "b "
          TEXT DEFAULT 'b   '                 | "b   " | VARCHAR(2);TEXT | "b   "
          TIME(0)[] DEFAULT '{01:02:03.4}'    | {01:02:03} | TIME(3)[]  | {01:02:03.4}
          TIME DEFAULT INTERVAL '26 hours'    | 02:00:00 | INTERVAL     | 26:00:00
          DATE DEFAULT TIMESTAMP '2021-03-04 05:06' | 2021-03-04 | TIMESTAMP | 2021-03-04 05:06:00
          TIMESTAMP DEFAULT '2021-03-04 05:06' | 2021-03-04 05:06:00 | DATE;TIMESTAMP | 2021-03-04 05:06:00
          """)
  void aDefaultIsConvertedFromWhatWasWritten(
      String column, String before, String types, String after) throws Exception {
    one.run("CREATE TABLE #d (id INT PRIMARY KEY, v " + column + ")");
    one.run("INSERT INTO #d (id) VALUES (1); UPSERT INTO #d (id) VALUES (2)");
    one.copies()
        .copyIn(
            "COPY " + table + "d FROM STDIN (FORMAT csv, DEFAULT 'D')", new StringReader("3,D\n"));
    assertThat(one.run("SELECT v::text, count(*) FROM #d GROUP BY 1")).isEqualTo(before + ",3");
    for (String type : types.split(";", -1)) {
      one.run("ALTER TABLE #d ALTER v TYPE " + type);
    }
    assertThat(one.run("INSERT INTO #d (id) VALUES (4) RETURNING v::text")).isEqualTo(after);
  }

  @Test
  void aCopiedDefinitionKeepsItsInstantsInAnyTimeZone() throws SQLException {
    one.run(
        """
        SET timezone = 'Asia/Tokyo';
        CREATE TABLE #m (n INT, at TIMESTAMPTZ CHECK (at < '2020-03-01') DEFAULT least(now(), '2020-01-01'));
        CREATE UNIQUE INDEX ON #m (n) WHERE at >= '2020-02-01'""");
    one.run("SET timezone = 'UTC'; CREATE TABLE #c (LIKE #m INCLUDING ALL)");
    one.refuses(SqlState.CHECK_VIOLATION, "INSERT INTO #c VALUES (1, '2020-03-01 01:00+09')");
    one.refuses(
        SqlState.UNIQUE_VIOLATION,
        "INSERT INTO #c VALUES (1, '2020-02-01 01:00+09'), (1, '2020-02-01 02:00+09')");
    assertThat(one.run("INSERT INTO #c (n) VALUES (1) RETURNING at::text"))
        .isEqualTo("2019-12-31 15:00:00+00");
  }

  @Test
  void aShownDefinitionKeepsItsInstantsInAnyTimeZone() throws SQLException {
    one.run("SET timezone = 'Asia/Tokyo'");
    one.run("CREATE TABLE #m (at TIMESTAMPTZ CONSTRAINT #k CHECK (at < '2020-03-01'))");
    one.run("SET timezone = 'UTC'");
    String shown =
        one.run("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = '#k'");
    one.run("CREATE TABLE #c (at TIMESTAMPTZ " + shown + ")");
    one.refuses(SqlState.CHECK_VIOLATION, "INSERT INTO #c VALUES ('2020-03-01 01:00+09')");
  }

  @Test
  void aPreparedLiteralKeepsItsInstantWhileArgumentsFollowTheTimeZone() throws SQLException {
    one.run("SET timezone = 'Asia/Tokyo'");
    one.run("PREPARE p (TIMESTAMPTZ) AS SELECT (TIMESTAMPTZ '2020-05-02 00:00')::text, $1::text");
    one.run("SET timezone = 'UTC'");
    assertThat(one.run("EXECUTE p ('2020-05-02')"))
        .isEqualTo("2020-05-01 15:00:00+00,2020-05-02 00:00:00+00");
  }

  @Test
  void nullifRoundsNeitherArgumentToAReal() throws SQLException {
    assertThat(
            one.run(
                """
                SELECT nullif(33554433, 0::real)::text, nullif(33554433, 33554432::real)::text,
                  nullif(0.1::real, 0.1)::text, nullif(0.1::real, 1::float8)::text, nullif(2, 2::real)"""))
        .isEqualTo("33554433,33554433,0.1,0.1,null");
  }

  @Test
  void aJsonNullCastsToNull() throws SQLException {
    assertThat(
            one.run(
                """
                SELECT j::int, j::numeric(3,1), j::float8::text, 'null'::jsonb::boolean
                FROM (VALUES (1, 'null'::jsonb), (2, '4'), (3, NULL), (4, '6')) v (n, j) ORDER BY n"""))
        .isEqualTo("null,null,null,null;4,4.0,4,null;null,null,null,null;6,6.0,6,null");
    one.refuses(SqlState.INVALID_PARAMETER, "SELECT '\"null\"'::jsonb::int");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE, DELETE FROM #, 23001",
    "DELETE, UPDATE # SET id = 9 WHERE id = 1, 23503",
    "UPDATE, DELETE FROM #, 23503",
    "UPDATE, UPDATE # SET id = 9 WHERE id = 1, 23001"
  })
  void restrictHasItsOwnState(String event, String change, String state) throws SQLException {
    one.run("CREATE TABLE #c (id INT REFERENCES # ON " + event + " RESTRICT)");
    one.run("INSERT INTO #c VALUES (1)");
    assertThatThrownBy(() -> one.run(change)).hasFieldOrPropertyWithValue("SQLState", state);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; DECLARE c CURSOR FOR SELECT id FROM # ORDER BY id FOR READ ONLY; FETCH 1 FROM c",
        "SELECT id FROM # WHERE id = 1 FOR READ ONLY",
        "SELECT min(id) FROM (SELECT id FROM # FOR READ ONLY) s",
        "SELECT id FROM # ORDER BY id FOR READ ONLY LIMIT 1"
      })
  void forReadOnlyChangesNothing(String query) throws SQLException {
    assertThat(one.run(query)).isEqualTo("1");
    one.run("ROLLBACK");
  }
}
