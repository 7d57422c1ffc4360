package io.isochron.catalog.history;

import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.pcollections.PVector;
import org.pcollections.TreePVector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable list that only ever grows, of which all but the end is in {@link Segment}s.
 *
 * @param perFile how many records each file holds
 * @param recent the records after the last file
 */
record SegmentedLog<T>(
    Disk disk,
    Segment.Series<T> series,
    int perFile,
    PVector<Segment<T>> files,
    PVector<T> recent) {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentedLog.class);

  static <T> SegmentedLog<T> empty(Disk disk, Segment.Series<T> series, int perFile) {
    return new SegmentedLog<>(disk, series, perFile, TreePVector.empty(), TreePVector.empty());
  }

  long size() {
    return (long) files.size() * perFile + recent.size();
  }

  SegmentedLog<T> plus(T record) {
    return new SegmentedLog<>(disk, series, perFile, files, recent.plus(record));
  }

  /** Writes a durable file for every full run of recent records, and shows each to an observer. */
  SegmentedLog<T> spilled(ObjIntConsumer<List<T>> written) {
    List<T> rest = new ArrayList<>(recent);
    PVector<Segment<T>> all = files;
    for (; rest.size() >= perFile; rest = rest.subList(perFile, rest.size())) {
      List<T> full = rest.subList(0, perFile);
      all = all.plus(Segment.write(disk, series, all.size(), full));
      written.accept(full, all.size() - 1);
    }
    return new SegmentedLog<>(disk, series, perFile, all, TreePVector.from(rest));
  }

  /** These records, with the files that an earlier version of them has gained since. */
  SegmentedLog<T> withFilesOf(SegmentedLog<T> spilled) {
    int moved = (spilled.files.size() - files.size()) * perFile;
    return new SegmentedLog<>(
        disk, series, perFile, spilled.files, recent.subList(moved, recent.size()));
  }

  /** What a snapshot describes. Each file is verified, and fetched if it fails. */
  SegmentedLog<T> restored(int fileCount, List<T> after, History.Source source) {
    PVector<Segment<T>> all = TreePVector.empty();
    for (int number = 0; number < fileCount; number++) {
      try {
        all = all.plus(Segment.verify(disk, series, number));
      } catch (IsochronException e) {
        if (e.state() != SqlState.DAMAGED) {
          throw e;
        }
        LOG.info("Fetching a file of the history from another member: {}", e.getMessage());
        List<T> records = new ArrayList<>();
        while (records.size() < perFile) {
          records.addAll(series.fromMessage(source.fetch(series.file(number), records.size())));
        }
        all = all.plus(Segment.write(disk, series, number, records));
      }
    }
    return new SegmentedLog<>(disk, series, perFile, all, TreePVector.from(after));
  }

  /**
   * A message's worth of what a file holds from a position on, or will hold after the next spill.
   */
  byte[] contents(int number, int from) {
    long first = (long) number * perFile;
    if (after(first + perFile - 1, 1).isEmpty()) {
      throw SqlState.UNAVAILABLE.error(
          "this member's history does not yet fill " + series.file(number));
    }
    return series.toMessage(oneMessageAfter(first + from, perFile - from));
  }

  /** Up to {@code limit} records after the first {@code count}, in order. */
  List<T> after(long count, int limit) {
    long spilled = (long) files.size() * perFile;
    long last = spilled + recent.size();
    long start = Math.clamp(count, 0, last);
    List<T> found = new ArrayList<>();
    for (long at = start; found.size() < limit && at < last; at = start + found.size()) {
      if (at < spilled) {
        found.addAll(
            files.get((int) (at / perFile)).read((int) (at % perFile), limit - found.size()));
      } else {
        found.add(recent.get((int) (at - spilled)));
      }
    }
    return found;
  }

  /** As {@link #after}, but it may end early so as to fit a message. */
  List<T> oneMessageAfter(long count, int limit) {
    return series.oneMessage(limit, (taken, more) -> after(count + taken, more));
  }

  /** The last record whose time is not after this one. */
  Optional<T> lastBy(Instant time) {
    return Segment.lastBy(recent, series.time(), time)
        .or(
            () ->
                Segment.lastBy(files, Segment::firstTime, time).flatMap(file -> file.lastBy(time)));
  }
}
