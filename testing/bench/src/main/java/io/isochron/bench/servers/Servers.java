package io.isochron.bench.servers;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Cores;
import io.isochron.core.run.Futures;
import io.isochron.node.Sizing;
import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.tools.ClickHouseServer;
import io.isochron.testkit.tools.RealServer;
import io.isochron.testkit.tools.TarantoolServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The real servers of one run, each with a node of its own in the cluster. */
public final class Servers implements AutoCloseable {
  /** About what a change leaves dirty in PostgreSQL's tables and indexes. */
  private static final long PAGE_BYTES_A_CHANGE = 1500;

  private static final long WAL_BYTES_A_CHANGE = 1000;

  private static final int CONNECTIONS = Runtime.getRuntime().availableProcessors();

  private final LocalCluster cluster;
  private final long deltaRows;
  private final List<RealServer> started = new ArrayList<>();

  public Servers(LocalCluster cluster, long deltaRows) {
    this.cluster = cluster;
    this.deltaRows = deltaRows;
  }

  /** Starts a server, on the last free port of the cluster's hundred, and adds its node. */
  public void add(String engine, long nodeMemoryMb) throws IOException {
    int first = gateway().sqlPort().listen().port();
    int port = first + 99 - started.size();
    RealServer server =
        Futures.join(
            CompletableFuture.supplyAsync(() -> start(engine, port), Thread.ofPlatform()::start));
    started.add(server);
    String options = server instanceof PostgresServer ? "?connections=" + CONNECTIONS : "";
    cluster.add(engine, server.url() + options, node -> node.withMemoryMb(nodeMemoryMb));
  }

  /**
   * A server inherits the calling thread's place. So it stays off the cores that are spared for
   * lookups, and one with many threads ranks as the built-in engines' applies do.
   */
  private RealServer start(String engine, int port) {
    Cores cores = Cores.sparing(Sizing.of(cluster.config(), gateway()).sparedCores(), false);
    cores.place(engine.equals("tarantool") ? Cores.Duty.ORDINARY : Cores.Duty.WRITE);
    try {
      return switch (engine) {
        case "postgres" -> new PostgresServer(port, postgresSettings());
        case "clickhouse" -> new ClickHouseServer(port, ClickHouseServer.Build.DEBIAN);
        case "tarantool" -> new TarantoolServer(port);
        default ->
            throw SqlState.INVALID_PARAMETER.error(
                "without --dir, --add-engine takes postgres, clickhouse and tarantool");
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeConfig gateway() {
    return cluster.config().withRole("gateway").getFirst();
  }

  private List<String> postgresSettings() {
    long walMb = Math.max(1024, (deltaRows * WAL_BYTES_A_CHANGE) >> 20);
    return List.of(
        "shared_buffers=" + Math.max(128, (deltaRows * PAGE_BYTES_A_CHANGE) >> 20) + "MB",
        "max_connections=" + (2 * CONNECTIONS + 10),
        "wal_level=minimal",
        "max_wal_senders=0",
        "wal_buffers=512MB",
        "wal_compression=lz4",
        "min_wal_size=" + walMb + "MB",
        "max_wal_size=" + walMb + "MB",
        "checkpoint_timeout=30min",
        "autovacuum_vacuum_cost_limit=2000");
  }

  /** Prints how long the servers take for a delta's rows with nothing else to do. */
  public void timeBare(long delta, int tries) {
    only(ClickHouseServer.class).forEach(server -> new BareClickHouse(server).time(delta, tries));
    if (!only(TarantoolServer.class).isEmpty()) {
      new BareTarantool(only(TarantoolServer.class)).time(delta, tries);
    }
  }

  private <T> List<T> only(Class<T> kind) {
    return started.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  @Override
  public void close() {
    started.forEach(RealServer::close);
  }
}
