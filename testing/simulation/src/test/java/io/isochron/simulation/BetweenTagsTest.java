package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.coordinator.history.ColdCompactor;
import io.isochron.coordinator.history.Pace;
import io.isochron.coordinator.history.PeriodSize;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code keep_between_tags = false}, only tagged deltas outlive {@code retain_history}. */
class BetweenTagsTest {
  private static final String THIN =
      "ALTER TABLE t SET (retain_history = '2 deltas', keep_between_tags = false)";
  private static final int LAST = 20;

  private final SimWorld world = new SimWorld(1);
  private final SimCluster cluster = new SimCluster(world, Plant.NONE);
  private Scheduler clock;
  private SqlClient sql;

  /** Key 0 never changes. Each delta changes keys 1 to 3, and key 4 lives from delta 4 to 8. */
  private void play(String options, Runnable test) {
    world.run(
        Duration.ofHours(1),
        scheduler -> {
          clock = scheduler;
          cluster.nodes.forEach(cluster::start);
          clock.sleep(Duration.ofSeconds(1));
          cluster.log.elect();
          sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
          sql.run("SET max_wait = '1min'; CREATE TABLE t (k INT PRIMARY KEY, v INT) " + options);
          for (int delta = 2; delta <= LAST; delta++) {
            String more =
                switch (delta) {
                  case 2 -> ", (0, 0)";
                  case 4 -> ", (4, 4)";
                  case 8 -> "; DELETE FROM t WHERE k = 4";
                  default -> "";
                };
            sql.run(
                "UPSERT INTO t VALUES (1, %d), (2, %1$d), (3, %d)%s"
                    .formatted(delta, delta % 5, more));
          }
          sql.run("CREATE TAG jan AS OF DELTA 5");
          sql.run("CREATE TAG feb AS OF DELTA 10");
          clock.sleep(Duration.ofSeconds(Referee.LEAST_RETAINED));
          test.run();
        });
  }

  private static String at(Object delta) {
    return "SELECT *, sys_from FROM t FOR SYSTEM_TIME AS OF DELTA %s ORDER BY k".formatted(delta);
  }

  private void runAndSettle(String statement) {
    sql.run(statement);
    clock.sleep(Duration.ofMinutes(1));
  }

  private void assertRefused(SqlState state, String statement) {
    assertThatThrownBy(() -> sql.run(statement), statement)
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  private void assertStored(String floorHorizonAndColdRows) {
    assertThat(sql.run("SELECT oldest_delta, oldest_hot_delta, cold_rows FROM sys.tables"))
        .containsExactly(floorHorizonAndColdRows.replace(' ', '\t'));
    assertThat(cluster.cold.disk.files().stream().filter(it -> it.endsWith(".parquet")))
        .isEqualTo(sql.run("SELECT file FROM sys.cold_files ORDER BY file"));
  }

  @ParameterizedTest(name = "cold up to delta {0}")
  @ValueSource(ints = {0, 7, 19})
  void taggedDeltasReadAsBeforeAndTheVersionsBetweenThemAreFreed(int horizon) {
    play(
        "",
        () -> {
          Map<String, List<String>> before =
              Stream.of(
                      at(5),
                      at(10),
                      at(18),
                      at(5).replace("ORDER BY k", "WHERE k = 4"),
                      at(10).replace("ORDER BY k", "WHERE k = 4"),
                      "CHECK TABLE t AS OF DELTA 5",
                      "SELECT *, sys_from FROM changes('t', 5, 10) ORDER BY k",
                      "SELECT *, sys_from FROM changes('t', 10, 20) ORDER BY k")
                  .collect(Collectors.toMap(query -> query, sql::run));
          sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + horizon);
          runAndSettle(THIN);

          assertStored(horizon == 19 ? "18 19 10" : "18 18 7");
          before.forEach((query, rows) -> assertThat(sql.run(query)).as(query).isEqualTo(rows));
          for (String engine : SimCluster.ENGINES) {
            String query = "SET engine = '%s'; %s".formatted(engine, at(5));
            assertThat(sql.run(query)).isEqualTo(before.get(at(5)));
            cluster.cold.away = true;
            assertRefused(SqlState.IO_ERROR, query);
            cluster.cold.away = false;
          }
          Stream.of(
                  at(4),
                  at(6),
                  at(17),
                  at(6).replace("ORDER BY k", "WHERE k = 1"),
                  "SELECT * FROM changes('t', 5, 9)",
                  "SELECT * FROM changes('t', 6, 10)",
                  "CREATE TAG late AS OF DELTA 7",
                  "REVERT DELTA 6",
                  "RESTORE TABLE t TO DELTA 6")
              .forEach(statement -> assertRefused(SqlState.HISTORY_GONE, statement));
          assertThat(sql.run("SELECT count(*) FROM t FOR SYSTEM_TIME ALL")).containsExactly("10");

          sql.run("RESTORE TABLE t TO DELTA 5");
          assertThat(sql.run("SELECT v FROM t ORDER BY k"))
              .containsExactly("0", "5", "5", "0", "4");
        });
  }

