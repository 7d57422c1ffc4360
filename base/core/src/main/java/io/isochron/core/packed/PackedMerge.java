package io.isochron.core.packed;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted batches without unpacking them first. It takes one window of keys at a time, of
 * which each input has a range of rows. Sorting the keys gives every row its place, and each number
 * or dictionary code then goes from its bits straight to that place. A caller that hands its
 * batches back causes no allocation.
 */
public final class PackedMerge implements BatchCursor {
  /** A batch of at least one row, in key order with no key twice, and the memory it would take. */
  public record Input(PackedBatch batch, int unpackedBytes) {}

  private final int[] ids;
  private final int keyColumn;
  private final List<MergePart> parts;
  private final KeyWindows windows;
  private final @Nullable SharedDictionary[] dictionaries;

  /** For each column, whether its NULLs are those of the column before it. */
  private final boolean[] nullsRepeat;

  /** The rest of a window that came out larger than a batch may be. */
  private final Deque<Batch> slices = new ArrayDeque<>();

  private final List<Integer> active = new ArrayList<>();

  private final KeySort sorter = new KeySort();
  private final BytesVector near = new BytesVector(0);

  /** The length of every key, if all are packed as numbers; or else 0. */
  private final int numberLength;

  // The window's keys, in one form or the other.
  private final BytesVector keys = new BytesVector(0);
  private final LongVector numbers = new LongVector(0);
  private boolean sortedNumbers;

  /** The window's rows, once those that a later input overrides are gone. */
  private int rows;

  /** For each place, its row among the window's keys. */
  private int[] order = new int[0];

  /** For each row of each part in turn, its place; or {@link #rows} if it is overridden. */
  private int[] rowPlaces = new int[0];

  // The same for the values of the column in hand, and which places get none.
  private int[] places = new int[0];
  private int values;
  private byte[] nulls = new byte[0];
  private boolean anyNull;

  /** For each place, its value's number counting from 1, or 0 for NULL; if {@link #hasPicks}. */
  private int[] picks = new int[0];

  private boolean hasPicks;

  /** Written so that the compiler keeps the loads whose only purpose is to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  private PackedMerge(List<Input> inputs) {
    ids = inputs.getFirst().batch.ids();
    keyColumn = Arrays.binarySearch(ids, ColumnIds.KEY);
    parts = inputs.stream().map(input -> new MergePart(input.batch)).toList();
    windows = new KeyWindows(inputs, parts.stream().map(it -> it.columns[keyColumn]).toList());
    numberLength =
        parts.stream()
            .mapToInt(it -> it.columns[keyColumn].numberLength())
            .reduce((one, other) -> one == other ? one : 0)
            .orElseThrow();
    dictionaries = new SharedDictionary[ids.length];
    nullsRepeat = new boolean[ids.length];
    for (int i = 0; i < ids.length; i++) {
      int column = i;
      dictionaries[i] = ColumnIds.holdsBytes(ids[i]) ? SharedDictionary.of(parts, i) : null;
      nullsRepeat[i] =
          i > 0
              && parts.stream()
                  .allMatch(
                      it ->
                          it.columns[column].presence().isLike(it.columns[column - 1].presence()));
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
        : new PackedMerge(inputs);
  }

  @Override
  public @Nullable Batch next() {
    return next(null);
  }

  @Override
  public @Nullable Batch next(@Nullable Batch spent) {
    int[] ends = slices.isEmpty() ? windows.next() : null;
    if (ends != null) {
      Batch window = merge(ends, spent != null ? spent.vectors() : Batch.newVectors(ids, 0));
      for (int from = 0; from < rows; from += Batch.ROWS) {
        slices.add(window.slice(from, Math.min(rows, from + Batch.ROWS)));
      }
    }
    return slices.poll();
  }

  private Batch merge(int[] ends, Vector[] vectors) {
    sort(ends);
    for (int column = 0; column < ids.length; column++) {
      if (!nullsRepeat[column]) {
        placeValues(column);
      }
      vectors[column].truncate(0);
      switch (vectors[column]) {
        case LongVector out -> mergeLongs(column, out);
        case BytesVector out -> mergeStrings(column, out);
      }
      if (anyNull) {
        vectors[column].markNulls(nulls);
      }
    }
    return new Batch(rows, ids, vectors);
  }

  /** Takes the next window's keys and places its rows. */
  private void sort(int[] ends) {
    active.clear();
    int count = 0;
    for (int i = 0; i < ends.length; i++) {
      MergePart part = parts.get(i);
      part.from = part.to;
      part.to = ends[i];
      if (part.from < part.to) {
        active.add(i);
        count += part.to - part.from;
        touched += part.batch.touch(part.from, part.to);
      }
    }

    if (rowPlaces.length <= count) {
      int room = count + count / 8 + 1;
      rowPlaces = new int[room];
      order = new int[room];
      places = new int[room];
      picks = new int[room];
      nulls = new byte[room];
    }
    rows = numberLength > 0 ? sortNumbers(count) : -1;
    sortedNumbers = rows >= 0;
    if (!sortedNumbers) {
      rows = sortStrings();
    }
    int[] placed = rowPlaces;
    Arrays.fill(placed, 0, count, rows);
    for (int place = 0; place < rows; place++) {
      placed[order[place]] = place;
    }
  }

