package io.isochron.gateway;

import static io.isochron.core.error.SqlState.DUPLICATE_TABLE;
import static io.isochron.core.error.SqlState.INVALID_TABLE_DEFINITION;
import static io.isochron.core.error.SqlState.NOT_PERMITTED;
import static io.isochron.core.error.SqlState.NOT_SUPPORTED;
import static io.isochron.core.error.SqlState.UNDEFINED_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A temporary table is one session's own, and ends with it. */
class TemporaryTablesTest extends WithUsers {
  /** The test's temporary tables that have not been purged. */
  private List<Integer> left() {
    return SmallCluster.CATALOGS.stream()
        .flatMap(it -> it.state().tables().values().stream())
        .filter(it -> it.name().contains("." + table + "_w"))
        .map(Table::id)
        .distinct()
        .toList();
  }

  private void awaitPurged() throws InterruptedException {
    while (!left().isEmpty()) {
      Thread.sleep(20);
    }
  }

  @Test
  void eachSessionHasItsOwnUnderOneName() throws SQLException {
    Sql third = open(0, "");
    one.run("CREATE TEMP TABLE #_w AS SELECT id, n FROM # WHERE id = 1");
    third.refuses(UNDEFINED_TABLE, "TABLE #_w");
    third.run("CREATE LOCAL TEMPORARY TABLE #_w (id serial PRIMARY KEY, n int UNIQUE)");
    third.run("INSERT INTO pg_temp.#_w (n) VALUES (5); CREATE INDEX ON #_w (n, id)");
    assertThat(one.run("TABLE #_w")).isEqualTo("1,10");
    assertThat(third.run("TABLE #_w")).isEqualTo("1,5");
    one.refuses(DUPLICATE_TABLE, "CREATE TEMP TABLE #_w (a int)");
    String schema = one.run("SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()");
    assertThat(one.run("TABLE " + schema + ".#_w")).isEqualTo("1,10");
    third.refuses(NOT_SUPPORTED, "TABLE " + schema + ".#_w");
    third.refuses(NOT_SUPPORTED, "CREATE TABLE " + schema + ".#_x (a int)");
    String listed =
        "SELECT relpersistence FROM pg_class WHERE relname = '#_w' AND pg_table_is_visible(oid)";
    assertThat(one.run(listed)).isEqualTo("t");
    assertThat(two.run("SELECT relname FROM pg_class WHERE relname LIKE '#\\_w%'")).isEmpty();
  }

  @Test
  void itHidesAPermanentTableOnlyFromItsSessionEvenForPreparedPointReads() throws SQLException {
    Sql other = open(1, "");
    String query = "SELECT name FROM " + table + " WHERE id = 1";
    try (PreparedStatement own = two.connection().prepareStatement(query)) {
      for (int round = 0; round < 2; round++) {
        for (int i = 0; i < 6; i++) {
          assertThat(Sql.text(own.executeQuery())).isEqualTo("a");
        }
        two.run("CREATE TEMP TABLE # (LIKE # INCLUDING ALL)");
        two.run("INSERT INTO # VALUES (1, 'mine')");
        for (int i = 0; i < 6; i++) {
          assertThat(Sql.text(own.executeQuery())).isEqualTo("mine");
          assertThat(other.run(query)).isEqualTo("a");
          two.run("UPDATE # SET n = n + 1 WHERE id = 1");
          other.run("UPDATE # SET n = n + 1 WHERE id = 1");
        }
        assertThat(two.run("SELECT t.n, p.name FROM # t JOIN public.# p USING (id)"))
            .isEqualTo("13,a");
        two.run(round == 0 ? "DROP TABLE #" : "DISCARD TEMP");
      }
    }
    assertThat(two.rows()).isEqualTo("1,a,22;2,b,20");
  }

