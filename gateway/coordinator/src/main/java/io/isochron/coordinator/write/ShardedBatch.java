package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNullElseGet;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.BufferPool;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes that have been dealt out to their shards. That is done while they are still in the cache;
 * collecting a shard from many batches later takes only bulk copies.
 */
public final class ShardedBatch {
  /** What a batch leaves for a later one. */
  static final class Room {
    /** The values of all columns of each form: by column, and within that by shard. */
    private long[] longs = {};

    /** Longs that fit in half the room. Memory is what a large write waits for. */
    private int[] ints = {};

    private BytesVector strings = new BytesVector(0);

    long byteSize() {
      return (long) Long.BYTES * longs.length
          + (long) Integer.BYTES * (ints.length + strings.offsets().length)
          + strings.data().length;
    }
  }

  /** Where a column's values lie in the room. A NULL takes only its bit. */
  private static final class Column {

    int count;
    int first;

    /** Of strings. */
    int longest;

    boolean isNarrow;

    /** Neighbours that are NULL in the same rows are of one group, and share their bits. */
    int group;

    Column(Vector values, long[] given) {

      for (int word = 0; word < given.length; word++) {

        count += Long.bitCount(given[word]);
      }

      if (values instanceof LongVector numbers) {
        isNarrow = fitInInts(numbers.values(), numbers.size());
      } else {
        longest = longest(((BytesVector) values).offsets(), values.size());
      }
    }

    private static boolean fitInInts(long[] values, int size) {
      long upper = 0;
      for (int row = 0; row < size; row++) {
        upper |= values[row] - Integer.MIN_VALUE;
      }
      return upper >>> Integer.SIZE == 0;
    }

    private static int longest(int[] offsets, int size) {
      int longest = 0;
      for (int row = 0; row < size; row++) {
        longest = Math.max(longest, offsets[row + 1] - offsets[row]);
      }
      return longest;
    }
  }

  /** Smaller batches would waste the room that large ones have left. */
  private static final int LEAST_POOLED_BYTES = 256 << 10;

  // About what the objects take, apart from the values.
  private static final int BATCH_BYTES = 256;
  private static final int SHARD_BYTES = Integer.BYTES + Short.BYTES;
  private static final int COLUMN_BYTES = 48;

  private static final BufferPool<Reordering> REORDERINGS =
      new BufferPool<>(Runtime.getRuntime().maxMemory() / 256);

  private final int rows;
  private final int[] ids;
  private final int[] starts;
  private final long byteSize;
  private final Room room;
  private final @Nullable BufferPool<Room> home;

  private final Column[] columns;

  /** For each shard that has rows, its place among those. */
  private short[] ranks = {};

  // For each of those shards; the first has one more place, for the end.
  private int[] firstWords = {};
  private long[] shardBytes = {};

  // By shard, so that a packer reads them in one sweep: the place and the number of each column's
  // values, and for each group a bit for each row that has a value.
  private int[] spans = {};
  private long[] present = {};
  private int groups;

  private long memoryBytes;

  private ShardedBatch(
      Batch changes, ByShard byShard, @Nullable BufferPool<Room> home, Reordering reordering) {
    rows = changes.rows();
    ids = changes.ids();
    starts = byShard.starts();
    byteSize = changes.byteSize();
    columns = new Column[ids.length];
    room = requireNonNullElseGet(home == null ? null : home.take(), Room::new);
    this.home = home;
    if (rows > 0) {
      deal(changes.vectors(), byShard, reordering);
    }
    memoryBytes += room.byteSize() + BATCH_BYTES + (long) COLUMN_BYTES * ids.length;
    memoryBytes += (long) SHARD_BYTES * shardCount();
  }

  /**
   * Passes on some changes in order, in pieces of one row or of no more than a batch's usual size.
   */
  static void inPieces(Batch changes, Consumer<Batch> sink) {
    if (changes.rows() <= 1 || changes.byteSize() <= Batch.BYTES) {
      sink.accept(changes);
    } else {
      inPieces(changes.slice(0, changes.rows() / 2), sink);
      inPieces(changes.slice(changes.rows() / 2, changes.rows()), sink);
    }
  }

  /** A copy of these changes. */
  public static ShardedBatch of(Batch changes, Sharding sharding) {
    return of(changes, ByShard.of(changes.keys(), sharding));
  }

  /** The same, in shards that need not be those of their keys. */
  static ShardedBatch of(Batch changes, ByShard byShard) {
    return new ShardedBatch(changes, byShard, null, new Reordering());
  }

