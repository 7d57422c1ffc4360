package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits of one row that share an entry are deltas like any others. */
class GroupedCommitsTest extends GatewayTest {
  private static final int CLIENTS = 16;

  /** By the delta that it was told of, the number of each client. */
  private final Map<Long, Integer> clients = new ConcurrentSkipListMap<>();

  @BeforeEach
  void upsertTogether() throws Exception {
    one.run("CREATE INDEX ON # (n)");
    for (int user = 0; user < 2; user++) {
      one.run("CREATE USER #_%d PASSWORD 'secret'; GRANT WRITE ON # TO #_%1$d".formatted(user));
    }
    var received = SmallCluster.GATEWAYS.getFirst().traffic().rowsReceived();
    long all = received.sum() + CLIENTS;
    CountDownLatch goOn = new CountDownLatch(1);
    SmallCluster.CATALOGS
        .getFirst()
        .intercept(
            command -> {
              assertThatNoException().isThrownBy(goOn::await);
              return command;
            });
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int nth = 0; nth < CLIENTS; nth++) {
        int client = nth;
        Sql own =
            open(
                0,
                "user=%s_%d&password=secret&ApplicationName=app%d".formatted(table, nth % 2, nth));
        own.run("SET fingerprint = 'print%d'".formatted(nth));
        String upsert = "UPSERT INTO # VALUES (1, 'x', %d)".formatted(100 + nth);
        var _ = threads.submit(() -> clients.put(own.commit(upsert), client));
      }
      while (received.sum() < all) {
        Thread.sleep(10);
      }
      goOn.countDown();
    }
    assertThat(clients).hasSize(CLIENTS);
    assertThat(
            two.run(
                "SELECT count(*) > count(DISTINCT write_id) FROM sys.deltas WHERE delta > "
                    + loaded))
        .isEqualTo("t");
  }

  @Test
  void eachKeepsItsOwnAuthor() throws SQLException {
    for (var each : clients.entrySet()) {
      assertThat(
              two.run(
                  "SELECT user_name, application_name, fingerprint, row_count FROM sys.deltas WHERE delta = %d"
                      .formatted(each.getKey())))
          .isEqualTo(
              "%s_%d,app%d,print%3$d,1".formatted(table, each.getValue() % 2, each.getValue()));
    }
  }

  @Test
  void eachIsReadByItsNumberByItsTimeAndAsAChange() throws SQLException {
    for (String engine : List.of("row", "column")) {
      two.run("SET engine = '%s'".formatted(engine));
      for (var each : clients.entrySet()) {
        long delta = each.getKey();
        int n = 100 + each.getValue();
        String time = two.run("SELECT committed_at FROM sys.deltas WHERE delta = " + delta);
        for (String rows :
            List.of(
                "# FOR SYSTEM_TIME AS OF DELTA %d WHERE id = 1".formatted(delta),
                "# FOR SYSTEM_TIME AS OF DELTA %d WHERE n = %d".formatted(delta, n),
                "# FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s' WHERE name = 'x'".formatted(time),
                "changes('#', %d, %d)".formatted(delta - 1, delta))) {
          assertThat(two.run("SELECT n FROM " + rows)).as(rows).isEqualTo(Integer.toString(n));
        }
      }
    }
  }
}
