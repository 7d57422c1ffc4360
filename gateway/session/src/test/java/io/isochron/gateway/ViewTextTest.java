package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view that is made from another's {@code pg_get_viewdef} is the same view. */
class ViewTextTest extends GatewayTest {
  private static final List<String> QUERIES =
      """
      SELECT id FROM # WHERE NOT EXISTS (SELECT 1 FROM #_o WHERE k = n)
      SELECT name FROM # JOIN #_o ON k = n
      SELECT id, name, count(*) FROM # GROUP BY id
      SELECT n + 1 AS extra, count(*) FROM # GROUP BY extra
      SELECT count(name), count(#.sys_to) AS ended FROM # FOR SYSTEM_TIME ALL
      SELECT h.* FROM # FOR SYSTEM_TIME ALL AS h
      SELECT*FROM"#"WHERE"#".id=1
      TABLE #
      (TABLE public.# ORDER BY name LIMIT 1) UNION ALL SELECT * FROM ONLY #
      SELECT * FROM # JOIN #_p USING (id)
      SELECT * FROM # NATURAL FULL JOIN #_p
      SELECT name, why FROM # NATURAL JOIN #_p
      SELECT * FROM # x, (SELECT 1 AS one), (SELECT 2) q, generate_series(1, 2) g
      SELECT b FROM #_o x (a, b)
      SELECT * FROM # AS x (extra)
      SELECT public.#.name, #_s.#.id FROM public.# JOIN #_s.# ON public.#.id < #_s.#.id
      SELECT * FROM public.# JOIN #_s.# USING (id)
      WITH # AS (SELECT * FROM public.# WHERE id = 1) SELECT (SELECT count(*) FROM #) AS few, (SELECT count(*) FROM public.#) AS many
      WITH #_new AS (SELECT * FROM #) SELECT a.name, b.n, #.id FROM #_new a, #_new b, #
      SELECT #.name FROM (SELECT #.* FROM #) #
      SELECT l.* FROM #, LATERAL (SELECT #.*) l
      SELECT g FROM generate_series(1, 5) g LIMIT (SELECT count((#.name)) FROM #)
      SELECT name FROM # TABLESAMPLE BERNOULLI (100)
      SELECT * FROM #_i
      TABLE #_i
      SELECT #.* FROM # FOR SYSTEM_TIME AS OF DELTA @
      SELECT o.name, #.n FROM # FOR SYSTEM_TIME AS OF DELTA @ o JOIN # USING (id)
      SELECT * FROM changes('#', 0, @) UNION ALL SELECT c.* FROM changes(#, 0, @) c
      SELECT last_value, name FROM #_q, #
      SELECT count(*) > 0 AS found FROM sys.nodes, information_schema.schemata, pg_get_keywords() WHERE nodes.name > '' AND word = 'all' AND schema_name = 'public'
      SELECT DISTINCT ON (#.n) *, CASE #.id WHEN 1 THEN 1 WHEN 2 THEN 2 END, rank() OVER (ORDER BY #.name) FROM #
      WITH RECURSIVE r AS (TABLE # UNION SELECT #.* FROM #, r WHERE r.id < #.id), idle AS (TABLE #) TABLE r
      SELECT extract(day FROM date '2020-01-01' + #.n), ARRAY(SELECT #.name), substring(#.name FOR 1) FROM (# CROSS JOIN #_o) WHERE EXISTS (SELECT * FROM #_p)
      SELECT x, y, name FROM #_i, #
      SELECT name, relkind FROM #, pg_class WHERE oid = '#'::regclass\
      """
          .lines()
          .toList();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET search_path = #_s",
        "ALTER TABLE #_o ADD n INT, ADD name TEXT; ALTER TABLE #_p ADD name TEXT, ADD extra INT; ALTER TABLE # ADD extra INT, ADD k INT, ADD one INT",
        "ALTER TABLE # RENAME name TO title; ALTER TABLE # RENAME id TO name; ALTER TABLE # RENAME n TO \"Id\"; ALTER TABLE #_o DROP unused",
        "ALTER TABLE # RENAME TO #_new; CREATE VIEW # AS SELECT 1 AS id",
        "ALTER TABLE # ADD z INT; ALTER TABLE # RENAME TO #_x; ALTER TABLE #_p RENAME TO #; ALTER TABLE #_x RENAME TO #_p; SET search_path = ''",
        "CREATE OR REPLACE VIEW #_i AS SELECT id AS x, id AS y, id AS name FROM #"
      })
  void theTextGivesTheSameColumnsAndRowsAfterAChange(String change) throws SQLException {
    one.run(
        """
        CREATE TABLE #_o AS SELECT 0 AS unused, 10 AS k; CREATE TABLE #_p AS SELECT 1 AS id, 'late' AS why;
        CREATE SCHEMA #_s; CREATE TABLE #_s.# AS SELECT 2 AS id, 5 AS m;
        CREATE SEQUENCE #_q; CREATE VIEW #_i AS SELECT id AS x, id AS y FROM #""");
    for (int i = 0; i < QUERIES.size(); i++) {
      one.run("CREATE VIEW #_v" + i + " AS " + QUERIES.get(i).replace("@", "" + loaded));
    }
    one.run(change);
    for (int i = 0; i < QUERIES.size(); i++) {
      String view = "public.#_v" + i;
      String text = one.run("SELECT pg_get_viewdef('" + view + "')");
      assertThatCode(() -> one.run("CREATE VIEW " + view + "_copy AS " + text))
          .as(text)
          .doesNotThrowAnyException();
      assertThat(contents(view + "_copy")).as(text).isEqualTo(contents(view));
    }
  }

  private List<String> contents(String view) throws SQLException {
    String columns =
        one.run(
            "SELECT attname, atttypid FROM pg_attribute WHERE attrelid = '%s'::regclass ORDER BY attnum"
                .formatted(view));
    try (var statement = one.connection().createStatement();
        var rows = statement.executeQuery("TABLE " + view.replace("#", table))) {
      String order =
          IntStream.rangeClosed(1, rows.getMetaData().getColumnCount())
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(", "));
      return List.of(columns, one.run("TABLE " + view + " ORDER BY " + order));
    }
  }

  @Test
  void aColumnThatTheQueryCannotMeanLeavesItAsItWasWritten() throws SQLException {
    one.run("CREATE VIEW #_v AS select name from # /* all */ where n > 0; ALTER TABLE # ADD z INT");
    assertThat(two.run("SELECT pg_get_viewdef('#_v')"))
        .isEqualTo(" select name from " + table + " /* all */ where n > 0;");
  }

  @Test
  void theTextIsForTodaysTablesWhateverDeltaIsRead() throws SQLException {
    one.run("CREATE MATERIALIZED VIEW #_v AS SELECT name, sum(n) FROM # GROUP BY name");
    one.run("ALTER TABLE # RENAME name TO title");
    two.run("SET delta = " + loaded);
    one.run("CREATE MATERIALIZED VIEW #_w AS " + two.run("SELECT pg_get_viewdef('#_v')"));
    assertThat(contents("#_w")).isEqualTo(contents("#_v"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#, ((SELECT 0 AS n, 1 AS n))",
        "((SELECT 0 AS n, 1) UNION SELECT 2, 3 ORDER BY 1 LIMIT 1), #",
        "((SELECT 0 AS n, 1 AS q_1) CROSS JOIN #)",
        "#, ((SELECT 0 AS n, 1) ORDER BY 1)",
        "#, (SELECT 0 AS n, 1 UNION (SELECT 2, 3))",
        "#, (VALUES (1), (2)), (VALUES (3))",
        "#, (TABLE #_p) WHERE n > 0",
        "#, LATERAL (WITH w AS (SELECT 0) SELECT n + 1 AS n, name FROM w)",
        "# JOIN #_p USING (id), (SELECT 7 AS id) o",
        "#_p JOIN # USING (id), (SELECT 7 AS id) o",
        "#_p LEFT JOIN # USING (id), (SELECT 7 AS id)",
        "# RIGHT JOIN #_p USING (id), (SELECT 7 AS id) o",
        "# FULL JOIN #_p USING (id) FULL JOIN (SELECT 8.5 AS id) USING (id), (SELECT 7 AS id) o"
      })
  void aSpeltStarTellsApartColumnsOfOneName(String from) throws SQLException {
    one.run("CREATE TABLE #_p AS SELECT 1 AS id, 5 AS m UNION SELECT 9, 6");
    one.run("CREATE VIEW #_v (a, b, c, d, e) AS SELECT * FROM " + from);
    one.run("ALTER TABLE # ADD z INT");
    String text = one.run("SELECT pg_get_viewdef('#_v')");
    assertThatCode(() -> one.run("CREATE VIEW #_w AS " + text)).as(text).doesNotThrowAnyException();
    assertThat(contents("#_w")).as(text).isEqualTo(contents("#_v"));
  }

  @Test
  void aViewKeepsTheSequenceThatItReads() throws SQLException {
    one.run("CREATE SEQUENCE #_s START 7; CREATE VIEW #_v AS SELECT #_s.last_value FROM #_s");
    one.run("ALTER SEQUENCE #_s RENAME TO #_old; CREATE SEQUENCE #_s START 500");
    assertThat(one.run("TABLE #_v")).isEqualTo("7");
    assertThat(one.run(one.run("SELECT pg_get_viewdef('#_v')"))).isEqualTo("7");
    one.refuses(SqlState.DEPENDED_ON, "DROP SEQUENCE #_old");
    one.run("DROP SEQUENCE #_old CASCADE");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_v");
    one.run(
        "CREATE TEMP SEQUENCE #_t; CREATE VIEW #_v AS TABLE #_t; ALTER SEQUENCE #_t RENAME TO #_u");
    assertThat(one.run("SELECT last_value FROM #_v")).isEqualTo("1");
    one.run("DISCARD TEMP");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_v");
  }

  /** pg_dump then defines the view after the key. */
  @Test
  void aViewDependsOnAKeyOnlyIfItsGroupsNeedThat() throws SQLException {
    one.run("CREATE TABLE #_u (id INT PRIMARY KEY, c INT)");
    String from = ", count(*) FROM # t JOIN #_u u ON c = t.id GROUP BY t.id";
    one.run("CREATE VIEW #_a AS SELECT name" + from + "; CREATE VIEW #_b AS SELECT t.id" + from);
    one.run("CREATE VIEW #_c AS SELECT name FROM #_a, # t (x, y) GROUP BY name");
    assertThat(
            one.run(
                """
                SELECT relname, conname FROM pg_depend JOIN pg_class r ON r.oid = objid
                  JOIN pg_constraint k ON k.oid = refobjid
                WHERE classid = 2618 AND refclassid = 2606"""))
        .isEqualTo("#_a,#_pkey".replace("#", table));
  }

  @Test
  void aStarIsSpeltOutOverAnUnnamedSubqueryThatRepeatsAName() throws SQLException {
    one.run("CREATE VIEW #_v (a, b, c, d) AS SELECT * FROM #, (SELECT 0 AS n) WHERE id = 1");
    one.run("ALTER TABLE # ADD z INT");
    assertThat(one.run(one.run("SELECT pg_get_viewdef('#_v')"))).isEqualTo("1,a,10,0");
  }

  @Test
  void aStringKeepsItsIndexAcrossARename() throws SQLException {
    one.run("CREATE INDEX #_i ON # (n); CREATE VIEW #_v AS SELECT '#_i'::regclass::text");
    one.run("ALTER INDEX #_i RENAME TO #_j");
    assertThat(one.run("TABLE #_v")).isEqualTo(table + "_j");
  }

  @Test
  void theTextFollowsTheTransactionsOwnDefinitions() throws SQLException {
    one.run("BEGIN; CREATE TEMP TABLE #_t (a INT); CREATE VIEW #_v AS SELECT * FROM #_t");
    one.run("ALTER TABLE #_t RENAME a TO b; ALTER TABLE #_t ADD a INT");
    assertThat(one.run("SELECT pg_get_viewdef('#_v')"))
        .isEqualTo(" SELECT #_t.a FROM #_t AS #_t (a, a_1);".replace("#", table));
  }

  @Test
  void theTextNeedsNoRightToTheViewsTables() throws SQLException {
    one.run("CREATE USER #_u; CREATE VIEW #_v AS SELECT name FROM #; ALTER VIEW #_v OWNER TO #_u");
    one.run("ALTER TABLE # RENAME name TO title");
    two.run("SET ROLE #_u");
    assertThat(two.run("SELECT pg_get_viewdef('#_v')")).endsWith("(id, name);");
  }

  @Test
  void aCastKeepsItsWritersEnum() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('a', 'b'); CREATE VIEW #_v AS SELECT CAST('a' AS #_e) < 'b'");
    one.run("CREATE SCHEMA #_s; SET search_path = #_s, public; CREATE TYPE #_e AS ENUM ('b', 'a')");
    assertThat(one.run(one.run("SELECT pg_get_viewdef('#_v')"))).isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'#'::regclass", "CAST('public.#' AS regclass)"})
  void aStringKeepsItsTableAcrossARebuildAndARename(String string) throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT relname FROM pg_class WHERE oid = " + string);
    one.run("ALTER TABLE # ALTER n TYPE TEXT");
    one.run("ALTER TABLE # RENAME TO #_new; CREATE TABLE # (i INT)");
    assertThat(two.run("TABLE #_v")).isEqualTo(table + "_new");
    assertThat(two.run(two.run("SELECT pg_get_viewdef('#_v')"))).isEqualTo(table + "_new");
    two.run("DROP TABLE #");
    two.refuses(SqlState.DEPENDED_ON, "DROP TABLE #_new");
  }
}
