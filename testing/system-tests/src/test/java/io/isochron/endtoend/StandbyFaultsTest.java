package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.backup.BackupLocation;
import io.isochron.backup.Restore;
import io.isochron.cli.cluster.LocalCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Records what clients of both sites are told while nodes die and the link is cut, and checks that.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StandbyFaultsTest extends OnTwoSites {
  private static final String TOTALS = "count(*), sum(id * 31 + writer), max(writer) FROM ledger";

  /** Each write whose commit was acknowledged, by its label. */
  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

  /** What any client of either site has read, as the delta and then the totals. */
  private final Set<String> read = ConcurrentHashMap.newKeySet();

  private final AtomicInteger writes = new AtomicInteger();
  private volatile boolean isOver;

  private interface Round {
    void run(Client client) throws SQLException;
  }

  @Test
  @Order(1)
  void aPromotionWithoutThePrimaryUsesNoNumberTwice() throws Exception {
    first.run(
        "CREATE TABLE t (id BIGSERIAL PRIMARY KEY, site TEXT)",
        "INSERT INTO t (site) VALUES ('both')");
    follow(cluster, standby).succeeded();
    assertThat(isochron(standby, "cluster", "promote").failed())
        .contains("Nothing is lost", "--yes");
    link.cut();
    long lost = first.commit("INSERT INTO t (site) SELECT 'old' FROM generate_series(1, 5000)");
    assertThat(promote(standby).failed())
        .contains("cannot be reached", "not the plan that was shown");
    try (Client taker = connect(standby)) {
      assertThat(promote(standby).succeeded()).contains("every delta up to 2");
      link.heal();
      long next = taker.commit("INSERT INTO t (site) VALUES ('new')");
      assertThat(next)
          .isGreaterThan(first.commit("INSERT INTO t (site) VALUES ('old')") + (1L << 40));
      assertThat(taker.number("SELECT max(id) FROM t"))
          .isGreaterThan(first.number("SELECT max(id) FROM t"));
      taker.refusal("72000", "SELECT * FROM t FOR SYSTEM_TIME AS OF DELTA " + lost);

      String told = follow(standby, cluster).succeeded();
      String kept = told.replaceFirst("(?s).*kept in the backup (\\S+).*", "$1");
      assertThat(Restore.verify(BackupLocation.of(kept, Map.of())).state().lastDelta())
          .isEqualTo(lost + 1);
      try (Client former = connect(cluster)) {
        assertThat(former.rows("SELECT site FROM t ORDER BY id")).containsExactly("both", "new");
        assertThat(promote(cluster).succeeded()).endsWith("promoted at delta " + next);
        assertThat(former.commit("INSERT INTO t (site) VALUES ('back')")).isEqualTo(next + 1);
      }
      // Its client took it for the primary, and would now read an old delta as the latest.
      assertThatThrownBy(() -> taker.rows("SELECT * FROM t WHERE id = 1"))
          .isInstanceOf(SQLException.class);
    }
    try (Client fenced = connect(standby)) {
      fenced.refusal("25006", "INSERT INTO t (site) VALUES ('fenced')");
    }
    assertThat(follow(cluster, standby).succeeded()).doesNotContain("starting from");
  }

  @Test
  @Order(2)
  void clientsOfBothSitesSeeOneHistoryThroughFaultsAndAPromotion() throws Exception {
    first.run("CREATE TABLE ledger (id BIGINT PRIMARY KEY, writer INTEGER, filler TEXT)");
    List<CompletableFuture<Void>> clients =
        List.of(
            repeat(cluster, this::write),
            repeat(standby, this::write),
            repeat(cluster, reader()),
            repeat(standby, reader()));
    try {
      link.cut();
      awaitWrites();
      link.heal();
      restart(standby, "gateway-1");
      restart(cluster, "row-1");
      restart(standby, "memory-1", "catalog-1");
      restart(cluster, "catalog-1", "catalog-2");
      try (Client copy = connect(standby);
          Client primary = connect(cluster)) {
        awaitLevel(primary, copy);
      }
      assertThat(promote(standby).succeeded()).contains("Nothing is lost");
      awaitWrites();
      assertThat(follow(standby, cluster).succeeded()).doesNotContain("starting from");
      awaitWrites();
    } finally {
      isOver = true;
    }
    clients.forEach(CompletableFuture::join);

    try (Client taker = connect(standby);
        Client former = connect(cluster)) {
      awaitLevel(taker, former);
      String deltas = "SELECT * FROM sys.deltas ORDER BY delta";
      assertThat(former.rows(deltas)).isEqualTo(taker.rows(deltas));
      assertThat(taker.rows("SELECT label FROM sys.deltas")).containsAll(acknowledged);
      String versions =
          "SELECT sys_from, sys_to, %s FOR SYSTEM_TIME ALL GROUP BY 1, 2 ORDER BY 1, 2"
              .formatted(TOTALS);
      assertThat(former.rowsOfEach(List.of("row", "column"), versions))
          .isEqualTo(taker.rowsOfEach(STANDBY_ENGINES, versions));
      assertThat(read).isNotEmpty();
      for (String answer : read) {
        String delta = answer.substring(0, answer.indexOf(','));
        assertThat(
                taker.rows(
                    "SELECT %s, %s FOR SYSTEM_TIME AS OF DELTA %1$s".formatted(delta, TOTALS)))
            .containsExactly(answer);
      }
    }
  }

  private static Run promote(LocalCluster site) throws Exception {
    return isochron(site, "cluster", "promote", "--yes");
  }

  private void restart(LocalCluster site, String... nodes) throws InterruptedException {
    Stream.of(nodes).forEach(site::kill);
    site.up();
    awaitWrites();
  }

  private void awaitWrites() throws InterruptedException {
    for (int wanted = acknowledged.size() + 10; acknowledged.size() < wanted; ) {
      Thread.sleep(20);
    }
  }

  /** Writes of each size that travels in a way of its own. */
  private void write(Client client) throws SQLException {
    int write = writes.incrementAndGet();
    int rows = write % 11 == 0 ? 12_000 : write % 3 == 0 ? 1500 : 3;
    client.run(
        "BEGIN",
        "SET LOCAL label = 'w%d'".formatted(write),
        "UPSERT INTO ledger SELECT g + %1$d, %1$d, md5(g || '%1$d') FROM generate_series(1, %2$d) g"
            .formatted(write, rows),
        "DELETE FROM ledger WHERE id = " + write,
        "COMMIT");
    acknowledged.add("w" + write);
  }

  private Round reader() {
    AtomicLong latest = new AtomicLong();
    return client -> {
      String answer = client.rows("SELECT read_delta(), " + TOTALS).getFirst();
      long delta = Long.parseLong(answer.substring(0, answer.indexOf(',')));
      assertThat(delta).isGreaterThanOrEqualTo(latest.getAndSet(delta));
      read.add(answer);
    };
  }

  /** A client that connects anew after any error, as long as that is one which a fault explains. */
  private CompletableFuture<Void> repeat(LocalCluster site, Round round) {
    return CompletableFuture.runAsync(
        () -> {
          while (!isOver) {
            try (Client client = connect(site)) {
              while (!isOver) {
                LockSupport.parkNanos(100_000_000);
                round.run(client);
              }
            } catch (SQLException e) {
              assertThat(e.getSQLState())
                  .as(e.getMessage())
                  .matches("08...|57P0.|4000[13]|55000|55P03|25006|42P01");
            }
          }
        },
        Thread::startVirtualThread);
  }
}
