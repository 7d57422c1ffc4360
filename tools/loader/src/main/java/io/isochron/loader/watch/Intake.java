package io.isochron.loader.watch;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.loader.load.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Takes a watched folder's deliveries into a table, one step at a time. A crash loses nothing: the
 * folder shows which delivery is in hand, and its label whether it is saved.
 */
final class Intake {
  /** How long a delivery that may have been written in place must stay as it is. */
  static final Duration QUIET = Duration.ofSeconds(1);

  /** Loads files as one delta, at most once for a label. */
  interface Saver {
    /** {@code beforeCommit} may throw, and nothing is saved then. */
    long save(Load load, Runnable beforeCommit) throws SQLException;
  }

  sealed interface Outcome {}

  record Idle() implements Outcome {}

  record Saved(String name, long delta) implements Outcome {}

  record SetAside(String name, String problem, Path error) implements Outcome {}

  record HeldBack(Path error) implements Outcome {}

  /** Through no fault of its content, so it is tried again. */
  record Delayed(String name, String problem) implements Outcome {}

  private final DoubtfulDeliveries doubtful;
  private final Inbox inbox;
  private final Path stateFile;
  private final Load options;
  private final Saver saver;
  private final Runnable pause;
  private final UnseenWriters unseen;

  /** {@code pause} lets {@link #QUIET} pass. */
  Intake(Path folder, Load options, Saver saver, Runnable pause, UnseenWriters unseen) {
    inbox = new Inbox(folder);
    stateFile = folder.resolve(".isochron-watch");
    doubtful = new DoubtfulDeliveries(folder.resolve(".isochron-doubtful"));
    this.options = options;
    this.saver = saver;
    this.pause = pause;
    this.unseen = unseen;
  }

  /** Throws if the folder belongs to another table or label. */
  WatchState state() {
    return WatchState.open(
        stateFile,
        Sql.plainName(Sql.tableName(options.table())),
        Objects.toString(options.label(), ""));
  }

  Outcome step() throws IOException {
    unseen.takeNotices();
    Optional<Delivery> unfinished = inbox.unfinished();
    if (unfinished.isPresent()) {
      return load(unfinished.get(), true);
    }
    Optional<Outcome> grown = findGrown();
    if (grown.isPresent()) {
      return grown.get();
    }
    Delivery next = inbox.first().orElse(null);
    if (next == null) {
      return new Idle();
    }
    Optional<Path> obstacle = inbox.obstacleTo(next);
    if (obstacle.isPresent()) {
      return new HeldBack(obstacle.get());
    }
    if (!next.mayBeWrittenInPlace()) {
      return load(inbox.begin(next), false);
    }
    List<String> stamp = next.stamp();
    pause.run();
    if (!next.stamp().equals(stamp)) {
      unseen.sawChange(next);
      return stillWritten(next);
    }
    if (unseen.mayStillWrite(next)) {
      return new Delayed(
          next.name(),
          "another user or machine has written it in place, and may not have finished; once it is whole, rename it to a name that begins with a dot, and back");
    }
    if (next.isEmptyFolder() || Files.exists(next.path()) && OpenFiles.hasWriter(next.path())) {
      return stillWritten(next);
    }
    return inbox.first().equals(Optional.of(next)) ? load(inbox.begin(next), true) : new Idle();
  }

  /** A writer that cannot be seen from here may only have paused. */
  private Optional<Outcome> findGrown() throws IOException {
    for (DoubtfulDeliveries.Entry earlier : doubtful.all()) {
      String name = earlier.name();
      if (inbox.finished(name).bytes() > earlier.bytes()) {
        String problem =
            "%s has grown since delta %d saved its first %d bytes; check or revert that delta, and deliver the whole under a later name"
                .formatted(name, earlier.delta(), earlier.bytes());
        inbox.setAside(inbox.finished(name), problem);
        doubtful.remove(name);
        return Optional.of(new SetAside(name, problem, inbox.errorOf(name)));
      }
    }
    return Optional.empty();
  }

  private Outcome load(Delivery delivery, boolean mayGrow) throws IOException {
    WatchState state = state();
    String name = delivery.name();
    List<String> stamp = delivery.stamp();
    long bytes = delivery.bytes();
    long delta;
    try {
      delta =
          saver.save(
              options.withFiles(files(delivery)).labelled(state.labelOf(name)),
              () -> requireFit(delivery, stamp, state));
    } catch (SQLException e) {
      return failed(delivery, stamp, e);
    } catch (IsochronException e) {
      return failed(delivery, stamp, new SQLException(e.getMessage(), e.state().code(), e));
    }
    state.after(name).write(stateFile);
    if (mayGrow) {
      doubtful.add(new DoubtfulDeliveries.Entry(delta, bytes, name));
    } else {
      doubtful.remove(name);
    }
    inbox.finish(delivery);
    return new Saved(name, delta);
  }

  private List<Path> files(Delivery delivery) {
    List<Path> files = delivery.files();
    if (files.isEmpty() && options.replace()) {
      throw SqlState.BAD_COPY_FORMAT.error(
          delivery.path() + " holds no file, so --replace does not trust it");
    }
    return files;
  }

  /** Only a label that has not committed gets this far, so a repeated delivery is not late. */
  private static void requireFit(Delivery delivery, List<String> stamp, WatchState state) {
    if (!delivery.stamp().equals(stamp)) {
      throw SqlState.IO_ERROR.error(delivery.path() + " changed while it was read");
    }
    if (Inbox.ORDER.compare(delivery.name(), state.last()) <= 0) {
      throw SqlState.BAD_COPY_FORMAT.error(
          "%s has come after %s was loaded, and its name is not later; give it a later one, and numbers in names a fixed width"
              .formatted(delivery.name(), state.last()));
    }
  }

  private Outcome failed(Delivery delivery, List<String> stamp, SQLException failure)
      throws IOException {
    if (!delivery.stamp().equals(stamp)) {
      pause.run();
      return stillWritten(delivery);
    }
    String problem = Sql.describe(failure);
    if (!isOfContent(failure)) {
      return new Delayed(delivery.name(), problem);
    }
    problem = problem.replace(delivery.path().toString(), delivery.name());
    inbox.setAside(delivery, problem);
    return new SetAside(delivery.name(), problem, inbox.errorOf(delivery.name()));
  }

  private static Outcome stillWritten(Delivery delivery) {
    return new Delayed(
        delivery.name(),
        "it seems to be still being written; write a file or a folder under a name that begins with a dot, and rename it once it is whole");
  }

  /** Bad data, a broken constraint or limit, a type that does not fit, or an unreadable file. */
  private static boolean isOfContent(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    return state.matches("(?:22|23|0A|54)...")
            && !ServerError.is(failure, SqlState.SEQUENCE_EXHAUSTED)
        || ServerError.is(failure, SqlState.TYPE_MISMATCH)
        || ServerError.is(failure, SqlState.IO_ERROR) && !(failure instanceof ServerError);
  }
}
