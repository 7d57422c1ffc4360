package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The names in a definition keep the meanings that they had for its writer. */
class KeptNamesTest extends GatewayTest {
  @Test
  void aViewKeepsItsWritersSequenceUnderAnyPathOrName() throws SQLException {
    one.run(
        "CREATE SCHEMA #_s; CREATE SEQUENCE #_s.#_no START 100; CREATE SEQUENCE #_no START 500");
    one.run("SET search_path = #_s; CREATE VIEW next AS SELECT nextval('#_no'), '#_no' AS text");
    assertThat(two.run("TABLE #_s.next")).isEqualTo("100," + table + "_no");
    two.run("ALTER SEQUENCE #_s.#_no RENAME TO renamed; CREATE SEQUENCE #_s.#_no");
    assertThat(two.run("SELECT nextval FROM #_s.next")).isEqualTo("101");
    assertThat(two.run("SELECT pg_get_viewdef('#_s.next'::regclass)"))
        .contains("nextval('" + table + "_s.renamed'");
    two.refuses(SqlState.DEPENDED_ON, "DROP SEQUENCE #_s.renamed");
    two.run("DROP SEQUENCE #_s.renamed CASCADE");
    two.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_s.next");
  }

  @Test
  void aViewKeepsTheSchemaOfARelationThatAStringNames() throws SQLException {
    one.run("CREATE SCHEMA #_s; SET search_path = #_s; CREATE TABLE # (id INT)");
    one.run("CREATE VIEW its AS SELECT '#'::regclass::oid AS oid");
    assertThat(two.run("TABLE #_s.its")).isEqualTo(two.run("SELECT '#_s.#'::regclass::oid"));
  }

  @Test
  void renamingAColumnLeavesWordsAloneThatOnlyLookLikeIt() throws SQLException {
    one.run(
        "CREATE TABLE #_c (date DATE, year INT, zone TEXT, CONSTRAINT #_k CHECK (extract(year FROM date) = year AND date > date '2000-01-01' AND CAST(date AS date) < timestamp '2100-01-01' AT TIME ZONE zone))");
    one.run(
        "ALTER TABLE #_c RENAME year TO y; ALTER TABLE #_c RENAME date TO d; ALTER TABLE #_c RENAME zone TO z");
    assertThat(one.run("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = '#_k'"))
        .contains(
            "extract(year FROM d) = y AND d > date '2000-01-01' AND CAST(d AS date) < timestamp '2100-01-01' AT TIME ZONE z");
    one.run(
        "CREATE TABLE #_like (LIKE #_c INCLUDING ALL); INSERT INTO #_like VALUES ('2027-03-01', 2027, 'UTC')");
  }

  @Test
  void tablesOfOneNameInTwoSchemasNeedNoAliases() throws SQLException {
    one.run("CREATE SCHEMA #_s; CREATE TABLE #_s.# AS SELECT id, n + 1 AS n FROM #");
    String from = " FROM public.# JOIN #_s.# USING (id) WHERE id = 1";
    assertThat(one.run("SELECT public.#.n, #_s.#.n" + from)).isEqualTo("10,11");
    assertThatThrownBy(() -> one.run("SELECT #.n" + from)).hasMessageContaining("is ambiguous");
    one.refuses(SqlState.DUPLICATE_ALIAS, "SELECT 1 FROM public.#, #");
    one.refuses(SqlState.DUPLICATE_ALIAS, "SELECT 1 FROM public.#, #_s.# AS #");
    one.run("UPDATE public.# SET n = #_s.#.n FROM #_s.# WHERE public.#.id = #_s.#.id");
    assertThat(one.rows()).isEqualTo("1,a,11;2,b,21");
  }
}
