package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;

class WritesTest extends OnCluster {
  private void create(String... tables) throws SQLException {
    for (String table : tables) {
      first.run("CREATE TABLE " + table + " (id BIGINT PRIMARY KEY, note VARCHAR(8))");
    }
  }

  @Test
  void oneTransactionOverTwoTablesIsOneDeltaAndIsUnseenUntilThen() throws Exception {
    create("left_side", "right_side");
    long before = first.commit("UPSERT INTO right_side VALUES (3, 'old')");
    first.run("BEGIN");
    first.copyIn("left_side", "1,a\n2,b\n");
    first.run("UPSERT INTO right_side VALUES (7, 'new')", "DELETE FROM right_side WHERE id = 3");
    assertThat(first.rows("SELECT * FROM left_side FOR SYSTEM_TIME AS OF DELTA " + before))
        .isEmpty();
    assertThat(second.rowsOfEveryEngine("SELECT * FROM left_side")).isEmpty();
    assertThat(second.rowsOfEveryEngine("SELECT * FROM right_side")).containsExactly("3,old");

    assertThat(first.commit("COMMIT")).isEqualTo(before + 1);
    assertThat(second.rowsOfEveryEngine("SELECT sys_from, * FROM left_side ORDER BY id"))
        .containsExactly(before + 1 + ",1,a", before + 1 + ",2,b");
    assertThat(second.rowsOfEveryEngine("SELECT * FROM right_side")).containsExactly("7,new");
  }

  @Test
  void aCompetingWriteIsRefusedUntilTheFirstRollsBack() throws Exception {
    create("contested");
    first.run("BEGIN", "LOCK TABLE contested", "UPSERT INTO contested VALUES (1, 'lost')");
    long write = first.number("SELECT write_id()");
    assertThat(second.refusal("55P03", "UPSERT INTO contested VALUES (2, 'b')").getMessage())
        .contains(Long.toString(write));
    assertThat(second.rows("SELECT write_id FROM sys.writes"))
        .containsExactly(Long.toString(write));

    first.run("ROLLBACK");
    second.run("UPSERT INTO contested VALUES (2, 'b')");
    assertThat(first.rowsOfEveryEngine("SELECT * FROM contested")).containsExactly("2,b");
  }

  @Test
  void aCancelledWriteCannotCommit() throws Exception {
    create("cancelled");
    first.run("BEGIN", "UPSERT INTO cancelled VALUES (1, 'a')");
    second.rows("SELECT cancel_write('" + first.number("SELECT write_id()") + "')");
    first.refusal("40001", "COMMIT");
    assertThat(second.rowsOfEveryEngine("SELECT * FROM cancelled")).isEmpty();
  }

  @Test
  void aTransactionCannotChangeATableThatChangedSinceItsDelta() throws Exception {
    create("moved_on");
    first.run("BEGIN", "SELECT * FROM moved_on");
    second.run("UPSERT INTO moved_on VALUES (1, 'b')");
    assertThat(first.rows("SELECT * FROM moved_on")).isEmpty();
    first.refusal("40001", "UPSERT INTO moved_on VALUES (1, 'a')");
  }

  @Test
  void aLabelCommitsAtMostOnce() throws Exception {
    create("labelled");
    long delta =
        first.commit(
            "BEGIN", "SET LOCAL label = 'noon'", "UPSERT INTO labelled VALUES (1, 'a')", "COMMIT");
    second.run("BEGIN", "SET LOCAL label = 'noon'");
    PSQLException repeat =
        (PSQLException) second.refusal("23505", "UPSERT INTO labelled VALUES (1, 'b')");
    assertThat(repeat.getServerErrorMessage().getConstraint()).isEqualTo("label");
    assertThat(repeat.getMessage()).contains(Long.toString(delta));
    assertThat(first.rows("SELECT delta, row_count FROM sys.deltas WHERE label = 'noon'"))
        .containsExactly(delta + ",1");
  }