  @Test
  void allThatASessionMadeGoesWithItOrWithDiscardAll() throws Exception {
    Sql stays = open(1, "");
    stays.run("CREATE TEMP TABLE #_kept AS SELECT 1 AS a");
    for (Sql sql : List.of(one, two)) {
      sql.run("CREATE TEMP TABLE #_w (id serial PRIMARY KEY, x int)");
      sql.run("CREATE TEMP TABLE #_w2 (id int REFERENCES #_w)");
      sql.run("ALTER TABLE #_w ALTER x TYPE text");
      sql.run("CREATE VIEW #_wv AS SELECT id FROM #_w JOIN # USING (id)");
      sql.run("CREATE TEMP SEQUENCE #_ws; INSERT INTO #_w (x) VALUES (nextval('#_ws'))");
      assertThat(sql.run("TABLE #_wv")).isEqualTo("1");
    }
    stays.run("CREATE TAG #_all");
    try {
      one.connection().close();
      two.run("DISCARD ALL");
      two.refuses(UNDEFINED_TABLE, "TABLE #_wv");
      awaitPurged();
    } finally {
      stays.run("DROP TAG #_all");
    }
    two.run("DROP TABLE #");
    assertThat(stays.run("TABLE #_kept")).isEqualTo("1");
  }

  @Test
  void aTransactionReadsWhatItPutThereAndMayDropItAtCommit() throws Exception {
    two.run("BEGIN; CREATE TEMP TABLE #_w (LIKE #) ON COMMIT DROP");
    new Sql(two.connection(), table + "_w").copy("id, name, n", "2,x,1\n3,y,2\n");
    two.run("INSERT INTO #_w SELECT i, md5(i::text), 0 FROM generate_series(4, 50000) i");
    assertThat(two.run("SELECT sum(n), count(*) FROM #_w")).isEqualTo("3,49999");
    two.run("UPSERT INTO # SELECT * FROM #_w WHERE n > 0");
    long posted = two.commit("COMMIT");
    assertThat(left()).isEmpty();
    assertThat(one.rows()).isEqualTo("1,a,10;2,x,1;3,y,2");
    one.run("REVERT DELTA " + posted);
    assertThat(one.rows()).isEqualTo("1,a,10;2,b,20");
    for (Sql sql : List.of(one, two)) {
      sql.run("CREATE TEMP TABLE #_w (a int) ON COMMIT DROP");
      sql.run("CREATE TEMP TABLE #_w ON COMMIT DROP AS SELECT 1 AS a");
      sql.run("BEGIN; SAVEPOINT s; CREATE TEMP TABLE #_w (a int) ON COMMIT DROP; ROLLBACK TO s");
      sql.run("CREATE TEMP TABLE #_w AS SELECT 2 AS a; COMMIT");
      assertThat(sql.run("TABLE #_w")).isEqualTo("2");
    }
  }

