package io.isochron.nodeapi;

import io.isochron.catalog.state.Patch;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the changes of a write's chunks come to, made one after another. A change that named only
 * some columns takes the others from the change before it, or the defaults after a delete.
 */
public final class ChangeFold {
  private final List<@Nullable Patch> patches;
  private final int[] ids;

  /** Every change, and then the defaults. */
  private final Batch all;

  private final LongVector ops;

  // For each change, its chunk, and the change to its key before it or -1.
  private final int[] chunkOf;
  private final int[] previous;

  /** The last change to each key, in key order. */
  private final int[] last;

  /**
   * Takes the changes to some keys, chunk by chunk in the order in which they take effect.
   *
   * @param patches for each chunk, that of its stream
   * @param defaults one row of the value columns that are wanted
   */
  public ChangeFold(List<Batch> changes, List<@Nullable Patch> patches, Batch defaults) {
    this.patches = patches;
    ids = ColumnIds.union(defaults.ids(), ColumnIds.KEY, ColumnIds.OP);
    chunkOf =
        IntStream.range(0, changes.size())
            .flatMap(i -> IntStream.range(0, changes.get(i).rows()).map(_ -> i))
            .toArray();
    all = Batch.concat(Stream.concat(changes.stream(), Stream.of(defaults)).toList());
    ops = all.longs(ColumnIds.OP);
    BytesVector keys = all.keys();
    int[] order = IntStream.range(0, chunkOf.length).toArray();
    KeySort.sort(keys, order, 0, order.length);
    previous = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      previous[order[i]] =
          i > 0 && keys.compare(order[i], keys, order[i - 1]) == 0 ? order[i - 1] : -1;
    }
    last = Arrays.copyOf(order, KeySort.keepLast(keys, order, 0, order.length));
  }

  /** One change for each key, in key order. */
  public Batch all() {
    return rows(last);
  }

  /** The same for the keys whose last change is an upsert of only some columns. */
  public Batch patched() {
    return rows(
        IntStream.of(last)
            .filter(row -> ops.get(row) == ColumnIds.UPSERT && patches.get(chunkOf[row]) != null)
            .toArray());
  }

  private Batch rows(int[] changes) {
    int defaultsRow = chunkOf.length;
    Vector[] columns = new Vector[ids.length];
    for (int column = 0; column < ids.length; column++) {
      boolean[] keeps = chunksThatKeep(ids[column]);
      int[] sources = changes.clone();
      for (int i = 0; i < sources.length; i++) {
        // A key's first change was filled from the committed row, and so stands as it is.
        while (sources[i] != defaultsRow
            && keeps[chunkOf[sources[i]]]
            && previous[sources[i]] >= 0) {
          int before = previous[sources[i]];
          sources[i] = ops.get(before) == ColumnIds.DELETE ? defaultsRow : before;
        }
      }
      columns[column] = all.column(ids[column]).select(sources, sources.length);
    }
    return new Batch(changes.length, ids, columns);
  }

  private boolean[] chunksThatKeep(int column) {
    boolean[] keeps = new boolean[patches.size()];
    for (int i = 0; i < keeps.length; i++) {
      Patch patch = patches.get(i);
      keeps[i] = patch != null && Collections.binarySearch(patch.kept(), column) >= 0;
    }
    return keeps;
  }
}