  /** A copy in memory that, if there is much, is used again once the rows have been packed. */
  static ShardedBatch of(Batch changes, Sharding sharding, BufferPool<Room> spares) {
    if (changes.byteSize() < LEAST_POOLED_BYTES) {
      return of(changes, sharding);
    }
    Reordering reordering = requireNonNullElseGet(REORDERINGS.take(), Reordering::new);
    ShardedBatch sharded =
        new ShardedBatch(changes, ByShard.of(changes.keys(), sharding), spares, reordering);
    REORDERINGS.give(reordering, reordering.byteSize());
    return sharded;
  }

  private void deal(Vector[] vectors, ByShard byShard, Reordering reordering) {
    int[] touched = IntStream.range(0, shardCount()).filter(shard -> rowsOf(shard) > 0).toArray();
    ranks = new short[shardCount()];
    for (short rank = 0; rank < touched.length; rank++) {
      ranks[touched[rank]] = rank;
    }
    shardBytes = new long[touched.length];
    firstWords = place(touched, byShard.rows(), reordering);

    long[][] given = new long[vectors.length][];
    Arrays.setAll(given, column -> presentBits(vectors[column]));
    Arrays.setAll(columns, column -> new Column(vectors[column], given[column]));
    makeRoom(vectors);
    for (int i = 1; i < columns.length; i++) {
      columns[i].group = columns[i - 1].group + (Arrays.equals(given[i], given[i - 1]) ? 0 : 1);
    }

    groups = columns[columns.length - 1].group + 1;
    present = new long[groups * firstWords[touched.length]];
    spans = new int[2 * touched.length * columns.length];
    memoryBytes += (long) Long.BYTES * present.length + (long) Integer.BYTES * spans.length;

    int[] firstValues = new int[touched.length + 1];
    for (int i = 0; i < columns.length; i++) {
      if (i == 0 || columns[i].group != columns[i - 1].group) {
        follow(given[i], columns[i].group, reordering, firstValues);
      }
      copy(vectors[i], reordering.picks, i, firstValues);
    }
  }

  /** Leaves the rows that have values in the reordering's picks, and where each shard's begin. */
  private void follow(long[] given, int group, Reordering reordering, int[] firstValues) {
    reordering.clear();
    for (int word = 0; word < given.length; word++) {
      reordering.markRows(given[word], word * Long.SIZE);
    }

    for (int rank = 0; rank < shardBytes.length; rank++) {
      int from = firstWords[rank];
      int to = firstWords[rank + 1];
      firstValues[rank + 1] = reordering.pick(from, to, firstValues[rank]);
      for (int word = from, at = firstWord(rank, group); word < to; word++) {
        present[at++] = reordering.present[word];
      }
    }
  }

  private int firstWord(int rank, int group) {
    return groups * firstWords[rank] + group * (firstWords[rank + 1] - firstWords[rank]);
  }

  private void copy(Vector values, int[] picks, int place, int[] firstValues) {
    Column column = columns[place];
    if (values instanceof BytesVector strings) {
      room.strings.gather(strings, picks, column.count, column.longest);
    } else if (column.isNarrow) {
      gather(((LongVector) values).values(), picks, column.count, room.ints, column.first);
    } else {
      gather(((LongVector) values).values(), picks, column.count, room.longs, column.first);
    }

    int[] offsets = room.strings.offsets();
    for (int rank = 0; rank < shardBytes.length; rank++) {
      int from = column.first + firstValues[rank];
      int to = column.first + firstValues[rank + 1];
      spans[2 * (rank * columns.length + place)] = from;
      spans[2 * (rank * columns.length + place) + 1] = to - from;
      shardBytes[rank] +=
          (long) Long.BYTES * (to - from + firstWords[rank + 1] - firstWords[rank])
              + (values instanceof BytesVector ? offsets[to] - offsets[from] : 0);
    }
  }

  private static void gather(long[] values, int[] picks, int count, long[] out, int at) {
    for (int i = 0; i < count; i++) {
      out[at + i] = values[picks[i]];
    }
  }

  private static void gather(long[] values, int[] picks, int count, int[] out, int at) {
    for (int i = 0; i < count; i++) {
      out[at + i] = (int) values[picks[i]];
    }
  }

  private long[] presentBits(Vector column) {
    long[] bits = new long[Reordering.words(rows)];
    for (int word = 0; word < bits.length; word++) {
      bits[word] = column.presentBits(word * Long.SIZE);
    }
    return bits;
  }

