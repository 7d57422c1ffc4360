package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns the earlier half of each change of key into a {@link KeyChange.Move}, after which a delta
 * may end anywhere. Lines keep their order, except that a move comes after all that preceded it in
 * either of its rows. One thread at a time.
 */
final class MoveOrder {
  private static final int LINE_OVERHEAD_BYTES = 300;

  private record Row(long keyHash, long recordKeyHash) {
    Row(Line line) {
      this(line.keyHash(), line.recordKeyHash());
    }
  }

  private record Half(String id, boolean isDelete) {}

  private static final class Entry {
    final Line line;
    final long addedNanos;
    boolean isTaken;

    /** For a half of a change of key, the line of its row that came before it. */
    @Nullable Entry previous;

    @Nullable Entry otherHalf;

    Entry(Line line, long addedNanos) {
      this.line = line;
      this.addedNanos = addedNanos;
    }

    long bytes() {
      return (long) line.csv().length + LINE_OVERHEAD_BYTES;
    }
  }

  private final long mostBytes;
  private final Queue<Entry> all = new ArrayDeque<>();
  private final Map<Integer, Queue<Entry>> partitions = new HashMap<>();
  private final Map<Row, Entry> lastOfRow = new HashMap<>();

  /** A restarted Debezium sends events again, so several can be alike. */
  private final Map<Half, Queue<Entry>> unpaired = new HashMap<>();

  private long bytes;

  /** It keeps back lines of no more than {@code mostBytes}. */
  MoveOrder(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  void add(List<Line> lines, long nowNanos) {
    for (Line line : lines) {
      Entry entry = new Entry(line, nowNanos);
      all.add(entry);
      partitions.computeIfAbsent(line.partition(), _ -> new ArrayDeque<>()).add(entry);
      bytes += entry.bytes();
      Entry previous = line.hasRow() ? lastOfRow.put(new Row(line), entry) : null;
      KeyChange change = line.keyChange();
      if (change != null) {
        entry.previous = previous;
        boolean isDelete = change instanceof KeyChange.From;
        Queue<Entry> others = unpaired.get(new Half(change.id(), !isDelete));
        if (others == null) {
          unpaired
              .computeIfAbsent(new Half(change.id(), isDelete), _ -> new ArrayDeque<>(1))
              .add(entry);
        } else {
          Entry other = others.element();
          removeUnpaired(other);
          entry.otherHalf = other;
          other.otherHalf = entry;
        }
      }
    }
  }

  private void removeUnpaired(Entry entry) {
    KeyChange change = requireNonNull(entry.line.keyChange());
    Half half = new Half(change.id(), change instanceof KeyChange.From);
    Queue<Entry> alike = requireNonNull(unpaired.get(half));
    alike.remove(entry);
    if (alike.isEmpty()) {
      unpaired.remove(half);
    }
  }

  /**
   * The lines up to a half whose other may yet come.
   *
   * @param isOverdue says by the time of its adding that a half is to go without its other
   */
  List<Line> take(LongPredicate isOverdue) {
    List<Line> taken = new ArrayList<>();
    while (!all.isEmpty() && takeUpTo(all.element(), isOverdue, taken)) {
      all.remove();
    }
    return taken;
  }

  private boolean takeUpTo(Entry last, LongPredicate isOverdue, List<Line> taken) {
    // Each goal but the first is what the next line of the partition below it has to follow.
    Deque<Entry> goals = new ArrayDeque<>(List.of(last));
    Set<Integer> busy = new HashSet<>(Set.of(last.line.partition()));
    while (!goals.isEmpty()) {
      if (goals.element().isTaken) {
        busy.remove(goals.pop().line.partition());
        continue;
      }
      Entry next = partitionOf(goals.element()).element();
      Entry other = next.otherHalf;
      if (other == null) {
        if (next.line.keyChange() != null
            && bytes <= mostBytes
            && !isOverdue.test(next.addedNanos)) {
          return false;
        }
        taken.add(remove(next));
      } else if (other.isTaken) {
        taken.add(remove(next));
      } else if (other.previous == null || other.previous == next || other.previous.isTaken) {
        taken.add(remove(next).as(KeyChange.Move.of(next.line, other.line), next.line.unlogged()));
      } else if (busy.add(other.previous.line.partition())) {
        goals.push(other.previous);
      } else {
        // Each has to follow another, which no source brings about.
        taken.add(remove(next));
      }
    }
    return true;
  }

  private Queue<Entry> partitionOf(Entry entry) {
    return requireNonNull(partitions.get(entry.line.partition()));
  }

  private Line remove(Entry entry) {
    partitionOf(entry).remove();
    lastOfRow.remove(new Row(entry.line), entry);
    if (entry.line.keyChange() != null && entry.otherHalf == null) {
      removeUnpaired(entry);
    }
    bytes -= entry.bytes();
    entry.isTaken = true;
    entry.previous = null;
    return entry.line;
  }
}
