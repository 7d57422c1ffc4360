package io.isochron.torture;

import static java.util.Objects.requireNonNull;

import io.isochron.client.Sql;
import io.isochron.torture.clients.Attempt;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Connections;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Reading;
import io.isochron.torture.clients.Step;
import io.isochron.torture.clients.Traffic;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Rig;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** History moves to cold while queries read old deltas, one engine lags, and nodes die. */
final class HistoryMoves {
  private static final Duration WRITING = Duration.ofSeconds(3);
  private static final Duration MAX_WAIT = Duration.ofSeconds(60);
  private static final int CAPPED_ROWS_A_SECOND = 5;
  private static final int BACKLOG_ROWS = 10_000;

  private final Run run;
  private final Rig rig;
  private final Trial trial;

  /** One that the random clients write and read, but never archive or truncate. */
  private final String table;

  /** A delta whose rows the first move sends to the cold store. */
  private final long early;

  private HistoryMoves(Run run, Rig rig, Trial trial) {
    this.run = run;
    this.rig = rig;
    this.trial = trial;
    table = trial.tables().get(3);
    early = trial.newest();
  }

  static void play(Run run) throws IOException, SQLException {
    Rig rig = run.start(Map.of(), false);
    run.check(
        rig.settings(),
        rig.patience(),
        Map.of("writes committed", 20, "reads of a named delta", 50, "archivals", 2),
        (trial, auditor) -> new HistoryMoves(run, rig, trial).play(auditor));
  }

  private void play(Auditor auditor) throws SQLException {
    try (var _ = Traffic.all(trial, run.random)) {
      Patience.sleep(WRITING);
    }
    auditor.awaitHealed();
    archive(trial.newest());
    awaitEveryEngineNeedsTheStore();

    String laggard = Trial.ENGINES.get(run.random.nextInt(Trial.ENGINES.size()));
    rig.restartCapped(laggard + "-1", CAPPED_ROWS_A_SECOND);
    try (var _ = Traffic.all(trial, run.random)) {
      Patience.sleep(WRITING);
      writeBacklog();
      moveWhileNodesDie(laggard);
      rig.restartCapped(laggard + "-1", 0);
    }
  }

  /** Commits more rows than the capped engine can apply before our patience ends. */
  private void writeBacklog() {
    Step rows = Step.random(trial, run.random, Step.Way.COPY, table, BACKLOG_ROWS);
    try (Connections connections = new Connections(trial, MAX_WAIT)) {
      rig.patience()
          .until(
              table + " takes a write",
              () ->
                  new Attempt(trial, connections.to(0), trial.newLabel()).runAlone(rows).delta()
                      != Event.NONE);
    }
  }

  /** Takes the store away for a while, to show that later reads of the early delta come from it. */
  private void awaitEveryEngineNeedsTheStore() throws SQLException {
    Path away = rig.coldStore().resolveSibling("away");
    rename(rig.coldStore(), away);
    try (Connection connection = rig.settings().connect(0)) {
      for (String engine : Trial.ENGINES) {
        Reading reading = Reading.on(trial, connection, engine);
        rig.patience().until(engine + " drops what is cold", () -> needsTheStore(reading));
      }
    } finally {
      rename(away, rig.coldStore());
    }
    run.note("every engine needs the cold store for delta " + early);
  }

  private boolean needsTheStore(Reading reading) throws SQLException {
    try {
      reading.asOf(early, table, new Query.Scan());
      return false;
    } catch (SQLException e) {
      if (!"58030".equals(e.getSQLState())) {
        throw e;
      }
      return true;
    }
  }

  /**
   * With two engines dead and one lagging, the fourth writes files that nobody can confirm. So the
   * move is surely under way when that one dies too, and the catalog's leader with it.
   */
  private void moveWhileNodesDie(String laggard) throws SQLException {
    // The list alternates between families. So the heirs are of two, and can confirm each other.
    String writer = Trial.ENGINES.get((Trial.ENGINES.indexOf(laggard) + 1) % Trial.ENGINES.size());
    List<String> others = Rig.except(Trial.ENGINES, List.of(laggard, writer));
    List<String> heirs = others.stream().map(engine -> engine + "-1").toList();

    long horizon = trial.newest();
    String leader = rig.leader();
    heirs.forEach(rig::kill);
    List<String> before = coldFiles();
    CompletableFuture<?> move =
        CompletableFuture.runAsync(
            () -> archive(horizon), task -> Thread.ofPlatform().daemon().start(task));
    rig.patience()
        .until("the move writes a file", () -> !Rig.except(coldFiles(), before).isEmpty());
    readEarly(List.of(laggard, writer));
    rig.kill(writer + "-1");
    rig.kill(leader);
    Broken.unless(!move.isDone(), "the move ended before the nodes died");
    heirs.forEach(rig::start);
    rig.patience().until("the move ends", move::isDone);
    move.join();

    long applied = applied(laggard);
    Broken.unless(statistic("oldest_hot_delta") == horizon, "the horizon is not " + horizon);
    Broken.unless(applied < horizon, laggard + " had caught up with the horizon");
    run.note("the horizon is %d, and %s has applied %d".formatted(horizon, laggard, applied));
    rig.mend();
    readEarly(Trial.ENGINES);
  }

  /** A try that meets a catalog with no leader fails, and is made again. */
  private void archive(long horizon) {
    long began = run.history.now();
    String sql = "ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d".formatted(table, horizon);
    try (Connections connections = new Connections(trial, MAX_WAIT)) {
      rig.patience().until(sql + " succeeds", () -> tryTo(connections, sql));
    }
    run.history.add(new Event.Archival(table, horizon, run.history.since(began)));
  }

  private boolean tryTo(Connections connections, String sql) {
    long began = run.history.now();
    try {
      Sql.run(connections.to(0), sql);
      return true;
    } catch (SQLException e) {
      trial.failed("", Event.NONE, began, e);
      return false;
    }
  }

  /** Each of these engines must answer. The checker judges what it says. */
  private void readEarly(List<String> engines) throws SQLException {
    try (Connections connections = new Connections(trial, MAX_WAIT)) {
      for (String engine : engines) {
        Reading reading = Reading.on(trial, connections.to(1), engine);
        reading.asOf(early, table, new Query.Scan());
        reading.asOf(early, table, new Query.Point(0));
      }
    }
    run.note(engines + " read delta " + early);
  }

  /** The delta of an engine's hindmost copy of the table, once its node says. */
  private long applied(String engine) {
    String query =
        "SELECT applied_delta FROM sys.shards WHERE table_name = %s AND engine = %s"
                .formatted(Sql.literal(table), Sql.literal(engine))
            + " AND applied_delta IS NOT NULL ORDER BY 1 LIMIT 1";
    List<String> least = new ArrayList<>();
    rig.patience().until(engine + " says what it has applied", () -> least.addAll(rig.ask(query)));
    return Long.parseLong(least.getFirst());
  }

  private long statistic(String column) {
    String query = "SELECT " + column + " FROM sys.tables WHERE table_name = " + Sql.literal(table);
    return Long.parseLong(rig.ask(query).getFirst());
  }

  private List<String> coldFiles() {
    String mark = "_t" + statistic("table_id") + "_";
    return Stream.of(requireNonNull(rig.coldStore().toFile().list()))
        .filter(name -> name.contains(mark))
        .toList();
  }

  private static void rename(Path from, Path to) {
    try {
      Files.move(from, to);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
