package io.isochron.loader.watch;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.Retries;
import io.isochron.client.wire.ServerError;
import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * {@code load --watch}: loads what is delivered whole to a folder, until its thread is interrupted.
 */
public final class Watcher {
  /** The folder is polled, since a network share gives no notice of another machine's renames. */
  private static final Duration POLL = Duration.ofMillis(20);

  private static final Duration POLL_WHILE_HELD = Duration.ofMillis(250);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);
  private static final int MOST_NOTES_REMEMBERED = 100;

  private final Supplier<ConnectionSettings> settings;
  private final Path folder;
  private final Load options;
  private final Consumer<String> results;
  private final Consumer<String> notes;
  private final boolean assumesWhole;

  /** Since the last delivery, so that trouble which lasts is told once. */
  private final Set<String> told = Collections.synchronizedSet(new HashSet<>());

  private Backoff pauses = newPauses();

  /**
   * @param settings is asked before each load, since gateways come and go
   * @param options without files; its label, if any, begins that of each delivery
   * @param assumesWhole whether the user has promised that nothing is written in place
   * @param results is given a line for each delta
   */
  public Watcher(
      Supplier<ConnectionSettings> settings,
      Path folder,
      Load options,
      boolean assumesWhole,
      Consumer<String> results,
      Consumer<String> notes) {
    this.settings = settings;
    this.folder = folder;
    this.options = options;
    this.results = results;
    this.notes = notes;
    this.assumesWhole = assumesWhole;
  }

  /**
   * Throws only at the start, for a wrong folder, table or password. Later trouble is waited out.
   */
  public void run() throws SQLException {
    if (!Files.isDirectory(folder)) {
      throw SqlState.INVALID_PARAMETER.error(folder + " is not a folder; create or mount it");
    }
    for (boolean first = true; isRunning(); first = false) {
      try (Listener listener = new Listener(folder, this::tellOnce)) {
        if (first) {
          requireTable();
        }
        watch(new Intake(folder, options, this::save, listener.renames(), assumesWhole), first);
      } catch (IOException e) {
        IsochronException failure = TextFiles.failure("watch", folder, e);
        if (first) {
          throw failure;
        }
        retryAfter(failure.getMessage());
      }
    }
  }

  /** Returns once the folder or its lock has been replaced. */
  private void watch(Intake intake, boolean first) throws IOException {
    try (WatchLock lock =
        WatchLock.take(
            folder.resolve(".isochron-watch.lock"),
            () -> notes.accept("another loader watches " + folder + "; this one stands by"))) {
      if (first) {
        var _ = intake.state();
      }
      notes.accept("watching " + folder);
      try (Alarm alarm =
          new Alarm(settings, Sql.table(Sql.tableName(options.table())), folder, this::tellOnce)) {
        while (isRunning() && lock.isValid()) {
          step(intake, alarm);
        }
      }
    }
  }

  private static boolean isRunning() {
    return !Thread.currentThread().isInterrupted();
  }

  /** A cluster that is away is no reason to end, since this may start before it does. */
  private void requireTable() throws SQLException {
    ConnectionSettings now = settings.get();
    try (Connections gateways = new Connections(new Gateways(now), new Login(now))) {
      gateways
          .open(0, Retries.RECOVERY)
          .describe("SELECT * FROM " + Sql.table(Sql.tableName(options.table())));
    } catch (SQLException e) {
      if (!ServerError.isPassing(e) && !ServerError.is(e, SqlState.UNAVAILABLE)) {
        throw e;
      }
      notes.accept("the cluster does not answer yet: " + Sql.describe(e));
    }
  }

  private void step(Intake intake, Alarm alarm) {
    try {
      Intake.Outcome outcome = intake.step();
      switch (outcome) {
        case Intake.Unproven(Path path, Path marker) ->
            alarm.waits(path + " may be half written, and waits for " + marker);
        case Intake.Delayed(String name, String problem) ->
            alarm.waits(name + " waits: " + problem);
        default -> alarm.goesOn();
      }
      switch (outcome) {
        case Intake.Idle _ -> sleep(POLL);
        case Intake.Saved(String name, long delta) -> {
          results.accept("delta " + delta + " " + name);
          rest();
        }
        case Intake.SetAside(String name, String problem, Path error) -> {
          notes.accept(
              "%s is set aside: %s%n  Later files wait. Delete %s to go on without it, or if nothing of it was saved, rename a mended one into the folder under the same name."
                  .formatted(name, problem, error));
          rest();
        }
        case Intake.HeldBack(Path error) -> {
          tellOnce("files wait behind " + error);
          sleep(POLL_WHILE_HELD);
        }
        case Intake.Unproven(Path path, Path marker) -> {
          tellOnce(
              "%s waits, and later files with it: no loader saw it renamed into the folder as it is now, so it may be half written.%n  Once it is whole, create the empty file %s. If all files are renamed in, also while no loader runs or from another machine, use --assume-whole."
                  .formatted(path, marker));
          sleep(POLL_WHILE_HELD);
        }
        case Intake.Delayed(String name, String problem) -> retryAfter(name + " waits: " + problem);
      }
    } catch (IOException | UncheckedIOException e) {
      alarm.waits("cannot use " + folder + ": " + e);
      retryAfter("cannot use " + folder + ": " + e);
    } catch (IsochronException e) {
      alarm.waits(e.getMessage());
      retryAfter(e.getMessage());
    }
  }

  private long save(Load load, Runnable beforeCommit) throws SQLException {
    ConnectionSettings now;
    try {
      now = settings.get();
    } catch (IsochronException e) {
      throw new SQLException(e.getMessage(), SqlState.UNAVAILABLE.code(), e);
    }
    return Loader.load(now, load, this::tellOnce, beforeCommit);
  }

  /** A load makes little garbage on the heap, so its native buffers and mapped files would stay. */
  private void rest() {
    told.clear();
    pauses = newPauses();
    System.gc();
  }

  private void retryAfter(String trouble) {
    tellOnce(trouble);
    sleep(pauses.next());
  }

  private void tellOnce(String note) {
    if (told.size() >= MOST_NOTES_REMEMBERED) {
      told.clear();
    }
    if (told.add(note)) {
      notes.accept(note);
    }
  }

  private static Backoff newPauses() {
    return new Backoff(POLL_WHILE_HELD, LONGEST_PAUSE);
  }

  /** It may end early, but only by an interrupt. */
  private static void sleep(Duration span) {
    long end = System.nanoTime() + span.toNanos();
    while (isRunning() && end - System.nanoTime() > 0) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }
}
