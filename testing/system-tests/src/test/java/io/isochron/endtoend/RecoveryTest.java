package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.raft.Recovery;
import io.isochron.feeds.follow.Event;
import io.isochron.feeds.follow.Follow;
import io.isochron.feeds.follow.Outlet;
import io.isochron.feeds.follow.Registration;
import io.isochron.feeds.follow.TableFollower;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecoveryTest extends OnRecoveredCluster {
  private static final int MANY = 200_000;

  private long kept;
  private long lost;
  private String lostAt;

  private static String rows(int count, int value) {
    return IntStream.range(0, count)
        .mapToObj(id -> id + "," + value + "\n")
        .collect(Collectors.joining());
  }

  /** Sets the same rows each time, and waits until every copy has applied them. */
  private long apply(String table, int count, int value) throws Exception {
    first.copyIn(table, rows(count, value));
    return first.number("SELECT await_applied(" + first.commit() + ")");
  }

  /** The same, until their stage has gone. That may wait for a catalog member that is down. */
  private long load(String table, int count, int value) throws Exception {
    long delta = apply(table, count, value);
    for (String node : cluster.config().names()) {
      Path stages = cluster.dataFolder(node).resolve("host/stage");
      while (Files.exists(stages) && stages.toFile().list().length > 0) {
        Thread.sleep(100);
      }
    }
    return delta;
  }

  private void awaitNoRow(String query) throws Exception {
    while (!first.rows(query).isEmpty()) {
      Thread.sleep(100);
    }
  }

  /** One member is down while the others let go of much, and then they are lost. */
  @Test
  @Order(1)
  void allThatTheSurvivorsLogNamesIsStillThere() throws Exception {
    first.run("SET max_wait = '5min'");
    String create = "CREATE TABLE %s (id INTEGER PRIMARY KEY, n INTEGER) WITH (engines = '%s')";
    first.run("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
    for (String table : List.of("moved", "trimmed", "archived", "purged")) {
      first.run(create.formatted(table, "row, column"));
    }
    first.run(create.formatted("staged", "row, column, analytic"));
    apply("moved", MANY, 1);
    apply("purged", 1000, 1);
    apply("archived", 1000, 1);
    apply("t", 1000, 1);
    long oldest = apply("trimmed", MANY, 1);
    apply("trimmed", MANY, 2);
    first.run("ALTER TABLE archived ARCHIVE HISTORY BEFORE DELTA " + load("archived", 1000, 2));
    cluster.kill(
        "analytic-1"); // So that the next stage is still unreleased in the log that is kept.
    first.copyIn("staged", rows(MANY, 1));
    kept = first.commit();
    // A restarted member copies the leader's log, so this one is sure to have that delta.
    cluster.kill("catalog-1");
    cluster.start("catalog-1");
    cluster.awaitServing("catalog-1");
    cluster.kill("catalog-1");
    cluster.start("analytic-1");
    first.run("SET max_wait = '1min'", "ALTER TABLE moved SET (engines = 'memory, analytic')");
    first.run("ALTER TABLE trimmed TRUNCATE HISTORY BEFORE DELTA " + apply("trimmed", MANY, 3));
    first.run("ALTER TABLE archived TRUNCATE HISTORY BEFORE DELTA " + apply("archived", 1000, 3));
    awaitNoRow(
        "SELECT 1 FROM sys.shards WHERE table_name = 'moved' AND engine IN ('row', 'column')");
    lost = apply("t", 1000, 2);
    first.run("DROP TABLE purged PURGE");
    lostAt = first.rows("SELECT committed_at FROM sys.deltas WHERE delta = " + lost).getFirst();
    Thread.sleep(Duration.ofSeconds(6)); // Time to checkpoint, release, drop and sweep.
    disconnect();
    cluster.down();
    backUp("memory-1", "late");

    wipe("column-1");
    cluster.start("catalog-1");
    plan(); // Waits for the member.
    Recovery plan = cluster.planRecovery();
    assertThat(plan.lastDelta()).isEqualTo(kept);
    assertThat(plan.seenLater())
        .hasEntrySatisfying("row-1", it -> assertThat(it).isGreaterThanOrEqualTo(lost));
    cluster.recover(plan);
    connect();
    first.run("SET max_wait = '5min'", "SELECT await_applied(read_delta())");
    assertThat(first.rowsOfEveryEngine("SELECT sum(n) FROM t")).containsExactly("1000");
    for (String engine : List.of("row", "column")) {
      first.run("SET engine = '" + engine + "'");
      assertThat(
              first.rows(
                  """
                  SELECT (SELECT sum(n) FROM moved), (SELECT sum(n) FROM staged), (SELECT sum(n) FROM purged),
                    (SELECT sum(n) FROM trimmed), (SELECT sum(n) FROM trimmed FOR SYSTEM_TIME AS OF DELTA %d),
                    (SELECT sum(n) FROM archived), (SELECT sum(n) FROM archived FOR SYSTEM_TIME AS OF DELTA %1$d)
                  """
                      .formatted(oldest)))
          .containsExactly("200000,200000,1000,400000,200000,2000,1000");
    }
  }

  @Test
  @Order(2)
  void noWayOfNamingALostDeltaIsAnswered() throws Exception {
    for (String statement :
        List.of(
            "SELECT sum(n) FROM t FOR SYSTEM_TIME AS OF DELTA #",
            "SELECT n FROM t FOR SYSTEM_TIME AS OF DELTA # WHERE id = 1",
            "SET delta = #; SELECT n FROM t WHERE id = 1",
            "SELECT * FROM changes('t', 1, #)",
            "SELECT * FROM changes('t', #, " + first.number("SELECT read_delta()") + ")",
            "SELECT await_applied(#)",
            "CHECK TABLE t AS OF DELTA #",
            "CREATE TAG lost AS OF DELTA #",
            "RESTORE TABLE t TO DELTA #",
            "REVERT DELTA #",
            "SELECT n FROM t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '" + lostAt + "'")) {
      second.refusal("72000", statement.replace("#", Long.toString(lost)));
      second.run("RESET delta");
    }
  }

  @Test
  @Order(3)
  void aNodeThatWasDownAllAlongServesNoLostDelta() throws Exception {
    assertThat(load("t", 500, 3)).isGreaterThan(lost);
    cluster.kill("memory-1");
    rollBack("memory-1", "late");
    cluster.start("memory-1");
    first.run("SET max_wait = '5min'", "SELECT await_applied(read_delta())");
    assertThat(first.rowsOfEveryEngine("SELECT sum(n) FROM t")).containsExactly("2000");
  }

  @Test
  @Order(4)
  void historyIsListedArchivedUndoneAndCountedAcrossTheGap() throws Exception {
    long next = first.number("SELECT read_delta()");
    String around = "SELECT delta, kind FROM sys.%s WHERE delta >= " + kept + " ORDER BY delta";
    for (String view : List.of("deltas", "recent_deltas")) {
      assertThat(first.rows(around.formatted(view)))
          .containsExactly(kept + ",write", (next - 1) + ",recover", next + ",write");
    }
    second.refusal("0A000", "REVERT DELTA " + (next - 1));
    assertThat(first.commit("REVERT DELTA " + next)).isEqualTo(next + 1);
    first.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + (next + 1));
    awaitNoStages("row-1");
    assertThat(
            first.rowsOfEveryEngine(
                "SELECT count(*), sum(n) FROM changes('t', %d, %d)".formatted(kept, next)))
        .containsExactly("500,1500");

    assertThat(sentToOneThatHas(lost, next).getFirst())
        .contains("\"op\":\"recovery\"", "\"previous_delta\":" + kept + "}");
    FollowedCopy copy = new FollowedCopy();
    String events =
        Run.of(cluster.folder(), ".", "follow", "t", "--name", "c", "--until-delta", "" + next)
            .succeeded();
    events.lines().filter(it -> it.startsWith("{")).forEach(copy::apply);
    assertThat(events).contains("\"previous_delta\":" + kept + "}");
    assertThat(copy.rows())
        .isEqualTo(
            first.rows(
                "SELECT id || '|' || n FROM t FOR SYSTEM_TIME AS OF DELTA "
                    + next
                    + " ORDER BY id"));
    second.refusal("72000", "PEEK CONSUMER c AFTER DELTA " + lost);
    first.run("DROP CONSUMER c");

    first.run("ALTER TABLE t SET (retain_history = '3 deltas')");
    awaitNoRow("SELECT 1 FROM sys.tables WHERE table_name = 't' AND oldest_delta <> " + kept);
  }

  /** The events for an outlet that keeps its own position, as Kafka does. */
  private List<String> sentToOneThatHas(long reached, long until) throws SQLException {
    List<String> sent = new CopyOnWriteArrayList<>();
    Outlet outlet =
        new Outlet() {
          @Override
          public long open(Registration consumer) {
            return reached;
          }

          @Override
          public boolean isKeyed() {
            return false;
          }

          @Override
          public void send(List<Event> events) {
            events.forEach(it -> sent.add(new String(it.json(), UTF_8)));
          }

          @Override
          public void commit(long delta) {}

          @Override
          public void close() {}
        };
    Follow follow = new Follow(List.of("t"), "ahead", null, until, null, 1);
    new TableFollower(follow, outlet, cluster.connection(), _ -> {}).run();
    first.run("DROP CONSUMER ahead");
    return sent;
  }
}