  @Test
  void aBackupCanHoldItAndItsSessionCanStillDropIt() throws Exception {
    one.run("CREATE TEMP TABLE #_w AS TABLE #");
    Catalog catalog = SmallCluster.CATALOGS.getFirst();
    CatalogState state = catalog.state();

    Deadline deadline = SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1));
    catalog.submit(new Command.CreateTag(table, state.lastDelta(), left(), ""), deadline);
    one.run("DROP TABLE #_w");
    assertThat(left()).isNotEmpty();
    catalog.submit(new Command.DropTag(table), deadline);
    awaitPurged();
  }

  @Test
  void eachCommitCanEmptyIt() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      sql.run("CREATE TEMP TABLE #_w (a int PRIMARY KEY) ON COMMIT DELETE ROWS");
      assertThat(sql.run("BEGIN; INSERT INTO #_w VALUES (1); TABLE #_w")).isEqualTo("1");
      sql.run("COMMIT");
      assertThat(sql.run("INSERT INTO #_w VALUES (1), (2)")).isEqualTo("2");
      assertThat(sql.run("UPSERT INTO #_w VALUES (3)")).isEqualTo("1");
      assertThat(sql.run("TABLE #_w")).isEmpty();
    }
  }

  @Test
  void nothingPermanentCanRestOnIt() throws SQLException {
    one.run("CREATE TEMP TABLE #_w (id bigint PRIMARY KEY)");
    one.refuses(INVALID_TABLE_DEFINITION, "CREATE TABLE #_p (id bigint REFERENCES #_w)");
    one.refuses(INVALID_TABLE_DEFINITION, "CREATE TEMP TABLE #_p (id bigint REFERENCES #)");
    one.refuses(INVALID_TABLE_DEFINITION, "CREATE VIEW public.#_p AS TABLE #_w");
    one.refuses(INVALID_TABLE_DEFINITION, "CREATE TEMP TABLE public.#_p (a int)");
    one.refuses(INVALID_TABLE_DEFINITION, "CREATE TABLE #_p (a int) ON COMMIT DROP");
    one.refuses(NOT_SUPPORTED, "CREATE MATERIALIZED VIEW #_p AS SELECT count(*) FROM #_w");
    one.refuses(NOT_SUPPORTED, "CREATE TAG #_p FOR TABLE #_w");
    one.refuses(NOT_SUPPORTED, "CREATE TYPE pg_temp.#_p AS ENUM ('a')");
  }

  @Test
  void itIsForUsersWhoMayStoreRowsAnyway() throws SQLException {
    one.run("GRANT SELECT ON # TO #_ann; GRANT INSERT ON # TO #_bob");
    ann.refuses(NOT_PERMITTED, "CREATE TEMP TABLE #_w (a int)");
    bob.run("CREATE TEMP TABLE #_w (LIKE # INCLUDING DEFAULTS); INSERT INTO #_w VALUES (3, 'c')");
    bob.run("INSERT INTO # TABLE #_w; DROP TABLE #_w");
    assertThat(ann.run("SELECT n FROM # WHERE id = 3")).isEqualTo("7");
  }

  @Test
  void likeCopiesOnlyWhatItIsAskedTo() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('x', 'y')");
    one.run(
        "CREATE TABLE #_m (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, u int UNIQUE, c int DEFAULT 2 CHECK (c > 0), e #_e DEFAULT 'y')");
    one.run(
        "CREATE INDEX ON #_m (c); ALTER TABLE #_m RENAME c TO d; COMMENT ON COLUMN #_m.u IS 'one'");
    one.run("CREATE UNLOGGED TABLE #_a (a int, LIKE #_m INCLUDING ALL, z int)");
    assertThat(one.run("INSERT INTO #_a (u) VALUES (1) RETURNING *"))
        .isEqualTo("null,5,1,2,y,null");
    one.refuses(SqlState.UNIQUE_VIOLATION, "INSERT INTO #_a (u) VALUES (1)");
    one.refuses(SqlState.CHECK_VIOLATION, "INSERT INTO #_a (d) VALUES (0)");
    assertThat(
            one.run(
                "SELECT count(*), col_description('#_a'::regclass, 3) FROM pg_indexes WHERE tablename = '#_a'"))
        .isEqualTo("3,one");
    one.run("CREATE TABLE #_b (LIKE #_m, PRIMARY KEY (u))");
    assertThat(one.run("INSERT INTO #_b VALUES (1, 1, 0), (1, 2, 0) RETURNING e"))
        .isEqualTo("null;null");
    one.refuses(SqlState.DUPLICATE_COLUMN, "CREATE TABLE #_c (u int, LIKE #_m)");
  }

  @Test
  void aRebuiltTableTakesNoOtherTablesActionOnCommit() throws SQLException {
    one.run("CREATE TEMP TABLE work AS SELECT 1 AS id");
    one.run("BEGIN; CREATE TEMP TABLE other (id INT) ON COMMIT DROP; COMMIT");
    one.run("ALTER TABLE work ADD PRIMARY KEY (id)");
    assertThat(one.run("TABLE work")).isEqualTo("1");
  }

  @Test
  void aRebuiltAndRenamedTableKeepsItsActionOnCommit() throws SQLException {
    one.run("CREATE TEMP TABLE work (id INT) ON COMMIT DELETE ROWS");
    one.run("ALTER TABLE work ADD PRIMARY KEY (id); ALTER TABLE work RENAME TO renamed");
    one.run("INSERT INTO renamed VALUES (1)");
    assertThat(one.run("TABLE renamed")).isEmpty();
  }
}