  private int sortNumbers(int count) {
    numbers.truncate(0);
    numbers.extend(rowPlaces.length);
    int at = 0;
    for (int i : active) {
      MergePart part = parts.get(i);
      part.columns[keyColumn].numbers().unpack(part.from, part.to, numbers.values(), at);
      at += part.to - part.from;
    }
    return sorter.lastOfEachNumber(numbers.values(), count, order);
  }

  private int sortStrings() {
    keys.truncate(0);
    for (int i : active) {
      MergePart part = parts.get(i);
      part.columns[keyColumn].unpackPresent(part.from, part.to, keys);
    }
    return sorter.lastOfEachKey(keys, order);
  }

  private void placeValues(int column) {
    values = 0;
    int first = 0;
    for (int i : active) {
      MergePart part = parts.get(i);
      part.present =
          part.columns[column]
              .presence()
              .keepPresent(part.from, part.to, rowPlaces, first, places, values);
      values += part.present;
      first += part.to - part.from;
    }
    hasPicks = false;
    anyNull = values < first;
    if (anyNull) {
      Arrays.fill(nulls, 0, rows, (byte) 1);
      for (int i = 0; i < values; i++) {
        nulls[places[i]] = 0;
      }
    }
  }

  private void mergeLongs(int column, LongVector out) {
    out.extend(rowPlaces.length); // Overridden rows have a place too.
    if (anyNull) {
      Arrays.fill(out.values(), 0, rows, 0);
    }
    int first = 0;
    for (int i : active) {
      MergePart part = parts.get(i);
      if (part.present > 0) {
        part.columns[column]
            .longs()
            .scatter(part.take(column), part.present, places, first, out.values());
        first += part.present;
      }
    }
    out.truncate(rows);
  }

  private void mergeStrings(int column, BytesVector out) {
    if (column == keyColumn && sortedNumbers) {
      NumberStrings.gather(numbers.values(), order, rows, numberLength, out);
      return;
    }
    if (column == keyColumn) {
      out.gather(keys, order, rows, longest(column));
      return;
    }
    SharedDictionary dictionary = dictionaries[column];
    if (dictionary != null) {
      mergeCodes(column, dictionary, out);
      return;
    }
    near.truncate(0);
    near.appendRoom(0);
    for (int i : active) {
      MergePart part = parts.get(i);
      int from = part.take(column);
      part.columns[column].unpackPresent(from, from + part.present, near);
    }
    if (!hasPicks) {
      hasPicks = true;
      Arrays.fill(picks, 0, rows, 0);
      for (int i = 0; i < values; i++) {
        picks[places[i]] = i + 1;
      }
    }
    out.gather(near, picks, rows, longest(column));
  }

  private void mergeCodes(int column, SharedDictionary dictionary, BytesVector out) {
    int[] codes = out.codes().length > rows ? out.codes() : new int[rowPlaces.length];
    Arrays.fill(codes, 0, rows, 0);
    int first = 0;
    for (int i : active) {
      MergePart part = parts.get(i);
      DictionaryStrings strings = part.columns[column].dictionary();
      if (strings != null) {
        int from = part.take(column);
        int start = dictionary.starts()[i];
        strings
            .codes()
            .scatter(from, part.present, dictionary.codes(), start, places, first, codes);
        first += part.present;
      }
    }
    out.gather(dictionary.entries(), codes, rows, dictionary.longest());
    out.withCodes(codes, dictionary.entries().size());
  }

  private int longest(int column) {
    int longest = 0;
    for (int i : active) {
      longest = Math.max(longest, parts.get(i).columns[column].longest());
    }
    return longest;
  }
}
