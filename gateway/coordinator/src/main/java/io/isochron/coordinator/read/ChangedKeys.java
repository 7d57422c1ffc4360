package io.isochron.coordinator.read;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Sharding;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Hash;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.schema.KeyCodec;
import io.isochron.engine.CopyId;
import io.isochron.engine.MappedCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;

/**
 * Tells which keys a shard's changes have left alone, from the rows that small commits carry in the
 * catalog. Keys share slots by their hashes, so one may seem changed that is not. Thread-safe.
 */
final class ChangedKeys {
  /** The slot of a read that any change to its shards may alter. */
  static final int ANY_KEY = -1;

  private static final int SLOT_BITS = 17;

  /** The most rows that one read looks through, to catch up with a shard. */
  private static final int MOST_ROWS = 256;

  private static final int[] ONLY_KEYS = {ColumnIds.KEY};

  /** A reader that is further behind than so many staged changes has no use for their filters. */
  private static final int MOST_STAGED = 4;

  /**
   * The changes to a shard after one delta and through another.
   *
   * @param staged those whose keys are not recorded, newest first
   */
  private record Span(long after, long through, List<Change> staged) {
    static final Span NONE = new Span(0, 0, List.of());
  }

  private final Map<CopyId, Span> recorded = new ConcurrentHashMap<>();

  /** For each slot, the last recorded delta that changed a key of it. */
  private final AtomicLongArray changedAt = new AtomicLongArray(1 << SLOT_BITS);

  static int slotOf(Table table, byte[] key) {
    return slot(table, key, 0, key.length);
  }

  /** The slot that every change in a range marks. */
  static int slotOf(Table table, MappedCopy.Prefix prefix) {
    return slot(table, prefix.keys().from(), 0, prefix.length());
  }

  static int firstWidth(Table table) {
    return KeyCodec.width(table.schema().keyColumns().getFirst().type());
  }

  private static int slot(Table table, byte[] bytes, int from, int to) {
    long hash = Hash.of(bytes, from, to - from) + table.id();
    return (int) (hash * 0x9E3779B97F4A7C15L >>> Long.SIZE - SLOT_BITS);
  }

  /** Whether it is certain that no delta after one, and through another, changed a slot's keys. */
  boolean areUnchanged(Table table, int shard, int slot, long after, long through) {
    return areUnchanged(table, shard, slot, after, through, _ -> false);
  }

  /** The same for a caller who may know that a staged change lacks the keys. */
  boolean areUnchanged(
      Table table, int shard, int slot, long after, long through, Predicate<Change> lacksThem) {
    long needed = table.shards().get(shard).neededFor(through);
    if (needed <= after) {
      return true;
    }
    if (slot == ANY_KEY) {
      return false;
    }
    Span span = recordThrough(table, shard, needed);
    for (Change change : span.staged) {
      if (change.delta() > after && change.delta() <= needed && !lacksThem.test(change)) {
        return false;
      }
    }
    return span.after <= after && changedAt.get(slot) <= after;
  }

  /** Threads that race here record the same keys, and either's span is true. */
  private Span recordThrough(Table table, int number, long needed) {
    CopyId id = new CopyId(table.id(), number);
    Span before = recorded.getOrDefault(id, Span.NONE);
    if (before.through >= needed) {
      return before;
    }
    Shard shard = table.shards().get(number);
    List<Change> changes = shard.between(before.through, shard.lastChange());
    long after = shard.lastChange();
    long rows = 0;
    List<Change> staged = new ArrayList<>(0);
    for (Change change : changes.reversed()) {
      byte[] carried = change.rows();
      rows += carried == null ? 0 : change.manifest().rows();
      if (rows > MOST_ROWS || staged.size() > MOST_STAGED) {
        break;
      }
      if (carried == null) {
        staged.add(change);
      } else {
        record(table, change.delta(), carried);
      }
      after = change.previous();
    }
    if (after <= before.through) {
      after = before.after;
      staged.addAll(before.staged);
    }
    while (staged.size() > MOST_STAGED) {
      after = staged.removeLast().delta();
    }
    Span span = new Span(after, shard.lastChange(), List.copyOf(staged));
    recorded.put(id, span);
    return span;
  }

  private void record(Table table, long delta, byte[] packed) {
    BytesVector keys = PackedBatch.wrap(new ByteSource(packed)).unpack(ONLY_KEYS).keys();
    int firstWidth = firstWidth(table);
    for (int row = 0; row < keys.size(); row++) {
      int start = keys.start(row);
      int firstEnd = Sharding.endOfColumn(keys.data(), start, keys.end(row), firstWidth);
      changedAt.accumulateAndGet(slot(table, keys.data(), start, keys.end(row)), delta, Math::max);
      changedAt.accumulateAndGet(slot(table, keys.data(), start, firstEnd), delta, Math::max);
    }
  }

  /** Forgets the shards of all other tables. */
  void keepOnly(Set<Integer> tables) {
    recorded.keySet().removeIf(shard -> !tables.contains(shard.table()));
  }
}
