package io.isochron.loader.watch;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.loader.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Takes a watched folder's deliveries into a table, one step at a time. A crash loses nothing: the
 * folder shows which delivery is in hand, and its label whether it is saved.
 */
final class Intake {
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

  /** It may be only half written. */
  record Unproven(Path path, Path marker) implements Outcome {}

  private final Inbox inbox;
  private final Path stateFile;
  private final Load options;
  private final Saver saver;
  private final Renames renames;
  private final boolean assumesWhole;

  Intake(Path folder, Load options, Saver saver, Renames renames, boolean assumesWhole) {
    inbox = new Inbox(folder);
    stateFile = folder.resolve(".isochron-watch");
    this.options = options;
    this.saver = saver;
    this.renames = renames;
    this.assumesWhole = assumesWhole;
  }

  /** Throws if the folder belongs to another table or label. */
  WatchState state() {
    return WatchState.open(
        stateFile,
        Sql.plainName(Sql.tableName(options.table())),
        Objects.toString(options.label(), ""));
  }

  Outcome step() throws IOException {
    Optional<Delivery> unfinished = inbox.unfinished();
    if (unfinished.isPresent()) {
      return load(unfinished.get(), unfinished.get().stamp());
    }
    Delivery next = inbox.first().orElse(null);
    if (next == null) {
      inbox.deleteLateMarkers();
      return new Idle();
    }
    Optional<Path> obstacle = inbox.obstacleTo(next);
    if (obstacle.isPresent()) {
      return new HeldBack(obstacle.get());
    }
    String stamp = next.stamp();
    // What has a bad name is never read, only set aside.
    if (!next.hasBadName() && !isWhole(next, stamp)) {
      return new Unproven(next.path(), next.marker());
    }
    return next.stamp().equals(stamp) ? load(inbox.begin(next), stamp) : new Idle();
  }

  /** Neither a pause nor a file's times show that, since a writer may go on after any pause. */
  private boolean isWhole(Delivery delivery, String stamp) throws IOException {
    return assumesWhole
        || renames.saw(delivery, stamp)
        || delivery.isMarked()
        || delivery.provesItsEnd();
  }

  private Outcome load(Delivery delivery, String stamp) throws IOException {
    WatchState state = state();
    String name = delivery.name();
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
  private static void requireFit(Delivery delivery, String stamp, WatchState state) {
    if (!delivery.stamp().equals(stamp)) {
      throw SqlState.IO_ERROR.error(changed(delivery));
    }
    if (Inbox.ORDER.compare(delivery.name(), state.last()) <= 0) {
      throw SqlState.BAD_COPY_FORMAT.error(
          "%s has come after %s was loaded, and its name is not later; give it a later one, and numbers in names a fixed width"
              .formatted(delivery.name(), state.last()));
    }
  }

  private Outcome failed(Delivery delivery, String stamp, SQLException failure) throws IOException {
    boolean hasChanged = !delivery.stamp().equals(stamp);
    String problem = hasChanged ? changed(delivery) : Sql.describe(failure);
    if (!hasChanged && !isOfContent(failure)) {
      return new Delayed(delivery.name(), problem);
    }
    problem = problem.replace(delivery.path().toString(), delivery.name());
    inbox.setAside(delivery, problem);
    return new SetAside(delivery.name(), problem, inbox.errorOf(delivery.name()));
  }

  private static String changed(Delivery delivery) {
    return delivery.path()
        + " was written to after it had been delivered; rename or mark a file only once it is whole";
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
