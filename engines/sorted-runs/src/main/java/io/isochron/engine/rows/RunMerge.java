package io.isochron.engine.rows;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.rows.packing.RowUnpacker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The entries of several runs, a window of keys at a time. Only their heads are unpacked. A version
 * that its own run does not end is ended here by the key's next entry.
 *
 * <p>A window's entries are numbered run by run, and {@link #order} sorts them by key and delta.
 */
final class RunMerge {
  /** About what all the cursors read ahead together, unless they are very many. */
  private static final int READ_AHEAD_BYTES = 1 << 20;

  private static final int LEAST_READ_AHEAD_BYTES = 16 << 10;
  private static final int MOST_ENTRIES = 2 * Batch.ROWS;

  /** One run's entries in the window: those numbered from {@code first} up to {@code end}. */
  record Part(Stretch stretch, int first, int end) {}

  int size;
  final List<Part> parts = new ArrayList<>();
  final WindowOrder order = new WindowOrder();

  /** Empty unless keys were asked for, or are needed to put the entries in order. */
  final BytesVector keys = new BytesVector(0);

  final LongVector froms = new LongVector(0);
  final LongVector tos = new LongVector(0);
  final LongVector ops = new LongVector(0);

  /** Where each entry begins in its stretch. */
  int[] starts = {};

  /** Whether the window's first key had entries in the window before. */
  boolean continuesKey;

  private final List<RunCursor> cursors = new ArrayList<>();
  private final List<Run> followers;
  private final long entries;
  private final boolean needsKeys;
  private final RowUnpacker unpacker = new RowUnpacker();
  private byte[] least;
  private boolean cutsKey;

  /**
   * Merges runs that are given oldest first.
   *
   * @param followers those of the runs that may leave out the keys that no other has
   */
  RunMerge(List<Run> runs, List<Run> followers, KeyRange range, boolean withKeys) {
    entries = MergePolicy.entries(runs);
    for (Run run : runs) {
      int readAhead = share(run, READ_AHEAD_BYTES, runs.size());
      cursors.add(
          new RunCursor(
              run,
              range.to(),
              Math.clamp(readAhead, LEAST_READ_AHEAD_BYTES, READ_AHEAD_BYTES / 4)));
    }
    this.followers = followers;
    least = range.from();
    needsKeys =
        withKeys
            || runs.size() != 1
            || runs.getFirst().footer().keys() != runs.getFirst().footer().entries();
  }

  RunMerge(List<Run> runs) {
    this(runs, List.of(), KeyRange.ALL, true);
  }

  /**
   * An equal share among so many runs, or for a large one its share by size. Else it would end each
   * window so soon that the others had hardly an entry there, and each must be searched all the
   * same.
   */
  private int share(Run run, int whole, int runs) {
    return (int)
        Math.max(Math.ceilDiv(whole, runs), whole * run.footer().entries() / Math.max(1, entries));
  }

  private int mostEntries(RunCursor cursor) {
    return Math.min(Batch.ROWS, share(cursor.run, MOST_ENTRIES, cursors.size()));
  }

  /** Moves to the next window, if there is one. */
  boolean advance() {
    if (!fillCursors()) {
      return false;
    }
    RunCursor.Place bound = null;
    for (RunCursor cursor : cursors) {
      RunCursor.Place after = cursor.after(mostEntries(cursor));
      bound = after != null && (bound == null || after.isBefore(bound)) ? after : bound;
    }
    size = 0;
    parts.clear();
    keys.truncate(0);
    froms.truncate(0);
    tos.truncate(0);
    ops.truncate(0);
    for (RunCursor cursor : cursors) {
      int end = Math.min(cursor.end, cursor.next + mostEntries(cursor));
      take(
          cursor,
          bound == null
              ? end
              : cursor.stretch.lowerBound(bound.key(), bound.delta(), cursor.next, end));
    }
    continuesKey = cutsKey;
    if (needsKeys) {
      order.sort(keys, froms.values(), parts);
      endVersions(bound);
    } else {
      order.keep(size);
    }
    return true;
  }

  private boolean fillCursors() {
    cursors.removeIf(cursor -> !followers.contains(cursor.run) && !cursor.fill(least));
    least = Bytes.EMPTY;
    if (followers.isEmpty()) {
      return !cursors.isEmpty();
    }
    Optional<byte[]> wanted =
        cursors.stream()
            .filter(cursor -> !followers.contains(cursor.run))
            .map(cursor -> cursor.stretch.key(cursor.next))
            .min(Arrays::compareUnsigned);
    wanted.ifPresent(key -> cursors.removeIf(cursor -> !cursor.fill(key)));
    return wanted.isPresent();
  }

  private void take(RunCursor cursor, int end) {
    int count = end - cursor.next;
    if (count == 0) {
      return;
    }
    Stretch stretch = cursor.stretch;
    if (needsKeys) {
      unpacker.keys(stretch.frame(), stretch.heads, stretch.starts, cursor.next, end, keys);
    }
    RowUnpacker.lives(
        stretch.frame(), stretch.heads, stretch.starts, cursor.next, end, froms, tos, ops);
    if (starts.length < size + count) {
      starts = Arrays.copyOf(starts, Bytes.grown(starts.length, size + count));
    }
    System.arraycopy(stretch.starts, cursor.next, starts, size, count);
    parts.add(new Part(stretch, size, size + count));
    size += count;
    cursor.next = end;
  }

  /** The entry at the bound is the first of the next window. */
  private void endVersions(RunCursor.@Nullable Place bound) {
    long[] from = froms.values();
    long[] to = tos.values();
    for (int i = 0; i < order.tieCount; i++) {
      int entry = order.entries[order.ties[i]];
      to[entry] =
          to[entry] == ColumnIds.CURRENT ? from[order.entries[order.ties[i] + 1]] : to[entry];
    }
    int last = order.entries[size - 1];
    cutsKey = bound != null && keys.compare(last, bound.key()) == 0;
    if (cutsKey && to[last] == ColumnIds.CURRENT) {
      to[last] = requireNonNull(bound).delta();
    }
  }
}
