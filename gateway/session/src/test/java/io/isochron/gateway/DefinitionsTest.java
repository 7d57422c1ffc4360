package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Command;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The definitions of one query take effect together or not at all. */
class DefinitionsTest extends GatewayTest {
  private static final String UNCHANGED = "1,a,10;2,b,20";
  private static final String CREATE = "CREATE TABLE #_new (id INT PRIMARY KEY)";

  private final LaggingCatalog catalogOfOne = SmallCluster.CATALOGS.getFirst();

  @Test
  void aRefusedDropOfSeveralTablesDropsNone() throws SQLException {
    one.run(CREATE + "; CREATE TAG #_tag FOR TABLE #_new; CREATE VIEW #_view AS TABLE #_new");
    for (Sql sql : List.of(one, two)) {
      sql.refuses(SqlState.DEPENDED_ON, "DROP TABLE #, #_new");
      sql.refuses(SqlState.DEPENDED_ON, "DROP TABLE #, #_new CASCADE PURGE");
      assertThat(sql.rows()).isEqualTo(UNCHANGED);
    }
    long before = Long.parseLong(one.run("SELECT read_delta()"));
    assertThat(one.commit("DROP TABLE #, #_new CASCADE")).isEqualTo(before + 2);
    assertThat(
            one.run(
                "SELECT tables FROM sys.deltas WHERE delta > " + before + " ORDER BY committed_at"))
        .isEqualTo(table + ";" + table + "_new");
  }

  @Test
  void aQueryThatFailsHasDefinedNothing() throws SQLException {
    String events = one.run("SELECT count(*) FROM sys.events");
    for (Sql sql : List.of(one, two)) {
      for (String definition :
          List.of(
              "DROP TABLE # PURGE",
              "ALTER TABLE # DROP name",
              "ALTER TABLE # TRUNCATE HISTORY BEFORE DELTA " + loaded,
              "DROP TABLE #; CREATE TABLE # (id INT PRIMARY KEY)",
              CREATE + "; CREATE USER #_ann; GRANT SELECT ON #, #_new TO #_ann")) {
        sql.refuses(SqlState.DIVISION_BY_ZERO, definition + "; SELECT 1 / 0");
        sql.refuses(SqlState.UNDEFINED_TABLE, definition + "; ALTER TABLE absent ADD x INT");
        sql.run(definition + "; ROLLBACK");
      }
    }
    assertThat(one.run("SELECT count(*) FROM sys.events")).isEqualTo(events);
    assertThat(one.rows()).isEqualTo(UNCHANGED);
  }

  @Test
  void whatCannotBeUndoneIsRefusedAheadOfAStatementThatNeedsIt() throws SQLException {
    for (Sql sql : List.of(one, two)) {
      for (String next :
          List.of("UPSERT INTO # VALUES (3, 'c')", "SELECT name FROM # WHERE id = 1", "BEGIN")) {
        sql.run("SELECT name FROM # WHERE id = 1");
        sql.refuses(SqlState.ACTIVE_TRANSACTION, "ALTER TABLE # DROP n; " + next);
      }
      assertThat(sql.rows()).isEqualTo(UNCHANGED);
    }
    one.run("ALTER TABLE # DROP n; COMMIT; UPSERT INTO # VALUES (3, 'c')");
    assertThat(two.rows()).isEqualTo("1,a;2,b;3,c");
  }

  @Test
  void whatWasMadeForAStatementThatFailsIsTakenAwayAgain() throws SQLException {
    String definitions =
        CREATE
            + "; ALTER TABLE # ADD x INT DEFAULT 5; ALTER TABLE # RENAME name TO title; CREATE INDEX #_n ON # (n);"
            + "CREATE VIEW #_view AS TABLE #_new; CREATE TAG #_tag FOR TABLE #_new; CREATE USER #_ann; GRANT SELECT ON #_new TO #_ann;";
    for (Sql sql : List.of(one, two)) {
      sql.refuses(SqlState.UNIQUE_VIOLATION, definitions + "INSERT INTO #_new VALUES (1), (1)");
      sql.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_new");
      assertThat(sql.run("SELECT *, name FROM # WHERE id = 1")).isEqualTo("1,a,10,a");
    }
    assertThat(two.run(definitions + "INSERT INTO #_new SELECT x FROM # WHERE title = 'a'"))
        .isEqualTo("1");
    assertThat(one.run("TABLE #_view")).isEqualTo("5");
  }

  @Test
  void aNewTableIsTakenAwayThoughOthersDefineOtherThingsButNotIfTheyBuildOnIt()
      throws SQLException {
    String failing = CREATE + "; INSERT INTO #_new VALUES (1), (1)";
    beforeFirst(Command.Open.class, "CREATE TABLE #_other (id INT PRIMARY KEY)");
    assertThat(one.warning(failing)).isNull();
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_new");

    beforeFirst(Command.Open.class, "CREATE INDEX #_index ON #_new (id)");
    assertThat(one.warning(failing)).contains("not undone");
    assertThat(one.run("TABLE #_new")).isEmpty();
  }