  @Test
  void changesAreTheSameOncePeriodsHaveClosedAndTheirSnapshotsGoWithThem() {
    play(
        "",
        () -> {
          Map<String, List<String>> before = new LinkedHashMap<>();
          for (int first = 1; first < LAST; first++) {
            for (int last : new int[] {first + 1, Math.min(LAST, first + 5)}) {
              before.computeIfAbsent(
                  "SELECT *, sys_from FROM changes('t', %d, %d) ORDER BY k".formatted(first, last),
                  sql::run);
            }
          }
          for (int horizon = 4; horizon < LAST; horizon += 3) {
            sql.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + horizon);
            new Sessions(cluster, clock, new Ledger()).on(BetweenTagsTest::closeShortPeriod);
          }
          clock.sleep(Duration.ofSeconds(30));

          assertThat(sql.run("SELECT cold_periods > 1 FROM sys.tables")).containsExactly("t");
          before.forEach((query, rows) -> assertThat(sql.run(query)).as(query).isEqualTo(rows));
          runAndSettle(THIN);
          assertStored("18 19 10");
          assertThat(
                  sql.run(
                      "SELECT file FROM sys.cold_files WHERE after_delta = through_delta AND after_delta < 18"))
              .isEmpty();
        });
  }

  private static boolean closeShortPeriod(SimNode.Gateway gateway) {
    return new ColdCompactor(gateway.archiver(), new PeriodSize(1, 1))
        .step(
            gateway.catalog().state().tables().get(1),
            new Pace(8, 100, 0, Sessions.MAX_WAIT, () -> false, _ -> {}));
  }

  @Test
  void aDeltaGoesWithItsLastTag() {
    play(
        "WITH (keep_between_tags = off)",
        () -> {
          List<String> january = sql.run(at(5));
          runAndSettle("ALTER TABLE t SET (retain_history = '2 deltas')");
          assertRefused(SqlState.DEPENDED_ON, "ALTER TABLE t TRUNCATE HISTORY BEFORE DELTA 19");
          runAndSettle("BEGIN; DROP TAG feb; ROLLBACK");
          assertStored("18 18 7");

          sql.run("DROP TAG feb");
          assertRefused(SqlState.HISTORY_GONE, at(10));
          assertRefused(SqlState.HISTORY_GONE, "CREATE TAG feb AS OF DELTA 10");
          runAndSettle("BEGIN; CREATE TAG january AS OF DELTA 5; DROP TAG jan; COMMIT");
          assertStored("18 18 4");
          assertThat(sql.run(at(5))).isEqualTo(january);

          runAndSettle("DROP TAG january");
          assertStored("18 18 0");
        });
  }

  @Test
  void onceResetTheFloorStopsAndTheTaggedDeltasStay() {
    play(
        "",
        () -> {
          List<String> january = sql.run(at(5));
          assertRefused(
              SqlState.INVALID_PARAMETER, "ALTER TABLE t SET (keep_between_tags = maybe)");
          runAndSettle(THIN);
          sql.run("ALTER TABLE t SET (hot_history = '1 day')");
          assertThat(sql.run("SELECT keep_between_tags FROM sys.tables")).containsExactly("f");
          sql.run("ALTER TABLE t RESET (keep_between_tags)");
          runAndSettle("UPSERT INTO t VALUES (1, 0)");
          assertThat(sql.run("SELECT keep_between_tags FROM sys.tables")).containsExactly("t");
          assertStored("18 18 7");
          assertThat(sql.run(at(5))).isEqualTo(january);
        });
  }

  @Test
  void whileTheStoreIsAwayTheEnginesKeepWhatTagsSee() {
    play(
        "",
        () -> {
          List<String> january = sql.run(at(5));
          cluster.cold.away = true;
          runAndSettle(THIN);
          assertRefused(SqlState.HISTORY_GONE, at(6));
          assertThat(sql.run(at(5))).isEqualTo(january);
        });
  }
}
