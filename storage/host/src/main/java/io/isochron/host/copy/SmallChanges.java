package io.isochron.host.copy;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.host.stage.ShardStage;
import io.isochron.host.stage.StageMerge;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies one copy's small changes: all that have gathered at once, and with the redo log in place
 * of a checkpoint. One thread at a time.
 */
final class SmallChanges {
  private static final int MOST_CHANGES_A_GROUP = 256;
  private static final int MOST_BYTES_A_GROUP = 256 << 10;

  /**
   * Every copy may hold a group at once, and rows that share most of their bytes pack to little.
   */
  private static final int MOST_UNPACKED_BYTES = 512 << 10;

  // A copy that is this busy does not wait for its turn to checkpoint, and so to merge.
  private static final int GROUPS_A_CHECKPOINT = 256;
  private static final int BYTES_A_CHECKPOINT = 1 << 20;

  private final HostServices context;
  private final CopyId id;
  private final CopySlot slot;
  private final Upkeep upkeep;
  private int groups;
  private long bytes;

  SmallChanges(HostServices context, CopyId id, CopySlot slot, Upkeep upkeep) {
    this.context = context;
    this.id = id;
    this.slot = slot;
    this.upkeep = upkeep;
  }

  /**
   * Applies the first of some pending changes, which is small, and what it can of the others.
   * Returns false, having applied none, if it turns out to be small only while packed.
   */
  boolean applyFirstOf(Table table, List<Change> pending) {
    List<Change> group = new ArrayList<>();
    List<ShardStage> stages = new ArrayList<>();
    long groupBytes = 0;
    long unpackedBytes = 0;
    for (Change change : aGroupOf(pending)) {
      if (!change.isSmall() || groupBytes > MOST_BYTES_A_GROUP) {
        break;
      }
      try {
        if (change.isWithheld()) {
          throw SqlState.UNAVAILABLE.error("the shard has left this node");
        }
        ShardStage stage = change.rows() != null ? null : context.fetcher().complete(id, change);
        unpackedBytes += stage == null ? 0 : StageMerge.unpackedBytes(stage, change.manifest());
        if (unpackedBytes > MOST_UNPACKED_BYTES) {
          break;
        }
        group.add(stage == null ? change : fromStage(table, change, stage, stages));
      } catch (IsochronException e) {
        if (group.isEmpty()) {
          throw e;
        }
        break; // The next turn begins with this change, and reports why it is stuck.
      }
      groupBytes += change.manifest().bytes();
    }
    if (group.isEmpty()) {
      return false;
    }
    context.throttle().pass(group.stream().mapToLong(it -> it.manifest().rows()).sum());
    apply(table, group);
    stages.forEach(ShardStage::uncache);
    groups++;
    bytes += groupBytes;
    if (!context.redo().offer(id, group)
        || groups >= GROUPS_A_CHECKPOINT
        || bytes >= BYTES_A_CHECKPOINT) {
      groups = 0;
      bytes = 0;
      upkeep.soon();
    }
    return true;
  }

  /** Applies some of what the redo log has after a delta. Returns false if it has nothing. */
  boolean redo(Table table, long applied) {
    List<Change> logged = context.redo().after(id, applied);
    if (!logged.isEmpty()) {
      apply(table, aGroupOf(logged));
    }
    return !logged.isEmpty();
  }

  private static List<Change> aGroupOf(List<Change> changes) {
    return changes.subList(0, Math.min(changes.size(), MOST_CHANGES_A_GROUP));
  }

  private Change fromStage(Table table, Change change, ShardStage stage, List<ShardStage> used) {
    Table.Columns made = table.columnsMadeBy(change.delta());
    Change carrying = change.with(context.merge().packed(stage, change.manifest(), made));
    used.add(stage);
    return carrying;
  }

  private void apply(Table table, List<Change> group) {
    long began = context.scheduler().nanoTime();
    context.scheduler().run(Scheduler.Pool.WRITE, () -> applyInOneTurn(table, group));
    context.rounds().spent(context.scheduler().nanoTime() - began);
  }

  private void applyInOneTurn(Table table, List<Change> group) {
    List<Copy.Delta> deltas = group.stream().map(SmallChanges::unpack).toList();
    slot.change(copy -> copy.applyAcross(table::schemaAt, deltas));
  }

  private static Copy.Delta unpack(Change change) {
    PackedBatch rows = PackedBatch.wrap(new ByteSource(requireNonNull(change.rows())));
    return new Copy.Delta(change.delta(), rows.unpack());
  }
}
