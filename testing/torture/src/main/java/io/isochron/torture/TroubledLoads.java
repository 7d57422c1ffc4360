package io.isochron.torture;

import io.isochron.cli.kestrel.Readers;
import io.isochron.client.Sql;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.faults.Flow;
import io.isochron.torture.faults.Frame;
import io.isochron.torture.faults.Rig;
import io.isochron.torture.faults.Switchboard;
import io.isochron.torture.faults.Switchboard.Effect;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;

/**
 * Loads whose gateway is lost with the catalog's leader and an engine node, or gets no rows
 * through. Each must be saved by the write that it began with, while the fault lasts.
 */
final class TroubledLoads {
  private static final Map<String, Integer> MINIMUMS =
      Map.of("writes committed", 20, "reads of the latest delta", 100);

  private final Run run;
  private final Rig rig;
  private final Switchboard network;
  private final Freight freight;

  private TroubledLoads(Run run, Rig rig, Freight freight) {
    this.run = run;
    this.rig = rig;
    this.freight = freight;
    network = rig.switchboard();
  }

  static void play(Run run) throws IOException, SQLException {
    Rig rig = run.start(Map.of(), true);
    try (Freight freight = new Freight(run, rig.settings(), run.options.rows() / 2)) {
      freight.load();
      freight.awaitApplied();
      TroubledLoads loads = new TroubledLoads(run, rig, freight);
      run.check(
          rig.settings(),
          rig.patience(),
          MINIMUMS,
          (trial, auditor) -> {
            // Other writes would meet the rules that are meant for the load's frames.
            try (var _ = Traffic.readers(trial, run.random)) {
              loads.ownerFreezes(submits("Open"), true);
              auditor.awaitHealed();
              loads.ownerFreezes(submits("Extend"), false);
              auditor.awaitHealed();
              loads.ownerFreezes(TroubledLoads::isChunks, false);
              auditor.awaitHealed();
              loads.ownerFreezes(TroubledLoads::isCommit, false);
              auditor.awaitHealed();
              loads.ownerFreezes(TroubledLoads::isCommit, true);
              auditor.awaitHealed();
            }
            try (var _ = Traffic.all(trial, run.random);
                Readers readers = freight.readers("auto")) {
              long enough = trial.newest() + 100;
              for (String gateway : rig.nodes(Rig.GATEWAY)) {
                loads.rowsStandStill(gateway);
              }
              rig.patience().until("writes commit", () -> trial.newest() >= enough);
              Broken.unless(
                  readers.firstFailure() == null, "a read failed: " + readers.firstFailure());
            }
          });
      freight.verify();
    }
  }

  static boolean isChunks(Flow flow, Frame frame) {
    return !flow.replies() && flow.from().startsWith(Rig.GATEWAY) && frame.names("stage");
  }

  static boolean isCommit(Flow flow, Frame frame) {
    return submits("Commit").test(flow, frame);
  }

  private static BiPredicate<Flow, Frame> submits(String command) {
    return (flow, frame) ->
        flow.from().startsWith(Rig.GATEWAY)
            && frame.names("catalog.submit")
            && frame.names(command);
  }

  /** {@code takesEffect} lets the frame open or end the write first, unknown to its gateway. */
  private void ownerFreezes(BiPredicate<Flow, Frame> step, boolean takesEffect) {
    String leader = rig.leader();
    String engine = rig.engineNodes().get(run.random.nextInt(rig.engineNodes().size()));
    CompletableFuture<String> sender = new CompletableFuture<>();
    Switchboard.Rule held =
        network.impose(
            Effect.DETAIN,
            (flow, frame) -> {
              boolean isStep = step.test(flow, frame);
              if (isStep) {
                sender.complete(flow.from());
              }
              return isStep;
            });
    Running load = new Running();
    rig.patience().until("the load reaches its step", () -> held.hasFired() || load.hasEnded());
    List<String> owners = rig.ask("SELECT gateway" + Running.OPEN);
    Broken.unless(
        !load.hasEnded() && owners.size() <= 1, "a load that was held up has the writes " + owners);
    String owner = owners.isEmpty() ? sender.join() : owners.getFirst();
    if (takesEffect) {
      int other = 1 - rig.nodes(Rig.GATEWAY).indexOf(owner);
      network.cut(flow -> flow.to().equals(owner));
      held.lift();
      rig.patience()
          .until(
              "it takes effect",
              () -> !rig.ask(other, "SELECT gateway" + Running.OPEN).equals(owners));
    }
    rig.pauseTogether(List.of(owner, leader, engine));
    // A frame of the frozen gateway's arrives only once the load is over.
    network.impose(
        Effect.DETAIN, (flow, frame) -> flow.from().equals(owner) && step.test(flow, frame));
    held.lift();
    load.await();
    rig.mend();
  }

  /** As behind a slow link: a gateway answers, but its rows do not arrive, nor do a holder's. */
  private void rowsStandStill(String gateway) {
    String holder = rig.engineNodes().get(run.random.nextInt(rig.engineNodes().size()));
    rig.note("no rows leave %s or reach %s".formatted(gateway, holder));
    network.impose(
        Effect.DETAIN,
        (flow, frame) ->
            (flow.from().equals(gateway) || flow.to().equals(holder)) && isChunks(flow, frame));
    rig.patience().until("a part is repeated", () -> !new Running().await().isEmpty());
    rig.mend();
  }

  /** A load on a thread of its own. */
  private final class Running {
    static final String OPEN = " FROM sys.writes WHERE label LIKE 'load-%'";

    private final long began = System.nanoTime();
    private final List<String> notes = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> done =
        CompletableFuture.runAsync(this::load, Thread::startVirtualThread);

    private void load() {
      try {
        freight.load(notes::add);
      } catch (SQLException e) {
        throw new Broken("a load failed: " + Sql.describe(e), e);
      }
    }

    boolean hasEnded() {
      return done.isDone();
    }

    /** Returns what the load had to say. */
    List<String> await() {
      rig.patience().until("a load ends", this::hasEnded);
      done.join();
      run.note("loaded in %.1f s %s".formatted((System.nanoTime() - began) / 1e9, notes));
      Broken.unless(
          notes.stream().allMatch(it -> it.startsWith("going on")),
          "a load started over: " + notes);
      return notes;
    }
  }
}
