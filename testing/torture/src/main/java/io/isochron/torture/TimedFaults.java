package io.isochron.torture;

import static io.isochron.torture.faults.Rig.CATALOG;
import static io.isochron.torture.faults.Rig.except;

import io.isochron.client.Sql;
import io.isochron.torture.clients.Attempt;
import io.isochron.torture.clients.Attempt.Ending;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Connections;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Reading;
import io.isochron.torture.clients.Step;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Flow;
import io.isochron.torture.faults.Frame;
import io.isochron.torture.faults.Rig;
import io.isochron.torture.faults.Switchboard;
import io.isochron.torture.faults.Switchboard.Effect;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.Event.Outcome;
import io.isochron.torture.history.Query;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.postgresql.copy.CopyIn;

/**
 * Faults at one exact step of a write or a read, timed by the frames that pass the proxies. Readers
 * run throughout, and the whole history is checked as in a random run.
 */
final class TimedFaults {
  private static final String FIRST = "gateway-1";
  private static final String SECOND = "gateway-2";
  private static final Duration MAX_WAIT = Duration.ofSeconds(60);
  private static final Executor THREADS = Thread::startVirtualThread;
  private static final int ROWS = 5000;
  private static final String BOTH = "stage-and-seal";

  /** Enough that some have left the gateway for the engine nodes before the stream ends. */
  private static final int STREAM_ROWS = 400_000;

  private static final int QUEUED_READS = 8;

  /** One of the cases. */
  interface Script {
    void play(TimedFaults faults) throws SQLException;
  }

  private final Run run;
  private final Rig rig;
  private final Switchboard network;
  private final Trial trial;
  private final Auditor auditor;
  private final Connections connections;

  private TimedFaults(Run run, Rig rig, Trial trial, Auditor auditor, Connections connections) {
    this.run = run;
    this.rig = rig;
    this.trial = trial;
    this.auditor = auditor;
    this.connections = connections;
    network = rig.switchboard();
  }

  static void play(Run run, Script script) throws IOException, SQLException {
    Rig rig = run.start(Map.of(), true);
    run.check(
        rig.settings(),
        rig.patience(),
        Map.of("point reads", 20),
        (trial, auditor) -> {
          try (var _ = Traffic.readers(trial, run.random);
              Connections connections = new Connections(trial, MAX_WAIT)) {
            script.play(new TimedFaults(run, rig, trial, auditor, connections));
            rig.mend();
          }
        });
  }

  /** A gateway dies just before its commit entry, and then one dies just after. */
  void gatewayAtCommit() throws SQLException {
    Job before = new Job(0);
    Switchboard.Rule commit = network.impose(Effect.DETAIN, TimedFaults::isCommit);
    CompletableFuture<Event.Write> first = before.start();
    await("the commit is on its way", commit::hasFired);
    rig.kill(FIRST);
    expect(Outcome.UNKNOWN, first.join());
    await("the write is rolled back", () -> !before.isIn("sys.writes"));
    Broken.unless(!before.isIn("sys.deltas"), "a commit that was held back is in sys.deltas");
    run.history.add(new Event.Absent(before.label, run.history.now()));
    expect(Outcome.COMMITTED, before.retry());
    heal();

    Job after = new Job(0);
    commit = network.impose(Effect.DETAIN, TimedFaults::isCommit);
    CompletableFuture<Event.Write> second = after.start();
    await("the commit is on its way", commit::hasFired);
    network.cut(flow -> flow.to().equals(FIRST));
    commit.lift();
    await("the commit is in the catalog", () -> after.isIn("sys.deltas"));
    rig.kill(FIRST);
    expect(Outcome.UNKNOWN, second.join());
    expect(Outcome.DUPLICATE, after.retry());
    heal();

    loneStatementInDoubt();
  }

  /** The entry with a small write's rows arrives after its client has found the label absent. */
  private void loneStatementInDoubt() throws SQLException {
    Job job = new Job(0);
    Step row = Step.random(trial, run.random, Step.Way.UPSERT, trial.tables().getLast(), 1);
    Switchboard.Rule commit =
        network.impose(
            Effect.DETAIN,
            (flow, frame) ->
                flow.from().equals(FIRST)
                    && (frame.names("CommitRows") || frame.names("WriteRows")));
    try (Connections hasty = new Connections(trial, Duration.ofSeconds(3))) {
      await(
          "a statement on its own is in doubt",
          () ->
              new Attempt(trial, hasty.to(0), job.label).runAlone(row).outcome() == Outcome.UNKNOWN
                  && commit.hasFired());
    }
    await("it is not in sys.writes", () -> !job.isIn("sys.writes"));
    Broken.unless(!job.isIn("sys.deltas"), "a commit that was held back is in sys.deltas");
    run.history.add(new Event.Absent(job.label, run.history.now()));
    commit.lift();
    Patience.sleep(Duration.ofSeconds(1));
  }

