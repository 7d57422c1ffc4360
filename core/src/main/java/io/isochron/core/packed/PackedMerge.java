package io.isochron.core.packed;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted batches without unpacking them first. It takes one window of keys at a time: each
 * input's part of it is a range of rows, and a column's ranges are unpacked side by side and put in
 * order while they are in the cache.
 */
public final class PackedMerge implements BatchCursor {
  /** A batch of at least one row, in key order with no key twice, and the memory it would take. */
  public record Input(PackedBatch batch, int unpackedBytes) {}

  /** One input, and its part of the window in hand. */
  private static final class Part {
    final PackedBatch batch;
    final PackedVector[] columns;

    /** For each column, how many values that are not NULL lie before the window. */
    final int[] passed;

    int from;
    int to;

    /** Of the rows in the window, those that are not NULL in the column in hand. */
    int present;

    Part(PackedBatch batch) {
      this.batch = batch;
      columns = new PackedVector[batch.ids().length];
      Arrays.setAll(columns, batch::column);
      passed = new int[columns.length];
    }
  }

  private final int[] ids;
  private final int keyColumn;
  private final List<Part> parts;
  private final KeyWindows windows;

  /** For each column, whether its NULLs are those of the column before it. */
  private final boolean[] nullsRepeat;

  private final BytesVector keys = new BytesVector(0);
  private final LongVector nearLongs = new LongVector(0);
  private final BytesVector nearBytes = new BytesVector(0);
  private int[] numbers = new int[0];
  private int[] places = new int[0];

  /** Written so that the compiler keeps the loads whose only purpose is to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  private PackedMerge(List<Input> inputs) {
    ids = inputs.getFirst().batch.ids();
    keyColumn = Arrays.binarySearch(ids, ColumnIds.KEY);
    parts = inputs.stream().map(input -> new Part(input.batch)).toList();
    windows = new KeyWindows(inputs, parts.stream().map(it -> it.columns[keyColumn]).toList());
    nullsRepeat = new boolean[ids.length];
    for (int i = 1; i < ids.length; i++) {
      int column = i;
      nullsRepeat[i] =
          parts.stream()
              .allMatch(
                  it -> it.columns[column].presence().isLike(it.columns[column - 1].presence()));
    }
  }

  /** For each key, the row of the last input that has it. All inputs have the same columns. */
  public static BatchCursor lastOfEachKey(List<Input> inputs) {
    Input first = inputs.getFirst();
    invariant(
        inputs.stream().allMatch(it -> Arrays.equals(it.batch.ids(), first.batch.ids())),
        "merged batches have the same columns");
    return inputs.size() == 1
            && first.batch.rows() <= Batch.ROWS
            && first.unpackedBytes <= Batch.BYTES
        ? BatchCursor.of(List.of(first.batch.unpack()))
        : inSlices(new PackedMerge(inputs));
  }

  /** A window's size is only an estimate, and may pass {@link Batch#ROWS}. */
  private static BatchCursor inSlices(BatchCursor windows) {
    List<Batch> slices = new ArrayList<>();
    return () -> {
      Batch window = slices.isEmpty() ? windows.next() : null;
      for (int from = 0; window != null && from < window.rows(); from += Batch.ROWS) {
        slices.add(window.slice(from, Math.min(window.rows(), from + Batch.ROWS)));
      }
      return slices.isEmpty() ? null : slices.removeFirst();
    };
  }

  @Override
  public @Nullable Batch next() {
    int[] ends = windows.next();
    if (ends == null) {
      return null;
    }
    List<Part> active = new ArrayList<>();
    keys.truncate(0);
    for (int i = 0; i < ends.length; i++) {
      Part part = parts.get(i);
      part.from = part.to;
      part.to = ends[i];
      if (part.from < part.to) {
        active.add(part);
        touched += part.batch.touch(part.from, part.to);
      }
    }
    active.forEach(part -> part.columns[keyColumn].unpackPresent(part.from, part.to, keys));
    int[] order = KeySort.order(keys);
    int rows = KeySort.keepLast(keys, order, 0, order.length);
    if (numbers.length < order.length) {
      numbers = new int[order.length];
      places = new int[order.length];
    }

    Vector[] vectors = new Vector[ids.length];
    boolean anyNull = false;
    for (int column = 0; column < ids.length; column++) {
      if (!nullsRepeat[column]) {
        anyNull = findPlaces(active, column, order, rows);
      }
      vectors[column] =
          column == keyColumn
              ? keys.select(order, rows)
              : unpack(active, column, anyNull).select(anyNull ? places : order, rows);
    }
    return new Batch(rows, ids, vectors);
  }

  /**
   * Returns whether any row of the window is NULL in a column, and if so fills {@link #places} with
   * where each ordered row's value will be once unpacked.
   */
  private boolean findPlaces(List<Part> active, int column, int[] order, int rows) {
    int last = 0;
    int at = 0;
    for (Part part : active) {
      part.present =
          part.columns[column].presence().number(part.from, part.to, last, numbers, at) - last;
      last += part.present;
      at += part.to - part.from;
    }
    for (int i = 0; i < rows && last < at; i++) {
      places[i] = numbers[order[i]];
    }
    return last < at;
  }

  /** The window's values side by side. All its NULLs share the first place. */
  private Vector unpack(List<Part> active, int column, boolean anyNull) {
    Vector near = ColumnIds.holdsBytes(ids[column]) ? nearBytes : nearLongs;
    near.truncate(0);
    near.appendNulls(anyNull ? 1 : 0);
    for (Part part : active) {
      int from = part.passed[column];
      part.passed[column] += part.present;
      part.columns[column].unpackPresent(from, from + part.present, near);
    }
    return near;
  }
}