  @Test
  void theLaterChangeToAKeyWinsAcrossStatementsAndGateways() throws Exception {
    create("repeated");
    first.run("BEGIN");
    first.copyIn(
        "repeated (id, note, sys_op)",
        "1,a,0\n1,b,\n2,a,0\n2,,1\n3,,1\n3,c,0\n4,owner,0\n5,owner,0\n99,,1\n");
    second.run("SET write = '" + first.number("SELECT write_id()") + "'");
    second.copyIn("repeated", "4,joined\n5,joined\n");
    first.run("UPSERT INTO repeated VALUES (5, 'last')", "COMMIT");
    assertThat(first.rowsOfEveryEngine("SELECT * FROM repeated ORDER BY id"))
        .containsExactly("1,b", "3,c", "4,joined", "5,last");
  }

  @Test
  void aWriteWithAStreamStillRunningCanOnlyRollBack() throws Exception {
    create("unfinished");
    first.run("BEGIN", "UPSERT INTO unfinished VALUES (1, 'a')");
    second.run("SET write = '" + first.number("SELECT write_id()") + "'");
    CopyIn stream = second.copies().copyIn("COPY unfinished FROM STDIN");
    first.refusal("40001", "COMMIT");
    assertThatThrownBy(stream::endCopy).isInstanceOf(SQLException.class);
    assertThat(first.rowsOfEveryEngine("SELECT * FROM unfinished")).isEmpty();
  }

  @Test
  void aBadValueNamesItsLineAndColumnAndSavesNothing() throws Exception {
    create("strict");
    Map.of("x,b", "22P02", "2,far too long", "22001", ",b", "23502", "2,b,c", "22P04")
        .forEach(
            (line, state) ->
                assertThatThrownBy(() -> first.copyIn("strict", "1,a\n" + line + "\n"))
                    .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(state))
                    .hasMessageContaining("line 2"));
    assertThatThrownBy(() -> first.copyIn("strict", "x,a\n")).hasMessageContaining("column id");
    assertThat(second.rowsOfEveryEngine("SELECT * FROM strict")).isEmpty();
  }

  @Test
  void aBatchOfInsertsIsOneWriteAndRefusesAKeyThatExists() throws Exception {
    create("batched");
    first.connection().setAutoCommit(false);
    try (PreparedStatement insert =
        first.connection().prepareStatement("INSERT INTO batched VALUES (?, ?)")) {
      for (int id = 1; id <= 500; id++) {
        insert.setLong(1, id);
        insert.setString(2, "n" + id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsOnly(1);
    }
    first.connection().commit();
    second.refusal("23505", "INSERT INTO batched VALUES (500, 'again')");
    assertThat(
            second.rowsOfEveryEngine(
                "SELECT count(*), sum(id), max(sys_from) - min(sys_from) FROM batched"))
        .containsExactly("500,125250,0");
  }

  @Test
  void theLoaderCommitsItsFilesAsOneDeltaAndARepeatChangesNothing(@TempDir Path folder)
      throws Exception {
    create("loaded");
    List<Path> files = new ArrayList<>();
    for (int part = 0; part < 4; part++) {
      String note = ",part" + part + "\n";
      files.add(
          Files.writeString(
              folder.resolve(part + ".csv"),
              IntStream.range(part * 40_000, part * 40_000 + 50_000)
                  .mapToObj(id -> id + note)
                  .collect(Collectors.joining())));
    }
    Load load = Load.of("loaded", files).labelled("files");
    long delta = Loader.load(cluster.connection(), load, _ -> {});
    List<String> notes = new ArrayList<>();
    assertThat(Loader.load(cluster.connection(), load, notes::add)).isEqualTo(delta);
    assertThat(notes).singleElement().asString().contains("nothing was loaded");
    assertThat(
            second.rowsOfEveryEngine(
                "SELECT note, count(*) FROM loaded GROUP BY note ORDER BY note"))
        .containsExactly("part0,40000", "part1,40000", "part2,40000", "part3,50000");
    Load other = Load.of("loaded", files.subList(0, 2)).labelled("files");
    assertThatThrownBy(() -> Loader.load(cluster.connection(), other, _ -> {}))
        .hasMessageContaining("files");
  }
}
