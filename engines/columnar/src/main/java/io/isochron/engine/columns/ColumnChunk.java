package io.isochron.engine.columns;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.packed.KeysInFile;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.RowSelection;
import io.isochron.engine.Scan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One reader's view of a chunk. It reads only the blocks that it is asked about. One thread. */
public final class ColumnChunk {
  /** Only a chunk of one long row has a larger block, and a buffer for it is not kept. */
  private static final int MOST_BUFFER_BYTES = 2 * PendingRows.CHUNK_BYTES;

  private final ChunkSummary summary;
  private final Blocks blocks;
  private final Compression compression;
  private final Map<Integer, ColumnEntry> directory = new HashMap<>();
  private @Nullable ByteSource unread;
  private int lastId = -1;
  @Nullable ColumnEntry keyEntry;
  private @Nullable PackedVector packedKeys;
  private int expandedKeyBytes;
  private @Nullable BytesVector keys;

  // The keys stay packed where they were read. Any other block is done with before the next.
  private byte[] keyBuffer;
  private byte[] buffer;
  private final RowSelection chosen;

  ColumnChunk(
      ChunkSummary summary, Blocks blocks, Compression compression, @Nullable ColumnChunk spent) {
    keyBuffer = spent == null ? Bytes.EMPTY : spent.keyBuffer;
    buffer = spent == null ? Bytes.EMPTY : spent.buffer;
    chosen = spent == null ? new RowSelection() : spent.chosen;
    this.summary = summary;
    this.blocks = blocks;
    this.compression = compression;
  }

  public ChunkSummary summary() {
    return summary;
  }

  public int rows() {
    return summary.rows();
  }

  /** About what it keeps on the heap, beside what it has given out. */
  public long heldBytes() {
    return (long) Integer.BYTES * rows()
        + keyBuffer.length
        + expandedKeyBytes
        + buffer.length
        + (keys == null ? 0 : keys.byteSize());
  }

  /** What its columns take, packed but not compressed. Reads only the directory. */
  long expandedBytes() {
    var _ = entry(Integer.MAX_VALUE);
    return directory.values().stream()
        .mapToLong(it -> Math.max(it.expandedLength(), it.block().length()))
        .sum();
  }

  public BytesVector keys() {
    if (keys == null) {
      keys = (BytesVector) packedKeys().unpack();
    }
    return keys;
  }

  public PackedVector packedKeys() {
    if (packedKeys == null) {
      ColumnEntry entry = keyEntry();
      expandedKeyBytes = entry.expandedLength();
      packedKeys = open(entry);
    }
    return packedKeys;
  }

  ColumnEntry keyEntry() {
    if (keyEntry == null) {
      keyEntry = requireNonNull(entry(ColumnIds.KEY));
    }
    return keyEntry;
  }

  /** What a read of its keys takes. */
  int keyBytes() {
    return keyEntry().block().length();
  }

  int unreadKeyBytes() {
    return packedKeys == null ? keyBytes() : 0;
  }

  /** For a chunk in a file. Null if single keys cannot be read there. */
  @Nullable KeysInFile keysInFile() {
    ColumnEntry entry = keyEntry();
    return entry.expandedLength() > 0 ? null : packedKeys().inFile(entry.block().position());
  }

  /** Every row of a column of longs, with 0 for NULL. */
  public long[] longs(int id) {
    ColumnEntry entry = entry(id);
    return entry == null ? new long[rows()] : ((LongVector) open(entry).unpack()).values();
  }

  /** Sets the bit of each row that is NULL in a column. */
  public void markNulls(int id, long[] bits) {
    ColumnEntry entry = entry(id);
    if (entry == null) {
      Arrays.fill(bits, -1);
    } else {
      open(entry).markNulls(bits);
    }
  }

  /** The first row whose key is not below this one, or the number of rows. */
  public int lowerBound(byte[] key) {
    if (Arrays.compareUnsigned(key, summary.firstKey()) <= 0) {
      return 0;
    }
    if (Arrays.compareUnsigned(key, summary.lastKey()) > 0) {
      return rows();
    }
    return keys != null ? keys.lowerBound(key) : packedKeys().lowerBound(key);
  }

  /** Those of these columns that the chunk has. */
  public Batch read(int[] ids) {
    return read(ids, rows(), PackedVector::unpack);
  }

  /** As {@link #read(int[])}, for the first {@code count} of these rows. */
  public Batch select(int[] ids, int[] rows, int count) {
    return select(ids, new RowSelection(rows, count));
  }

  Batch select(int[] ids, RowSelection rows) {
    return read(ids, rows.count(), column -> column.select(rows));
  }

  /** The rows whose bits are set, until the next call here or on a chunk that takes over. */
  RowSelection choose(long[] bits) {
    chosen.choose(bits);
    return chosen;
  }

  /** False only if every row fails one of these bounds. */
  boolean mayPass(List<Scan.Bound> bounds) {
    for (Scan.Bound bound : bounds) {
      ColumnEntry entry = entry(bound.column());
      boolean givenAsStored = bound.column() != ColumnIds.SYS_TO;
      if (entry != null && givenAsStored && !entry.span().meets(MinMax.of(bound))) {
        return false;
      }
    }
    return true;
  }

  private Batch read(int[] ids, int count, Function<PackedVector, Vector> decode) {
    int[] stored = new int[ids.length];
    Vector[] vectors = new Vector[ids.length];
    int size = 0;
    for (int id : ids) {
      ColumnEntry entry = entry(id);
      if (entry != null) {
        stored[size] = id;
        vectors[size++] = decode.apply(id == ColumnIds.KEY ? packedKeys() : open(entry));
      }
    }
    return new Batch(count, Arrays.copyOf(stored, size), Arrays.copyOf(vectors, size));
  }

  private PackedVector open(ColumnEntry entry) {
    ByteSource block = load(entry.block(), entry.id() == ColumnIds.KEY);
    if (entry.expandedLength() > 0) {
      block = new ByteSource(compression.expand(block, entry.expandedLength()));
    }
    return PackedVector.wrap(block, rows(), ColumnIds.holdsBytes(entry.id()));
  }

  private ByteSource load(BlockRef block, boolean isKeys) {
    int needed = (int) (block.end() - block.position());
    byte[] room = isKeys ? keyBuffer : buffer;
    if (needed > MOST_BUFFER_BYTES) {
      room = new byte[needed];
    } else if (room.length < needed) {
      room = new byte[needed + needed / 8];
      keyBuffer = isKeys ? room : keyBuffer;
      buffer = isKeys ? buffer : room;
    }
    return blocks.read(block, room);
  }

  /** Reads the directory only as far as it must, since many readers want just the keys. */
  private @Nullable ColumnEntry entry(int id) {
    if (unread == null) {
      unread = blocks.read(summary.directory(), Bytes.EMPTY);
    }
    while (lastId < id && unread.remaining() > 0) {
      ColumnEntry entry = ColumnEntry.read(unread);
      directory.put(entry.id(), entry);
      lastId = entry.id();
    }
    return directory.get(id);
  }
}
