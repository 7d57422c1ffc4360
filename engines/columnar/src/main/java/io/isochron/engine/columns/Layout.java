package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.DeltaGroup;
import io.isochron.engine.Scan;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * How one copy keeps the rows that have not yet moved to history: the part in which the column-wise
 * engines differ. Lists of pieces are oldest first. Calls overlap as those of {@link Copy} do.
 *
 * @param <P> a run, with whatever goes beside it
 */
public interface Layout<P extends Piece> {
  /** A column of deltas that a layout may keep in its pieces. It takes the id of changes' OP. */
  int OWN_DELTA = ColumnIds.OP;

  /** One delta being applied. */
  interface Apply<P> {
    /**
     * Takes in the next changes, and returns the rows that the delta's run stores for them. Both
     * are only lent.
     */
    Picked accept(Batch changes);

    /** What the delta does to the older pieces, which upkeep may have merged since it began. */
    default List<P> finish(List<P> pieces) {
      return pieces;
    }
  }

  P piece(Run run);

  Apply<P> apply(long delta, List<P> pieces);

  /** The same for several deltas. It accepts the group's last changes, as one batch. */
  Apply<P> apply(DeltaGroup group, List<P> pieces);

  /** The versions that a scan asks for, in cursors that are each ordered if the scan is. */
  List<BatchCursor> scan(List<P> pieces, Scan scan, long applied, LongConsumer memory);

  /** Answers the keys whose versions are here. The others are sought in history. */
  void lookup(List<P> pieces, Lookup lookup);

  /** Neighbours to merge for the sake of reads or memory, whatever their number; or none. */
  List<P> overdue(List<P> pieces);

  /**
   * The ordered versions of neighbouring pieces, with SYS_TO as far as they tell it. Those that are
   * {@code CURRENT} become the merged piece, and the rest go to history.
   *
   * @param oldest whether no piece comes before these
   */
  BatchCursor merge(List<P> pieces, Scan everything, boolean oldest);

  /** Brings a merged piece up to date with what was applied to its inputs after {@code delta}. */
  default P catchUp(P merged, List<P> inputs, long delta) {
    return merged;
  }

  /**
   * Has a checkpoint commit the side files that hold these pieces' state, new or kept from the last
   * one. If that throws, the last one's still count.
   */
  default void save(
      List<P> pieces, long applied, List<SideFile> saved, Consumer<List<SideFile>> commit) {
    commit.accept(saved);
  }

  /** The pieces as {@link #save} left them. */
  default List<P> load(List<Run> runs, List<SideFile> saved) {
    return runs.stream().map(this::piece).toList();
  }
}
