package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Backlog;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds changes to shards and lets them go, keeping count of them by write and by table. */
final class PendingChanges {
  /** Makes the change of one shard, given the delta that changed it before. */
  interface Maker {
    Change after(long previous);
  }

  private final Draft draft;
  private final OpenWrite write;
  private final List<String> defined;
  private final Map<Integer, List<Shard>> changed = new LinkedHashMap<>();
  private final Map<Integer, Long> bytes = new HashMap<>();
  private int count;
  private long rows;

  /** Begins the delta of a write, with its definitions. */
  PendingChanges(Draft draft, OpenWrite write) {
    this.draft = draft;
    this.write = write;
    defined = Branches.merge(draft, write);
  }

  /**
   * Returns false if the delta has changed that shard already. The rows of a table that the write
   * has dropped are left out, unless it was rebuilt and so ends with the deletes of all its rows.
   */
  boolean add(int table, int shard, Maker maker) {
    Table target = draft.tables.get(table);
    if (target == null
        || target.droppedAt() != 0 && !LogicalTable.isSuperseded(target, draft.tables)) {
      return true;
    }
    List<Shard> shards = changed.computeIfAbsent(table, this::admit);
    long previous = shards.get(shard).lastChange();
    if (previous == draft.nextDelta()) {
      return false;
    }
    Change change = maker.after(previous);
    shards.set(shard, shards.get(shard).plus(change));
    bytes.merge(table, Backlog.weight(change), Long::sum);
    count++;
    rows += target.droppedAt() == 0 ? change.manifest().rows() : 0;
    return true;
  }

  private List<Shard> admit(int id) {
    Table table = draft.table(id);
    if (!draft.before.backlog().admits(id)) {
      throw SqlState.UNAVAILABLE.error(
          "too many changes wait to be applied for table \"%s\" to take more, and nothing was saved; see sys.shards"
              .formatted(table.name()));
    }
    return new ArrayList<>(table.shards());
  }

  /** Makes the delta. */
  void commit(@Nullable String fingerprint) {
    changed.forEach(
        (id, shards) ->
            draft.put(
                draft.table(id).withShards(List.copyOf(shards)).changedBy(draft.nextDelta())));
    bytes.forEach((id, added) -> draft.backlog = draft.backlog.plus(id, added));
    if (count > 0) {
      // All the deltas of one entry count as one write, whose stage ends with the last of them.
      boolean followsInEntry = draft.before.index() == draft.index;
      int earlier = followsInEntry ? draft.stages.getOrDefault(write.id(), 0) : 0;
      draft.stages = draft.stages.plus(write.id(), earlier + count);
    }
    List<String> names =
        Stream.concat(defined.stream(), changed.keySet().stream().map(id -> draft.table(id).name()))
            .distinct()
            .toList();
    draft.makeDelta(write.id(), write.label(), write.user(), names, rows, fingerprint);
  }

  /** Stops counting a table's changes up to a delta for each shard. */
  static void letGo(Draft draft, Table table, IntToLongFunction through) {
    Map<Long, Integer> byWrite = new HashMap<>();
    long freed = 0;
    for (int shard = 0; shard < table.shardCount(); shard++) {
      for (Change change : table.shards().get(shard).between(0, through.applyAsLong(shard))) {
        byWrite.merge(change.write(), 1, Integer::sum);
        freed += Backlog.weight(change);
      }
    }
    draft.backlog = draft.backlog.plus(table.id(), -freed);
    byWrite.forEach(
        (write, count) -> {
          int left = requireNonNull(draft.stages.get(write)) - count;
          draft.stages = left == 0 ? draft.stages.minus(write) : draft.stages.plus(write, left);
        });
  }
}
