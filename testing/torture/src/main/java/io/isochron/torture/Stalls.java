package io.isochron.torture;

import static io.isochron.torture.faults.Rig.CATALOG;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What the loss of one node costs the clients of a gateway that survives it. Each role in turn has
 * a node killed, and then paused, under point reads and a running load.
 */
final class Stalls {
  private static final String LEADER = "leader";
  private static final String DOOMED_GATEWAY = "gateway-2";
  private static final double READ_LIMIT = 2;
  private static final double WRITE_LIMIT = 3;
  private static final double RELEASE_LIMIT = 10;
  private static final Duration OUTAGE = Duration.ofSeconds(8);
  private static final Duration SETTLE = Duration.ofSeconds(3);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);
  private static final String OVER = "OVER THE LIMIT";
  private static final String ROW = "%-26s %12s %13s %14s %14s  %s";

  private final Run run;
  private final Rig rig;
  private final ConnectionSettings survivor;
  private final List<String> report = new ArrayList<>();

  Stalls(Run run) throws IOException {
    this.run = run;
    rig = run.start(run.options.nodes, false);
    survivor = Freight.firstGateway(rig.settings());
  }

  void measure() throws SQLException {
    try (Freight freight = new Freight(run, survivor, run.options.rows() / 25);
        Connection writer = survivor.connect(0)) {
      Sql.run(writer, "CREATE TABLE free_table (k BIGINT PRIMARY KEY)");
      Sql.run(writer, "CREATE TABLE held_table (k BIGINT PRIMARY KEY)");
      freight.load();
      freight.awaitApplied();
      try (Readers readers = freight.readers("auto")) {
        try (var _ = freight.keepLoading()) {
          Patience.sleep(OUTAGE);
          for (String role :
              Stream.concat(
                      Stream.of(LEADER, CATALOG, Rig.GATEWAY), ShipmentsTable.ENGINES.stream())
                  .toList()) {
            strike(role, "kill", rig::kill, readers, writer);
            strike(role, "pause", rig::pause, readers, writer);
          }
        } finally {
          print();
        }
        Broken.unless(readers.firstFailure() == null, "a read failed: " + readers.firstFailure());
      }
      freight.verify();
      Broken.unless(
          report.stream().noneMatch(row -> row.endsWith(OVER)), "a stall was over its limit");
    }
  }

  private String victim(String role) {
    return switch (role) {
      case LEADER -> rig.leader();
      case CATALOG -> Rig.except(rig.nodes(CATALOG), List.of(rig.leader())).getFirst();
      case Rig.GATEWAY -> DOOMED_GATEWAY;
      default -> role + "-1";
    };
  }

  private void strike(
      String role, String verb, Consumer<String> fault, Readers readers, Connection writer)
      throws SQLException {
    String node = victim(role);
    boolean holdsTable = role.equals(Rig.GATEWAY);
    Connection holder = rig.settings().connect(1);
    if (holdsTable) {
      Sql.run(holder, "BEGIN; UPSERT INTO held_table VALUES (1)");
    }
    Latencies reads = readers.beginWindow();
    long began = System.nanoTime();
    CompletableFuture<Void> struck =
        CompletableFuture.runAsync(() -> fault.accept(node), Thread::startVirtualThread);
    double writeStall = 0;
    double release = holdsTable ? Double.NaN : 0;
    while (secondsSince(began) < OUTAGE.toSeconds() || Double.isNaN(release)) {
      long sent = System.nanoTime();
      rig.patience().until("a free table takes a write", () -> upsert(writer, "free_table"));
      writeStall = Math.max(writeStall, secondsSince(sent));
      if (Double.isNaN(release) && upsert(writer, "held_table")) {
        release = secondsSince(began);
      }
      Broken.unless(
          secondsSince(began) < rig.patience().limit().toSeconds(),
          "a dead gateway keeps its table");
      Patience.sleep(WRITE_INTERVAL);
    }
    struck.join();
    readers.endWindow();
    holder.abort(Runnable::run);
    double readStall = reads.millisAt(100) / 1000;
    boolean over = readStall > READ_LIMIT || writeStall > WRITE_LIMIT || release > RELEASE_LIMIT;
    report.add(
        ROW.formatted(
            verb + " " + node + (role.equals(LEADER) ? " (leader)" : ""),
            reads.failures(),
            seconds(readStall),
            seconds(writeStall),
            holdsTable ? seconds(release) : "",
            over ? OVER : ""));
    run.note(report.getLast());
    rig.mend();
    rig.patience()
        .until(
            "every node is up",
            () -> rig.ask("SELECT name FROM sys.nodes WHERE state <> 'up'").isEmpty());
    Patience.sleep(SETTLE);
  }

  /** False if another write holds the table. */
  private static boolean upsert(Connection connection, String table) throws SQLException {
    try {
      Sql.run(connection, "UPSERT INTO " + table + " VALUES (2)");
      return true;
    } catch (SQLException e) {
      if ("55P03".equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  private void print() {
    System.out.println();
    System.out.println(
        ROW.formatted(
            "fault", "failed reads", "longest read", "longest write", "table free in", ""));
    report.forEach(System.out::println);
    System.out.println(
        ROW.formatted(
            "limit", 0, seconds(READ_LIMIT), seconds(WRITE_LIMIT), seconds(RELEASE_LIMIT), ""));
  }

  private static double secondsSince(long start) {
    return (System.nanoTime() - start) / 1e9;
  }

  private static String seconds(double seconds) {
    return "%.2f s".formatted(seconds);
  }
}