  private void makeRoom(Vector[] vectors) {
    int longs = 0;
    int ints = 0;
    int strings = 0;
    int bytes = 0;
    int slack = 0;
    for (int i = 0; i < columns.length; i++) {
      Column column = columns[i];
      if (vectors[i] instanceof BytesVector text) {
        column.first = strings;
        strings += column.count;
        int length = text.end(rows - 1) - text.start(0);
        bytes += length;
        // Gathering short strings asks for room as if each were the longest.
        long asked = column.longest <= 3 * Long.BYTES ? (long) column.longest * column.count : 0;
        slack = (int) Math.max(slack, asked - length);
      } else if (column.isNarrow) {
        column.first = ints;
        ints += column.count;
      } else {
        column.first = longs;
        longs += column.count;
      }
    }

    room.longs = room.longs.length < longs ? new long[withMargin(longs)] : room.longs;
    room.ints = room.ints.length < ints ? new int[withMargin(ints)] : room.ints;
    if (room.strings.offsets().length <= strings
        || room.strings.data().length < bytes + slack + 3 * Long.BYTES) {
      room.strings = new BytesVector(withMargin(strings), withMargin(bytes + slack));
    }
    room.strings.truncate(0);
  }

  /** A room that is used again should do for a slightly larger batch. */
  private int withMargin(int size) {
    return home == null ? size : size + size / 16;
  }

  /** Gives each shard's rows places from a new word on, and returns those words and the end. */
  private int[] place(int[] shards, int[] order, Reordering reordering) {
    int[] firstWords = new int[shards.length + 1];
    for (int i = 0; i < shards.length; i++) {
      firstWords[i + 1] = firstWords[i] + Reordering.words(rowsOf(shards[i]));
    }
    reordering.resize(rows, Long.SIZE * firstWords[shards.length]);
    for (int i = 0; i < shards.length; i++) {
      int shift = Long.SIZE * firstWords[i] - starts[shards[i]];
      for (int at = starts[shards[i]], end = starts[shards[i] + 1]; at < end; at++) {
        reordering.places[order[at]] = shift + at;
      }
    }
    return firstWords;
  }

  public int rows() {
    return rows;
  }

  int columns() {
    return ids.length;
  }

  /** As {@link Batch#byteSize} of the changes. */
  long byteSize() {
    return byteSize;
  }

  /** The memory that it takes. */
  long memoryBytes() {
    return memoryBytes;
  }

  /** The memory that a shard's rows take once they are collected. */
  long memoryBytesOf(int shard) {
    return rowsOf(shard) == 0 ? 0 : shardBytes[ranks[shard]];
  }

  /** The shards that have rows in any of these, which are of one table. */
  static int[] shardsOf(List<ShardedBatch> batches) {
    return IntStream.range(0, batches.getFirst().shardCount())
        .filter(shard -> batches.stream().anyMatch(batch -> batch.rowsOf(shard) > 0))
        .toArray();
  }

  int rowsOf(int shard) {
    return starts[shard + 1] - starts[shard];
  }

  int shardCount() {
    return starts.length - 1;
  }

  /**
   * Appends the values of a column that are not NULL in a shard's rows, of which there are some.
   */
  void collect(int place, int shard, Vector into) {
    Column column = columns[place];
    int span = 2 * (ranks[shard] * columns.length + place);
    int from = spans[span];
    int count = spans[span + 1];
    if (!(into instanceof LongVector numbers)) {
      into.appendRange(room.strings, from, from + count);
      return;
    }

    int at = numbers.extend(count);
    long[] out = numbers.values();
    if (column.isNarrow) {
      int[] in = room.ints;
      for (int i = 0; i < count; i++) {
        out[at + i] = in[from + i];
      }
    } else {
      System.arraycopy(room.longs, from, out, at, count);
    }
  }

  /** No string of a column is longer. */
  int longest(int place) {
    return columns[place].longest;
  }

  /**
   * Marks those same values, numbered from {@code value} on, for rows that are numbered from {@code
   * firstRow} on. Returns the next value's number.
   */
  int markValues(int place, int shard, int firstRow, int value, Reordering reordering) {
    int first = firstWord(ranks[shard], columns[place].group);
    int next = value;
    for (int word = 0; word < Reordering.words(rowsOf(shard)); word++) {
      next = reordering.markValues(present[first + word], firstRow + word * Long.SIZE, next);
    }
    return next;
  }

  /** A column's place in this batch; negative if it is left out, and so NULL. */
  int column(int id, int likely) {
    return likely < ids.length && ids[likely] == id ? likely : Arrays.binarySearch(ids, id);
  }

  /** Whether two columns, by their places, are known to be NULL in the same rows. */
  boolean areAlike(int column, int other) {
    return column < 0 || other < 0
        ? column < 0 && other < 0
        : columns[column].group == columns[other].group;
  }

  /** Nothing may read the rows after this. */
  void release() {
    if (home != null) {
      home.give(room, memoryBytes);
    }
  }
}
