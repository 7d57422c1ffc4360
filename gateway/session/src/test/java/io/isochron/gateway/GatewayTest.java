package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Integrity;
import io.isochron.catalog.state.Namespace;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test a table of two rows, and a connection to each gateway. */
@Timeout(120)
abstract class GatewayTest {
  private static final AtomicInteger TABLES = new AtomicInteger();

  final String table = "t" + TABLES.incrementAndGet();
  private final List<Sql> opened = new ArrayList<>();

  /** Speaks the simple protocol. */
  Sql one;

  /** Speaks the extended protocol, to the other gateway. */
  Sql two;

  long loaded;

  Sql open(int gateway, String options) throws SQLException {
    opened.add(new Sql(SmallCluster.connect(gateway, options), table));
    return opened.getLast();
  }

  /** A connection whose next change is a numbered part of a write. */
  Sql part(String write, int number) throws SQLException {
    Sql sender = open(number % 2, "");
    sender.run("SET write_part = " + number + "; SET write = '" + write + "'");
    return sender;
  }

  /**
   * Has {@link #two} run statements just before the entry of the next definition by {@link #one}.
   */
  void overtakeNextDefinitionBy(String other) {
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          if (command instanceof Command.Define) {
            catalog.behave();
            assertThatNoException().isThrownBy(() -> two.run(other));
          }
          return command;
        });
  }

  /** Waits until a query gives no row. */
  void awaitNone(String query) throws SQLException, InterruptedException {
    while (!two.run(query).isEmpty()) {
      Thread.sleep(20);
    }
  }

  @BeforeEach
  void createTable() throws SQLException {
    one = open(0, "preferQueryMode=simple");
    two = open(1, "");
    one.run("CREATE TABLE # (id BIGINT PRIMARY KEY, name TEXT, n INTEGER NOT NULL DEFAULT 7)");
    one.run("UPSERT INTO # VALUES (1, 'a', 10), (2, 'b', 20)");
    loaded = Long.parseLong(one.run("SELECT last_commit_delta()"));
  }

  @AfterEach
  @Timeout(120)
  void closeConnections() throws SQLException, InterruptedException {
    SmallCluster.CATALOGS.forEach(LaggingCatalog::behave);
    for (Sql sql : opened) {
      sql.connection().close();
    }
    // Temporary tables are dropped in the background, by deltas that would surprise the next test.
    while (SmallCluster.CATALOGS.stream()
        .flatMap(it -> it.state().tables().values().stream())
        .anyMatch(it -> Namespace.isTemporary(it.name()))) {
      Thread.sleep(20);
    }
    List<Throwable> halts = List.copyOf(SmallCluster.HALTS);
    SmallCluster.HALTS.clear();
    assertThat(halts).isEmpty();
    assertThat(Integrity.flaws(SmallCluster.CATALOGS.getFirst().state())).isEmpty();
  }
}
