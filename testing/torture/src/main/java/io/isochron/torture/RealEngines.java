package io.isochron.torture;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.tools.ClickHouseServer;
import io.isochron.testkit.tools.RealServer;
import io.isochron.testkit.tools.TarantoolServer;
import io.isochron.testkit.tools.ValkeyServer;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tables in the built-in engines and in every kind of real server together, while the servers are
 * killed, paused, emptied and set back behind their nodes.
 */
final class RealEngines {
  private static final List<String> ADDED =
      List.of("postgres", "valkey", "clickhouse", "tarantool");
  private static final int COMMITS_IN_A_PAUSE = 20;

  /** What is done to a server. */
  private enum Blow {
    KILL,
    PAUSE,
    EMPTY,
    SET_BACK,
    /** Its node starts while it is away. */
    KILL_WITH_NODE
  }

  private final Run run;
  private final Rig rig;

  private RealEngines(Run run, Rig rig) {
    this.run = run;
    this.rig = rig;
  }

  static void play(Run run) throws IOException, SQLException {
    Rig rig = run.start(run.options.nodes, false);
    LocalCluster cluster = LocalCluster.open(run.folder.resolve("cluster"));
    int port = cluster.config().withRole(Rig.GATEWAY).getFirst().sqlPort().listen().port();
    try (RealServer postgres = new PostgresServer(port + 97, List.of());
        RealServer valkey = new ValkeyServer(port + 98);
        RealServer clickHouse = new ClickHouseServer(port + 96, ClickHouseServer.Build.DEBIAN);
        RealServer tarantool = new TarantoolServer(port + 95)) {
      List<RealServer> started = List.of(postgres, valkey, clickHouse, tarantool);
      Map<String, Integer> least = new TreeMap<>(Map.of("writes committed", 50));
      Map<String, RealServer> servers = new TreeMap<>();
      for (String role : ADDED) {
        RealServer server = started.get(ADDED.indexOf(role));
        least.put("reads on " + role, 20);
        servers.put(
            cluster.add(role, server.url(), node -> node.withMemoryMb(run.options.memoryMb())),
            server);
      }
      run.check(
          rig.settings(),
          rig.patience(),
          least,
          (trial, auditor) -> new RealEngines(run, rig).play(trial, auditor, servers));
    }
  }

  /** Each round deals every blow to every server, and the first is played however long it takes. */
  private void play(Trial trial, Auditor auditor, Map<String, RealServer> servers) {
    auditor.addEngines(ADDED);
    auditor.awaitHealed();
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    try (var _ = Traffic.all(trial, run.random)) {
      do {
        List<Blow> blows = new ArrayList<>(List.of(Blow.values()));
        Collections.shuffle(blows, run.random);
        for (Blow blow : blows) {
          for (var each : servers.entrySet()) {
            run.note(blow + " the server of " + each.getKey());
            deal(trial, blow, each.getKey(), each.getValue());
          }
          // So that the next blow hits copies that serve, unless it is to hit their repair.
          if (run.random.nextInt(4) > 0) {
            auditor.awaitHealedThoughSlow();
          }
          linger(1000);
        }
      } while (System.nanoTime() - end < 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deal(Trial trial, Blow blow, String node, RealServer server) throws IOException {
    switch (blow) {
      case KILL -> {
        server.kill();
        linger(1000);
        server.start();
      }
      case PAUSE -> {
        server.pause();
        awaitHeldUp(trial, node);
        // In a long run, some pauses outlast the node's patience.
        linger(Math.min(20_000, 200L * run.options.seconds + 1));
        server.resume();
      }
      case EMPTY -> server.empty();
      case SET_BACK -> {
        server.backUp();
        linger(1000);
        server.restoreBackup();
      }
      case KILL_WITH_NODE -> {
        server.kill();
        rig.kill(node);
        rig.start(node);
        rig.awaitSeen(node, false);
        server.start();
      }
    }
  }

  /** Waits until a node lacks a delta that every built-in engine has applied. */
  private void awaitHeldUp(Trial trial, String node) {
    long before = trial.newest();
    rig.patience().until("writes commit", () -> trial.newest() >= before + COMMITS_IN_A_PAUSE);
    String behind =
        "SELECT DISTINCT node FROM sys.shards WHERE coalesce(applied_delta, -1) < "
            + trial.newest();
    List<String> ofServers = ADDED.stream().flatMap(role -> rig.nodes(role).stream()).toList();
    rig.patience()
        .until(
            node + " waits for its paused server",
            () -> {
              List<String> nodes = rig.ask(behind);
              return nodes.contains(node) && ofServers.containsAll(nodes);
            });
  }

  private void linger(long mostMillis) {
    Patience.sleep(Duration.ofMillis(run.random.nextLong(mostMillis)));
  }
}