  /** A gateway dies in the middle of a stream that has joined another gateway's write. */
  void joinedStream() throws SQLException {
    Job job = new Job(0);
    Step stream =
        Step.random(trial, run.random, Step.Way.COPY, trial.tables().getFirst(), STREAM_ROWS);
    Attempt.Body body =
        attempt -> {
          job.send(attempt);
          List<String> engines = rig.engineNodes();
          Switchboard.Rule staging =
              network.impose(
                  Effect.WATCH,
                  (flow, frame) ->
                      flow.from().equals(SECOND)
                          && engines.contains(flow.to())
                          && frame.names("stage"));
          CopyIn copy = attempt.join(connections.to(1), stream);
          await(
              "some of the stream is staged",
              () -> {
                Attempt.write(copy, stream.changes());
                return staging.hasFired();
              });
          rig.kill(SECOND);
        };
    Event.Write write = new Attempt(trial, connections.to(0), job.label).run(body, Ending.COMMIT);
    Broken.unless(!rig.running().contains(SECOND), "the write failed before its stream was cut");
    expect(Outcome.NOT_SAVED, write);
    connections.close();
    expect(Outcome.COMMITTED, job.retry());
  }

  /**
   * With only two engine nodes up, one is wiped after it has sealed and before the commit entry.
   */
  void sealerWiped() throws SQLException {
    String sealer = "row-1";
    for (String other : List.of("column-1", "analytic-1")) {
      rig.kill(other);
      rig.awaitSeen(other, true);
    }
    Job job = new Job(0);
    Switchboard.Rule commit =
        network.impose(
            Effect.DETAIN, (flow, frame) -> isCommit(flow, frame) && frame.names(sealer));
    CompletableFuture<Event.Write> write = job.start();
    await("a commit names " + sealer + " as a sealer", commit::hasFired);
    rig.wipe(sealer);
    // It may be asked to seal again, but can get the rows from no one.
    network.cut(Flow.between(List.of(sealer), rig.engineNodes()));
    network.impose(
        Effect.DETAIN,
        (flow, frame) -> flow.to().equals(sealer) && (frame.names("stage") || frame.names(BOTH)));
    Switchboard.Rule back =
        network.impose(
            Effect.WATCH,
            (flow, frame) -> flow.from().equals(sealer) && frame.names("catalog.submit"));
    rig.start(sealer);
    await(sealer + " has told the catalog of its new boot", back::hasFired);
    Patience.sleep(Duration.ofSeconds(2));
    Broken.unless(
        job.isIn("sys.writes"), "the write ended before its commit could meet the new boot");
    Switchboard.Rule again =
        network.impose(
            Effect.WATCH,
            (flow, frame) ->
                flow.from().equals(FIRST) && (frame.names("seal") || frame.names(BOTH)));
    commit.lift();
    await("the commit is answered", () -> write.isDone() || again.hasFired());
    Patience.sleep(Duration.ofSeconds(3));
    Broken.unless(!job.isIn("sys.deltas"), "a write committed while only one disk had its rows");
    rig.mend();
    run.note(write.join().brief());
    job.retry();
  }

  /** A paused leader is deposed, and wakes to find reads of the latest delta waiting for it. */
  void deposedLeader() throws SQLException {
    List<Connections> readers =
        Stream.generate(() -> new Connections(trial, MAX_WAIT)).limit(QUEUED_READS).toList();
    try {
      connectAll(readers);
      wakeDeposed(readers, List.of(rig.leader()));
      heal();

      // The first gateway misses the change, so two of five members look like a majority to it.
      connectAll(readers);
      List<String> old = rig.nodes(CATALOG);
      network.impose(
          Effect.RESET,
          (flow, _) -> flow.caller().equals(FIRST) && flow.called().startsWith(CATALOG));
      rig.add(CATALOG);
      rig.add(CATALOG);
      String leader = rig.ask(1, "SELECT name FROM sys.nodes WHERE is_leader").getFirst();
      // A member that the gateway has never heard of must win the election.
      network.impose(
          Effect.DETAIN, (flow, frame) -> old.contains(flow.caller()) && frame.names("raft.vote"));
      wakeDeposed(readers, List.of(leader, except(old, List.of(leader)).getFirst()));
    } finally {
      readers.forEach(Connections::close);
    }
  }

