package io.isochron.backup;

import io.isochron.backup.IncrementFile.Offset;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Cuts a stream of deltas into files, which count for nothing until {@link #finish}. It writes only
 * new names, so it cannot spoil what another run wrote. One thread at a time.
 */
final class IncrementWriter implements Consumer<StreamRecord> {
  private static final String PREFIX = "changes-";
  private static final Pattern NAME =
      Pattern.compile(PREFIX + Offset.FORM + "(?<run>_\\p{XDigit}{8})-\\d+(\\.part)?");
  private static final Pattern PARTIAL =
      Pattern.compile(IncrementFile.PREFIX + Offset.FORM + "-.*\\.part");
  private static final int FILE_BYTES = 8 << 20;
  private static final int FILES_AT_ONCE = 4;

  /** About what a record takes on the heap, beside its rows and definitions. */
  private static final int RECORD_BYTES = 256;

  private final BackupLocation place;
  private final Scheduler scheduler;
  private final Chain.Tip from;
  private final String run;
  private final Set<IncrementFile> earlier;
  private final List<CompletableFuture<Contents.Blob>> files = new ArrayList<>();
  private List<StreamRecord> unsaved = new ArrayList<>();
  private long unsavedBytes;

  IncrementWriter(BackupLocation place, Scheduler scheduler, Chain.Tip from) {
    this.place = place;
    this.scheduler = scheduler;
    this.from = from;
    run = Backup.randomSuffix(scheduler);
    earlier = Set.copyOf(Chain.incrementsIn(place));
  }

  @Override
  public void accept(StreamRecord record) {
    unsaved.add(record);
    unsavedBytes += bytesOf(record);
    if (unsavedBytes >= FILE_BYTES && !(record instanceof StreamRecord.Checkpoint)) {
      save(new Increment.Changes(unsaved));
      unsaved = new ArrayList<>();
      unsavedBytes = 0;
    }
  }

  private static long bytesOf(StreamRecord record) {
    return switch (record) {
      case StreamRecord.Rows rows -> RECORD_BYTES + rows.packed().length;
      case StreamRecord.Begin begin ->
          begin.commits().stream()
              .mapToLong(it -> RECORD_BYTES * (1L + it.events().size()) + it.definitions().length)
              .sum();
      case StreamRecord.End _, StreamRecord.Checkpoint _ -> RECORD_BYTES;
    };
  }

  private void save(Increment.Changes changes) {
    if (files.size() >= FILES_AT_ONCE) {
      var _ = Futures.join(files.get(files.size() - FILES_AT_ONCE));
    }
    String name = PREFIX + from.offset() + run + "-" + files.size();
    files.add(scheduler.spawn(() -> place.putChanges(name, changes)));
  }

  /** Ends the names of its files. */
  String run() {
    return run;
  }

  /** Sequences, floors and consumers move with neither a delta nor an event. */
  boolean hasNews(StreamPosition to) {
    var was = from.checkpoint();
    var now = (StreamRecord.Checkpoint) unsaved.getLast();
    return !to.isAt(from.position())
        || !now.equals(
            new StreamRecord.Checkpoint(
                now.head(),
                was.counters(),
                was.floors(),
                was.consumers(),
                was.doubts(),
                now.lastIds()));
  }

  /** Reads the files back, and then makes an increment of them. */
  IncrementFile finish(StreamPosition to) {
    List<Contents.Blob> saved = files.stream().map(Futures::join).toList();
    saved.parallelStream().forEach(place::changes);
    return IncrementFile.write(
        place,
        from.offset(),
        new Increment(from.position(), to, Format.written(), saved, new Increment.Changes(unsaved)),
        run);
  }

  /** Deletes whatever this run has written. */
  void abandon() {
    files.forEach(file -> file.handle((_, _) -> Done.DONE).join());
    place.names(IncrementFile.PREFIX).stream()
        .filter(it -> it.contains(run))
        .forEach(place::delete);
    deleteUnfinished(name -> name.group("run").equals(run));
  }

  /**
   * Whether another run has meanwhile gone on from further on. It may then have taken this one for
   * dead. Each writes its increment before it looks, so one sees the other's.
   */
  boolean isOvertaken() {
    return Chain.incrementsIn(place).stream()
        .anyMatch(it -> it.from().compareTo(from.offset()) > 0 && !earlier.contains(it));
  }

  /**
   * Deletes the files of the runs that began before this one's start and never finished. One that
   * began at the same place may still be at work, and is left to the next.
   */
  void deleteLeftovers() {
    Predicate<Matcher> isEarlier = name -> Offset.of(name, 1).compareTo(from.offset()) < 0;
    deleteUnfinished(isEarlier);
    place.names(IncrementFile.PREFIX).stream()
        .map(PARTIAL::matcher)
        .filter(Matcher::matches)
        .filter(isEarlier)
        .forEach(name -> place.delete(name.group()));
  }

  /** Makes room at the cost of any run that is still at work. Returns whether it made any. */
  boolean deleteAllUnfinished() {
    return deleteUnfinished(_ -> true);
  }

  private boolean deleteUnfinished(Predicate<Matcher> isMeant) {
    List<String> names = place.names(PREFIX);
    Set<String> finished =
        Chain.incrementsIn(place).stream().map(IncrementFile::run).collect(Collectors.toSet());
    List<Matcher> unused =
        names.stream()
            .map(NAME::matcher)
            .filter(name -> name.matches() && !finished.contains(name.group("run")))
            .filter(isMeant)
            .toList();
    unused.forEach(name -> place.delete(name.group()));
    return !unused.isEmpty();
  }
}
