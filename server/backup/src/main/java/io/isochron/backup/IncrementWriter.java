package io.isochron.backup;

import io.isochron.backup.IncrementFile.Offset;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
  private static final int FILE_BYTES = 8 << 20;
  private static final int FILES_AT_ONCE = 4;

  /** About what a record takes on the heap, beside its rows and definitions. */
  private static final int RECORD_BYTES = 256;

  private final BackupLocation place;
  private final Scheduler scheduler;
  private final Chain.Tip from;
  private final String run;
  private final List<CompletableFuture<Contents.Blob>> files = new ArrayList<>();
  private List<StreamRecord> unsaved = new ArrayList<>();
  private long unsavedBytes;

  IncrementWriter(BackupLocation place, Scheduler scheduler, Chain.Tip from) {
    this.place = place;
    this.scheduler = scheduler;
    this.from = from;
    run = Backup.randomSuffix(scheduler);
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

  /** Sequences, floors and consumers move with neither a delta nor an event. */
  boolean hasNews(StreamPosition to) {
    var was = from.checkpoint();
    var now = (StreamRecord.Checkpoint) unsaved.getLast();
    return !to.isAt(from.position())
        || !now.equals(
            new StreamRecord.Checkpoint(
                now.head(), was.counters(), was.floors(), was.consumers(), was.doubts()));
  }

  IncrementFile finish(StreamPosition to) {
    List<Contents.Blob> saved = files.stream().map(Futures::join).toList();
    return IncrementFile.write(
        place,
        from.offset(),
        new Increment(from.position(), to, Format.written(), saved, new Increment.Changes(unsaved)),
        run);
  }

  /**
   * Deletes the files of the runs that began before this one's start and never finished. One that
   * began at the same place may still be at work, and is left to the next.
   */
  void deleteLeftovers() {
    List<String> names = place.names(PREFIX);
    Set<String> finished =
        Chain.incrementsIn(place).stream().map(IncrementFile::run).collect(Collectors.toSet());
    names.stream()
        .map(NAME::matcher)
        .filter(name -> name.matches() && !finished.contains(name.group("run")))
        .filter(name -> Offset.of(name, 1).compareTo(from.offset()) < 0)
        .forEach(name -> place.delete(name.group()));
  }
}