  @Test
  void aNewTableThatAnotherHasWrittenToStaysAndTheErrorSaysSo() throws SQLException {
    beforeFirst(Command.Open.class, "INSERT INTO #_new VALUES (1)");
    assertThat(one.warning(CREATE + "; INSERT INTO #_new VALUES (1)")).contains("not undone");
    assertThat(one.run("TABLE #_new")).isEqualTo("1");
    assertThat(one.warning("SELECT 1 / 0")).isNull();
  }

  @Test
  void definitionsMeanTheirOwnTablesAndDeltasThoughOthersComeBetween() throws SQLException {
    int round = 0;
    for (String other :
        List.of("UPDATE # SET n = 1", "CREATE TABLE #_other (other TEXT PRIMARY KEY)")) {
      String name = "r" + round++;
      beforeFirst(Command.class, other);
      long delta =
          one.commit(
              "%1$s (id INT PRIMARY KEY); ALTER TABLE #_%2$s ADD x INT NOT NULL; CREATE VIEW #_%2$s_view AS TABLE #_%2$s; CREATE TAG #_%2$s FOR TABLE #_%2$s"
                  .formatted("CREATE TABLE #_" + name, name));
      assertThat(
              one.run(
                  "SELECT count(*) FROM sys.deltas WHERE delta > "
                      + (delta - 2)
                      + " AND tables = '#_"
                      + name
                      + "'"))
          .isEqualTo("2");
      assertThat(one.run("SELECT tagged_delta('#_" + name + "')")).isEqualTo("" + delta);
      one.run("INSERT INTO #_" + name + " VALUES (1, 2)");
      assertThat(one.run("TABLE #_" + name + "_view")).isEqualTo("1,2");
    }
  }

  @Test
  void aNotNullColumnIsRefusedIfRowsComeBeforeTheEndOfItsQuery() throws SQLException {
    one.run(CREATE);
    beforeFirst(Command.class, "INSERT INTO #_new VALUES (1)");
    one.refuses(
        SqlState.NOT_NULL_VIOLATION,
        "ALTER TABLE #_new ADD a INT; ALTER TABLE #_new ADD b INT NOT NULL");
    assertThat(one.run("TABLE #_new")).isEqualTo("1");
  }

  @Test
  void aRepeatHearsThatItsLabelHasCommittedThoughTheTableIsGone() throws SQLException {
    List<String> steps =
        List.of(
            "ALTER TABLE # DROP n",
            "DELETE FROM # WHERE id = 1",
            "RESTORE TABLE # TO DELTA " + loaded,
            "DROP TABLE #",
            "DROP TABLE # PURGE");
    for (String step : steps) {
      one.run("SET label = '#" + step + "'; " + step);
    }
    for (String step : steps) {
      two.run("SET label = '#" + step + "'");
      assertThat(two.refuses(SqlState.UNIQUE_VIOLATION, step).getConstraint()).isEqualTo("label");
    }
    one.refuses(SqlState.NOT_SUPPORTED, "SET label = '#'; " + CREATE + "; DROP TABLE #_new");
    one.run("SET label = '#'; " + CREATE);
  }

  @Test
  void aLabelledDefinitionInDoubtCannotCommitOnceItsLabelIsAbsent() throws SQLException {
    Command[] late = new Command[1];
    catalogOfOne.intercept(
        command -> {
          if (command.toString().contains("DropTable")) {
            late[0] = command;
            throw SqlState.OUTCOME_UNKNOWN.error("it is on its way");
          }
          return command;
        });
    one.run("SET label = '#'");
    one.refuses(SqlState.OUTCOME_UNKNOWN, "DROP TABLE #");
    catalogOfOne.behave();
    assertThat(two.run("SELECT 1 FROM sys.writes WHERE label = '#'")).isEmpty();

    assertThatThrownBy(
            () ->
                catalogOfOne.submit(
                    late[0], SmallCluster.SCHEDULER.deadline(Duration.ofMinutes(1))))
        .hasMessageContaining("no longer open");
    assertThat(two.rows()).isEqualTo(UNCHANGED);
  }

  /** Has the second gateway run a statement just before the first sends a command of a kind. */
  private void beforeFirst(Class<? extends Command> kind, String statement) {
    AtomicBoolean done = new AtomicBoolean();
    catalogOfOne.intercept(
        command -> {
          if (kind.isInstance(command) && !done.getAndSet(true)) {
            assertThat(catchThrowable(() -> two.run(statement))).isNull();
          }
          return command;
        });
  }
}
