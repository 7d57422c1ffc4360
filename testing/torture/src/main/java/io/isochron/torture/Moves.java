package io.isochron.torture;

import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;

import io.isochron.cli.kestrel.Latencies;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.client.Sql;
import io.isochron.core.batch.Shards;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.faults.Rig;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * Grows and shrinks a cluster. First every node but one gateway is replaced, under loads and point
 * reads of which none may fail. Then shards move under the whole workload, while the nodes that
 * give, take and direct them are killed.
 */
final class Moves {
  private final Run run;
  private final Rig rig;

  private Moves(Run run) throws IOException {
    this.run = run;
    rig = run.start(Map.of(), true);
  }

  static void play(Run run) throws IOException, SQLException {
    Moves moves = new Moves(run);
    moves.replaceEverything();
    run.check(
        moves.rig.settings(),
        moves.rig.patience(),
        Map.of("writes committed", 50, "reads of the latest delta", 1000),
        (trial, _) -> {
          try (var _ = Traffic.all(trial, run.random)) {
            moves.interruptMoves();
          }
        });
  }

  private void replaceEverything() throws SQLException {
    try (Freight freight =
        new Freight(run, Freight.firstGateway(rig.settings()), run.options.rows() / 10)) {
      freight.load();
      freight.awaitApplied();
      try (Readers readers = freight.readers("auto");
          var _ = freight.keepLoading()) {
        readers.beginWindow();
        for (String engine : ENGINES) {
          awaitCopies(rig.add(engine), Shards.DEFAULT / 2);
          if (engine.equals("memory")) {
            doubleAndHalve();
          }
          rig.remove(engine + "-1");
          noteReads(readers);
        }
        rig.add(Rig.GATEWAY);
        rig.remove("gateway-2");
        noteReads(readers);
        for (String member : rig.nodes(Rig.CATALOG)) {
          rig.add(Rig.CATALOG);
          rig.remove(member);
          noteReads(readers);
        }
        Broken.unless(readers.firstFailure() == null, "a read failed: " + readers.firstFailure());
      }
      freight.verify();
      freight.table.purge();
    }
  }

  /** Reports the reads since the last step, so that a stall shows which step it was in. */
  private void noteReads(Readers readers) {
    Latencies reads = readers.endWindow();
    readers.beginWindow();
    run.note("the longest of %,d reads took %.0f ms".formatted(reads.reads(), reads.millisAt(100)));
  }

  private void doubleAndHalve() throws SQLException {
    try (Connection connection = rig.settings().connect(0)) {
      String alter = "ALTER TABLE " + ShipmentsTable.NAME;
      Sql.run(connection, alter + " SET (engines = 'row,column,memory*2,analytic')");
      awaitCopies("memory-1", Shards.DEFAULT);
      awaitCopies("memory-2", Shards.DEFAULT);
      Sql.run(connection, alter + " RESET (engines)");
      awaitCopies("memory-1", Shards.DEFAULT / 2);
    }
  }

  private void awaitCopies(String node, int count) {
    rig.patience()
        .until(
            "%s has %d copies, all built".formatted(node, count),
            () -> {
              List<String> applied =
                  rig.ask("SELECT applied_delta FROM sys.shards WHERE node = " + Sql.literal(node));
              return applied.size() == count && !applied.contains(null);
            });
    run.note("%s has %d copies".formatted(node, count));
  }

  private void interruptMoves() {
    for (String engine : ENGINES) {
      String giver = rig.nodes(engine).getFirst();
      String taker = rig.add(engine);
      String copies = "SELECT shard FROM sys.shards WHERE node = " + Sql.literal(taker);
      rig.patience().until(taker + " is given a copy", () -> !rig.ask(copies).isEmpty());
      String victim =
          switch (ENGINES.indexOf(engine)) {
            case 0 -> strike(giver, false);
            case 1 -> strike(taker, false);
            case 2 -> strike(taker, true);
            default -> strike(rig.leader(), false);
          };
      rig.awaitSeen(victim, true);
      rig.start(victim);
      rig.remove(run.random.nextBoolean() ? giver : taker);
    }
  }

  private String strike(String node, boolean wipe) {
    if (wipe) {
      rig.wipe(node);
    } else {
      rig.kill(node);
    }
    return node;
  }
}
