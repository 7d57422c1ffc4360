package io.isochron.engine.column;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of some deltas on one segment, chunk by chunk: on the heap, or as neighbouring blocks
 * of a file. Immutable.
 */
final class Sheet {
  private static final int MOST_READ_AHEAD = 64 << 10;
  private static final int FRAMING_BYTES = (int) new BlockRef(0, 0).end();

  /** No stamp here is of a later delta. */
  final long lastDelta;

  /** The number of its file, or 0 on the heap. */
  final long number;

  final @Nullable BlockReader file;
  private final byte[] held;
  private final int[] chunks;

  /** Where the stamps of each of those chunks begin, and then where the last one's end. */
  private final long[] positions;

  /** Lists a sheet's chunks, which must not descend. One thread. */
  static final class Builder {
    private final ByteSink held = new ByteSink(0);
    private int[] chunks = new int[4];
    private long[] positions = new long[5];
    private int size;
    private long lastDelta;

    boolean isEmpty() {
      return size == 0;
    }

    /** For a sheet on the heap. */
    void add(int chunk, Stamp stamp) {
      int from = held.size();
      stamp.write(held);
      add(chunk, from, held.size(), stamp.delta());
    }

    /** For a sheet in a file. */
    void add(int chunk, BlockRef block, long itsLastDelta) {
      add(chunk, block.position(), block.end(), itsLastDelta);
    }

    private void add(int chunk, long from, long to, long delta) {
      if (size == 0 || chunks[size - 1] != chunk) {
        invariant(
            size == 0 || chunks[size - 1] < chunk && positions[size] == from,
            "a sheet's chunks follow one another");
        if (size == chunks.length) {
          chunks = Arrays.copyOf(chunks, 2 * size);
          positions = Arrays.copyOf(positions, 2 * size + 1);
        }
        chunks[size] = chunk;
        positions[size++] = from;
      }
      positions[size] = to;
      lastDelta = Math.max(lastDelta, delta);
    }

    Sheet onHeap() {
      return new Sheet(this, 0, null);
    }

    Sheet inFile(long number, BlockReader file) {
      return new Sheet(this, number, file);
    }
  }

  private Sheet(Builder built, long number, @Nullable BlockReader file) {
    this.number = number;
    this.file = file;
    lastDelta = built.lastDelta;
    held = built.held.toArray();
    chunks = Arrays.copyOf(built.chunks, built.size);
    positions = Arrays.copyOf(built.positions, built.size + 1);
  }

  /** One sheet on the heap with the stamps of two. */
  static Sheet join(Sheet older, Sheet newer) {
    Builder both = new Builder();
    List<Cursor> cursors = List.of(older.new Cursor(), newer.new Cursor());
    for (int chunk : chunksOf(List.of(older, newer))) {
      cursors.forEach(cursor -> cursor.forEach(chunk, stamp -> both.add(chunk, stamp)));
    }
    return both.onHeap();
  }

  /** The chunks that any of these has, ascending. */
  static int[] chunksOf(List<Sheet> sheets) {
    BitSet all = new BitSet();
    sheets.forEach(sheet -> IntStream.of(sheet.chunks).forEach(all::set));
    return all.stream().toArray();
  }

  int[] chunks() {
    return chunks;
  }

  long bytes() {
    return positions[chunks.length] - positions[0];
  }

  long memoryBytes() {
    return 128 + held.length + (long) (Integer.BYTES + Long.BYTES) * chunks.length;
  }

  /** Reads chunks, most cheaply in order. One thread, which keeps the file open meanwhile. */
  final class Cursor {
    private byte[] buffer = held;
    private int last = -1;

    // The chunks, by their places in the list, whose blocks are in the buffer.
    private int from;
    private int to = file == null ? chunks.length : 0;

    /** Each stamp is only lent. */
    void forEach(int chunk, Consumer<Stamp> visitor) {
      int at =
          last + 1 < chunks.length && chunks[last + 1] == chunk
              ? last + 1
              : Arrays.binarySearch(chunks, chunk);
      if (at >= 0) {
        last = at;
        for (ByteSource in = stamps(at); in.remaining() > 0; ) {
          visitor.accept(Stamp.read(in));
        }
      }
    }

    private ByteSource stamps(int at) {
      if (file == null) {
        return new ByteSource(buffer, (int) positions[at], (int) positions[at + 1]);
      }
      if (at < from || at >= to) {
        load(file, at);
      }
      int start = (int) (positions[at] - positions[from]) + Integer.BYTES;
      ByteSource in = new ByteSource(buffer, start, start + block(at).length());
      var _ = in.readUnsigned(); // The segment,
      var _ = in.readUnsigned(); // and the chunk.
      return in;
    }

    private void load(BlockReader source, int at) {
      long reach = at == to ? Math.min(MOST_READ_AHEAD, 2 * (positions[to] - positions[from])) : 0;
      int end = at + 1;
      while (end < chunks.length && positions[end + 1] - positions[at] <= reach) {
        end++;
      }
      int size = Math.toIntExact(positions[end] - positions[at]);
      buffer = buffer.length >= size ? buffer : new byte[Bytes.grown(buffer.length, size)];
      from = at;
      to = at;
      source.readAdjacent(block(at), block(end - 1), buffer);
      to = end;
    }

    private BlockRef block(int at) {
      return new BlockRef(positions[at], (int) (positions[at + 1] - positions[at]) - FRAMING_BYTES);
    }
  }
}
