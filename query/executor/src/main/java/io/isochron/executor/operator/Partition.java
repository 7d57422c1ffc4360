package io.isochron.executor.operator;

import io.isochron.executor.plan.WindowCall;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Some sorted rows with equal PARTITION BY keys, and their groups of peers. Rows count from 0. */
final class Partition {
  private final int first;
  private final int[] groupOfRow;

  /** Where each group starts, then where the last one ends. */
  private final int[] groupStarts;

  /** Covers the sorted rows {@code first} up to {@code end}. */
  Partition(int first, int end, IntPredicate isPeerOfPrevious) {
    this.first = first;
    groupOfRow = new int[end - first];
    int[] starts = new int[end - first + 1];
    int group = 0;
    for (int row = 1; row < groupOfRow.length; row++) {
      if (!isPeerOfPrevious.test(first + row)) {
        starts[++group] = row;
      }
      groupOfRow[row] = group;
    }
    starts[group + 1] = groupOfRow.length;
    groupStarts = Arrays.copyOf(starts, group + 2);
  }

  /** Where row 0 lies among all the sorted rows. */
  int first() {
    return first;
  }

  int size() {
    return groupOfRow.length;
  }

  int group(int row) {
    return groupOfRow[row];
  }

  int peersStart(int row) {
    return groupStarts[groupOfRow[row]];
  }

  int peersEnd(int row) {
    return groupStarts[groupOfRow[row] + 1];
  }

  int frameStart(WindowCall.Frame frame, int row) {
    Long offset = frame.start();
    return offset == null ? 0 : boundary(frame.unit(), row, offset, 0);
  }

  /** The row after the frame, which is never before its start. */
  int frameEnd(WindowCall.Frame frame, int row) {
    Long offset = frame.end();
    return offset == null
        ? size()
        : Math.max(boundary(frame.unit(), row, offset, 1), frameStart(frame, row));
  }

  private int boundary(WindowCall.Unit unit, int row, long offset, int past) {
    long distance = (long) Math.clamp(offset, -size() - 1, size()) + past;
    return switch (unit) {
      case ROWS -> Math.clamp(row + distance, 0, size());
      case GROUPS -> groupStarts[Math.clamp(groupOfRow[row] + distance, 0, groupStarts.length - 1)];
    };
  }
}
