package io.isochron.core.packed;

import java.util.Arrays;

/** One input of a {@link PackedMerge}, and its part of the window in hand. */
final class MergePart {
  final PackedBatch batch;
  final PackedVector[] columns;

  /** For each column, how many values that are not NULL lie before the window. */
  private final int[] passed;

  /** Its rows in the window. */
  int from;

  int to;

  /** Of those, how many are not NULL in the column in hand. */
  int present;

  MergePart(PackedBatch batch) {
    this.batch = batch;
    columns = new PackedVector[batch.ids().length];
    Arrays.setAll(columns, batch::column);
    passed = new int[columns.length];
  }

  /** Passes over a column's values in the window, and returns the index of the first. */
  int take(int column) {
    passed[column] += present;
    return passed[column] - present;
  }
}