  private static void connectAll(List<Connections> readers) throws SQLException {
    for (Connections reader : readers) {
      reader.to(0);
    }
  }

  /**
   * Leaves the first gateway with a minority of the catalog, and the engines, while the rest go on.
   *
   * @param minority the leader, and then any members that stay with it
   */
  private void wakeDeposed(List<Connections> readers, List<String> minority) throws SQLException {
    String leader = minority.getFirst();
    List<String> majority = except(rig.nodes(CATALOG), minority);
    List<String> stale = Stream.concat(minority.stream(), Stream.of(FIRST)).toList();
    List<Switchboard.Rule> earlier = network.rules();
    rig.pause(leader);
    network.cut(
        Flow.between(stale, majority).or(Flow.between(minority, except(rig.nodes(), stale))));
    Job job = new Job(1);
    expect(Outcome.COMMITTED, job.retry());
    run.note(rig.ask(1, "SELECT name FROM sys.nodes WHERE is_leader") + " now leads");
    earlier.forEach(Switchboard.Rule::lift);

    Switchboard.Rule queued =
        network.impose(Effect.WATCH, (flow, _) -> flow.equals(new Flow(FIRST, leader, false)));
    var reads =
        readers.stream()
            .map(reader -> CompletableFuture.supplyAsync(() -> read(reader), THREADS))
            .toList();
    await("the gateway calls the paused leader", queued::hasFired);
    Patience.sleep(Duration.ofMillis(300));
    Switchboard.Rule answered =
        network.impose(
            Effect.WATCH,
            (flow, frame) -> flow.equals(new Flow(FIRST, leader, true)) && frame.isAnswer());
    rig.resume(leader);
    await("the deposed leader answers the gateway", answered::hasFired);
    Patience.sleep(Duration.ofSeconds(2));
    network.liftAll();
    run.note(
        "the queued reads got the deltas "
            + reads.stream().map(read -> read.join().delta()).toList());
  }

  private Event.Read read(Connections reader) {
    try {
      return new Reading(trial, reader.to(0), "auto")
          .latest(trial.tables().getFirst(), new Query.Point(0));
    } catch (SQLException e) {
      throw new Broken("a queued read failed: " + Sql.describe(e), e);
    }
  }

  private static boolean isCommit(Flow flow, Frame frame) {
    return flow.from().equals(FIRST) && frame.names("catalog.submit") && frame.names("Commit");
  }

  private void await(String what, Patience.Condition condition) {
    rig.patience().until(what, condition);
    run.note(what);
  }

  private void heal() {
    rig.mend();
    connections.close();
    auditor.awaitHealed();
  }

  private static void expect(Outcome outcome, Event.Write write) {
    Broken.unless(write.outcome() == outcome, write.brief() + " should be " + outcome);
  }

  /** A write of two tables that is tried, and tried again, under one label. */
  private final class Job {
    private final String label = trial.newLabel();
    private final List<Step> steps =
        trial.tables().stream()
            .limit(2)
            .map(table -> Step.random(trial, run.random, Step.Way.COPY, table, ROWS))
            .toList();
    private final int gateway;

    Job(int gateway) {
      this.gateway = gateway;
    }

    void send(Attempt attempt) throws SQLException {
      for (Step step : steps) {
        attempt.send(step);
      }
    }

    private Event.Write run(Connection connection) {
      return new Attempt(trial, connection, label).run(this::send, Ending.COMMIT);
    }

    CompletableFuture<Event.Write> start() throws SQLException {
      Connection connection = connections.to(gateway);
      return CompletableFuture.supplyAsync(() -> run(connection), THREADS);
    }

    /** Tries through a gateway that runs, until the label has committed. */
    Event.Write retry() {
      List<Event.Write> tries = new ArrayList<>();
      await(
          label + " has committed",
          () -> {
            tries.add(run(connections.near(gateway)));
            return Set.of(Outcome.COMMITTED, Outcome.DUPLICATE).contains(tries.getLast().outcome());
          });
      return tries.getLast();
    }

    boolean isIn(String view) {
      return !rig.ask(1, "SELECT label FROM " + view + " WHERE label = " + Sql.literal(label))
          .isEmpty();
    }
  }
}
