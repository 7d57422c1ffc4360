package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.reshaping.Link;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What other sessions and other users can do to a sealed tag. */
class SealedTagsTest {
  private Scheduler clock;
  private Link first;
  private Link second;

  private void play(SimWorld world, Runnable test) {
    SimCluster cluster = new SimCluster(world, Plant.NONE);
    world.run(
        Duration.ofHours(1),
        scheduler -> {
          clock = scheduler;
          cluster.nodes.forEach(cluster::start);
          clock.sleep(Duration.ofSeconds(1));
          cluster.log.elect();
          Sessions sessions = new Sessions(cluster, clock, new Ledger());
          first = new SimLink(sessions, clock);
          second = new SimLink(sessions, clock);
          List.of(first, second).forEach(it -> it.run("SET max_wait = '1min'"));
          test.run();
        });
  }

  private String seal(String tag, String table) {
    first.run("CREATE TAG %s FOR TABLE %s SEALED".formatted(tag, table));
    return "VERIFY TAG %s DIGEST '%s'"
        .formatted(
            tag,
            first.run("SELECT digest FROM sys.tags WHERE name = '%s'".formatted(tag)).getFirst());
  }

  @Test
  void saltsAreOnlyForThoseWhoMayReadTheRows() {
    play(
        new SimWorld(1),
        () -> {
          first.run("CREATE SCHEMA hr; CREATE TABLE hr.pay (k INT PRIMARY KEY, v INT)");
          first.run("CREATE ROLE clerk; GRANT SELECT ON hr.pay TO clerk");
          seal("december", "hr.pay");
          second.run("SET ROLE clerk");
          assertThatThrownBy(() -> second.run("SELECT * FROM hr.pay"))
              .hasMessageContaining("42501");
          assertThat(second.run("SELECT salts FROM sys.receipts")).isEmpty();
          first.run("GRANT USAGE ON SCHEMA hr TO clerk");
          assertThat(second.run("SELECT salts FROM sys.receipts")).hasSize(1);
          first.run("DROP SCHEMA hr CASCADE");
          assertThat(second.run("SELECT salts FROM sys.receipts")).hasSize(1);
        });
  }

  @Test
  void neitherAViewNorATableTakesASealedName() {
    play(
        new SimWorld(1),
        () -> {
          first.run("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1)");
          String verify = seal("december", "t");
          second.run("SET delta = 'december'");
          for (String trick :
              List.of(
                  "ALTER TABLE t RENAME TO old; CREATE VIEW t AS SELECT 1 AS k, 9 AS v",
                  "DROP VIEW t; CREATE TABLE t (k INT, v INT); INSERT INTO t VALUES (1, 9)",
                  "CREATE SCHEMA isochron; CREATE VIEW isochron.t AS SELECT 1 AS k, 9 AS v")) {
            first.run(trick);
            assertThat(second.run("SELECT v FROM t")).as(trick).containsExactly("1");
            assertThat(first.run(verify)).as(trick).hasSize(1);
          }
        });
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("sealedTags.seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aChangeThatOvertakesASealingOrAVerificationSpoilsNeither(long seed) {
    SimWorld world = new SimWorld(seed);
    List<String> changes =
        List.of(
            "ALTER TABLE %s TRUNCATE HISTORY BEFORE DELTA %d",
            "ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d",
            "ALTER TABLE %s SET (shards = 4)",
            "ALTER TABLE %s ADD COLUMN w INT DEFAULT 5",
            "ALTER TABLE %s RENAME TO %1$s_renamed",
            "DROP TABLE %s",
            "TRUNCATE %s");
    play(
        world,
        () -> {
          Map<String, String> sealed = new LinkedHashMap<>();
          for (int round = 0; round < 2 * changes.size(); round++) {
            String table = "t" + round;
            first.run(
                "CREATE TABLE %s (k INT PRIMARY KEY, v INT) WITH (shards = 2)".formatted(table));
            for (int v = 0; v < 4; v++) {
              first.run(
                  "UPSERT INTO %s SELECT g, %d FROM generate_series(1, 9) g".formatted(table, v));
            }
            long last = Long.parseLong(first.run("SELECT read_delta()").getFirst());
            String change = changes.get(round / 2).formatted(table, last - 1);
            String accepted =
                change.contains("TRUNCATE HISTORY") ? " FROM DELTA " + (last - 1) : "";
            if (round % 2 == 0) {
              sealed.put(table, seal(table, table) + accepted);
            }
            Duration wait = Duration.ofNanos(world.random().nextLong(20_000_000));
            CompletableFuture<Done> changing =
                clock.spawn(
                    Futures.asSupplier(
                        () -> {
                          clock.sleep(wait);
                          second.run(change);
                        }));
            try {
              clock.sleep(Duration.ofNanos(world.random().nextLong(20_000_000)));
              first.run(sealed.computeIfAbsent(table, _ -> seal(table, table) + accepted));
            } catch (Link.Refused e) {
              assertThat(e.state).as(e.getMessage()).isIn("72000", "42P01");
            }
            Futures.join(changing);
          }
          clock.sleep(Duration.ofSeconds(15));
          sealed.values().forEach(verify -> assertThat(first.run(verify)).hasSize(1));
        });
  }
}
