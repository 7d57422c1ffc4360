package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Shards;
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
    private final @Nullable ShardPiece[] pieces = new ShardPiece[Shards.COUNT];
  }

  /** Smaller batches would waste the room that large ones have left. */
  private static final int LEAST_POOLED_BYTES = 256 << 10;

  private static final BufferPool<Reordering> REORDERINGS =
      new BufferPool<>(Runtime.getRuntime().maxMemory() / 256);

  private final int rows;
  private final int[] ids;
  private final int[] starts;
  private final long byteSize;
  private final Room room;
  private final @Nullable BufferPool<Room> home;

  /** For each column, the first that is known to be NULL in the same rows. */
  private final int[] likes;

  private long memoryBytes;

  private ShardedBatch(
      Batch changes, Sharding sharding, @Nullable BufferPool<Room> home, Reordering reordering) {
    ByShard byShard = ByShard.of(changes.keys(), sharding);
    rows = changes.rows();
    ids = changes.ids();
    starts = byShard.starts();
    byteSize = changes.byteSize();
    likes = new int[ids.length];
    room = requireNonNullElseGet(home == null ? null : home.take(), Room::new);
    this.home = home;
    if (rows > 0) {
      deal(changes.vectors(), byShard, reordering);
    }
    for (ShardPiece piece : room.pieces) {
      memoryBytes += piece == null ? 0 : piece.capacityBytes();
    }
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
    return new ShardedBatch(changes, sharding, null, new Reordering());
  }

  /** A copy in memory that, if there is much, is used again once the rows have been packed. */
  static ShardedBatch of(Batch changes, Sharding sharding, BufferPool<Room> spares) {
    if (changes.byteSize() < LEAST_POOLED_BYTES) {
      return of(changes, sharding);
    }
    Reordering reordering = requireNonNullElseGet(REORDERINGS.take(), Reordering::new);
    ShardedBatch sharded = new ShardedBatch(changes, sharding, spares, reordering);
    REORDERINGS.give(reordering, reordering.byteSize());
    return sharded;
  }

  private void deal(Vector[] columns, ByShard byShard, Reordering reordering) {
    int[] shards = IntStream.range(0, Shards.COUNT).filter(shard -> rowsOf(shard) > 0).toArray();
    long[][] present = new long[columns.length][];
    Arrays.setAll(present, column -> presentBits(columns[column]));
    beginPieces(shards, columns, present);
    int[] firstWords = place(shards, byShard.rows(), reordering);
    int[] firstPicks = new int[shards.length + 1];
    for (int column = 0; column < columns.length; column++) {
      boolean isLikeLast = column > 0 && Arrays.equals(present[column], present[column - 1]);
      likes[column] = isLikeLast ? likes[column - 1] : column;
      if (!isLikeLast) {
        reordering.clear();
        for (int word = 0; word < present[column].length; word++) {
          reordering.markRows(present[column][word], word * Long.SIZE);
        }
        for (int i = 0; i < shards.length; i++) {
          firstPicks[i + 1] = reordering.pick(firstWords[i], firstWords[i + 1], firstPicks[i]);
        }
      }
      // The rows that are picked have values, so their marks need not be carried along.
      Vector values =
          columns[column] instanceof BytesVector strings
              ? new BytesVector(strings.data(), strings.offsets(), rows)
              : columns[column];
      for (int i = 0; i < shards.length; i++) {
        piece(shards[i])
            .add(
                reordering.present,
                firstWords[i],
                values,
                reordering.picks,
                firstPicks[i],
                firstPicks[i + 1]);
      }
    }
  }

  private long[] presentBits(Vector column) {
    long[] bits = new long[Reordering.words(rows)];
    for (int word = 0; word < bits.length; word++) {
      bits[word] = column.presentBits(word * Long.SIZE);
    }
    return bits;
  }

  private void beginPieces(int[] shards, Vector[] columns, long[][] present) {
    long longs = 0;
    long strings = 0;
    long bytes = 0;
    for (int column = 0; column < columns.length; column++) {
      int values = 0;
      for (long bits : present[column]) {
        values += Long.bitCount(bits);
      }
      if (columns[column] instanceof BytesVector text) {
        strings += values;
        bytes += text.end(rows - 1) - text.start(0);
      } else {
        longs += values;
      }
    }
    for (int shard : shards) {
      int share = rowsOf(shard);
      room.pieces[shard] = requireNonNullElseGet(room.pieces[shard], ShardPiece::new);
      piece(shard)
          .begin(
              share,
              columns.length,
              (int) (longs * share / rows),
              (int) (strings * share / rows),
              (int) (bytes * share / rows));
    }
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

  /** The part of that memory which holds a shard's rows. */
  long memoryBytesOf(int shard) {
    return rowsOf(shard) == 0 ? 0 : piece(shard).capacityBytes();
  }

  /** The shards that have rows in any of these. */
  static int[] shardsOf(List<ShardedBatch> batches) {
    return IntStream.range(0, Shards.COUNT)
        .filter(shard -> batches.stream().anyMatch(batch -> batch.rowsOf(shard) > 0))
        .toArray();
  }

  int rowsOf(int shard) {
    return starts[shard + 1] - starts[shard];
  }

  /** That of a shard which has rows. */
  ShardPiece piece(int shard) {
    return requireNonNull(room.pieces[shard]);
  }

  /** A column's place in the pieces; negative if it is left out, and so NULL. */
  int column(int id, int likely) {
    return likely < ids.length && ids[likely] == id ? likely : Arrays.binarySearch(ids, id);
  }

  /** Whether two columns, by their places, are known to be NULL in the same rows. */
  boolean areAlike(int column, int other) {
    return column < 0 || other < 0 ? column < 0 && other < 0 : likes[column] == likes[other];
  }

  /** Nothing may read the rows after this. */
  void release() {
    if (home != null) {
      home.give(room, memoryBytes);
    }
  }
}
