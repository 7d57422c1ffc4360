package io.isochron.core.packed;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts several sorted lists of keys at the same keys, so that the rows between two cuts make about
 * one batch. The cuts come from a sorted sample of every list.
 */
final class KeyWindows {
  private static final int LONGEST_STRIDE = 32;

  /** Under a batch by enough that few windows overshoot it. */
  private static final int WINDOW_ROWS = Batch.ROWS * 15 / 16;

  private final List<PackedVector> lists;
  private final int[] strides;
  private final long[] rowBytes;
  private final BytesVector samples = new BytesVector(0);
  private final LongVector listOfSample = new LongVector(0);
  private final int[] order;

  /** For each list, how many of its samples lie before the cut. */
  private final int[] sampled;

  private final int[] ends;
  private int next;

  KeyWindows(List<PackedMerge.Input> inputs, List<PackedVector> lists) {
    this.lists = lists;
    strides = new int[lists.size()];
    rowBytes = new long[lists.size()];
    sampled = new int[lists.size()];
    ends = new int[lists.size()];
    for (int list = 0; list < lists.size(); list++) {
      int rows = lists.get(list).rows();
      rowBytes[list] = 1L + inputs.get(list).unpackedBytes() / rows;
      // A window may hold a stride more than was counted from every list, which wide rows shorten.
      strides[list] = Math.clamp(Batch.BYTES / rowBytes[list] / lists.size(), 1, LONGEST_STRIDE);
      int[] picked = new int[Math.ceilDiv(rows, strides[list])];
      for (int i = 0; i < picked.length; i++) {
        picked[i] = i * strides[list];
        listOfSample.append(list);
      }
      samples.appendRange(lists.get(list).select(picked, picked.length), 0, picked.length);
    }
    order = KeySort.order(samples);
  }

  /**
   * Where the next window, which is not empty, ends in each list; or null. Valid until the next
   * call.
   */
  int @Nullable [] next() {
    if (next == order.length) {
      return null;
    }
    int rows = 0;
    long bytes = 0;
    while (next < order.length
        && (rows < WINDOW_ROWS && bytes < Batch.BYTES
            || samples.compare(order[next - 1], samples, order[next]) == 0)) {
      int list = (int) listOfSample.get(order[next++]);
      int covered =
          Math.min(strides[list], lists.get(list).rows() - sampled[list]++ * strides[list]);
      rows += covered;
      bytes += covered * rowBytes[list];
    }
    byte[] cut = next < order.length ? samples.get(order[next]) : null;
    for (int list = 0; list < ends.length; list++) {
      // The list's last sample before the cut is below it, and its next one is not.
      int high = Math.min(lists.get(list).rows(), sampled[list] * strides[list]);
      int low = Math.max(ends[list], (sampled[list] - 1) * strides[list]);
      ends[list] = cut == null ? high : lists.get(list).lowerBound(cut, low, high);
    }
    return ends;
  }
}
