package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.Scratch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Cuts sorted rows into chunks, and writes each column of each chunk as a block.
 *
 * <p>The keys and directories of many chunks are written together. A search for keys reads only
 * those, so it reads the disk in long stretches, and its share of a table stays in the cache.
 */
final class RunWriter {
  /** A batch with this many rows is written as it is, and not copied to fill a chunk. */
  private static final int ROWS_WORTH_A_CHUNK = Batch.ROWS * 3 / 4;

  /** After a column would not compress, this many of its chunks are not tried. */
  private static final int COMPRESSION_PAUSE = 31;

  /** The keys and directories that are written together take about this much. */
  private static final int KEY_GROUP_BYTES = 512 << 10;

  private static final int ENTRY_BYTES = 32;

  /** A chunk whose other columns are written. */
  private record Unfinished(
      int rows,
      byte[] firstKey,
      byte[] lastKey,
      MinMax sysFrom,
      MinMax sysTo,
      List<ColumnEntry> columns,
      byte[] keys,
      MinMax keySpan) {}

  /** Where blocks go. */
  interface Output {
    BlockRef append(byte[] bytes, int from, int length);
  }

  private final Output output;
  private final Compression compression;
  private final Scratch scratch = new Scratch();
  private final ByteSink packed = new ByteSink();
  private final List<Unfinished> unfinished = new ArrayList<>();
  private long unfinishedBytes;
  private final List<ChunkSummary> chunks = new ArrayList<>();
  private final BitSet ids = new BitSet();
  private final Map<Integer, Integer> pausedUntilChunk = new HashMap<>();
  private final PendingRows pending = new PendingRows(rows -> addChunk(Picked.all(rows)));
  private long firstDelta = Long.MAX_VALUE;

  RunWriter(Output output, Compression compression) {
    this.output = output;
    this.compression = compression;
  }

  /** Keeps nothing of the batch. */
  void add(Picked rows) {
    boolean fillsAChunk =
        rows.count() >= ROWS_WORTH_A_CHUNK
            && rows.count() <= Batch.ROWS
            && rows.batch().byteSize() <= PendingRows.CHUNK_BYTES;
    if (fillsAChunk && pending.isEmpty()) {
      addChunk(rows);
    } else if (rows.count() > 0) {
      pending.add(rows);
      if (fillsAChunk) {
        pending.flush(); // Or every later batch would be copied too.
      }
    }
  }

  RunIndex finish() {
    pending.flush();
    finishChunks();
    return new RunIndex(ids.stream().toArray(), firstDelta, List.copyOf(chunks));
  }

  /** Writes exactly these rows as one chunk. None may be pending. */
  void addChunk(Picked picked) {
    Batch rows = picked.batch();
    MinMax sysFrom = MinMax.EMPTY;
    MinMax sysTo = new MinMax(ColumnIds.CURRENT, ColumnIds.CURRENT);
    List<ColumnEntry> columns = new ArrayList<>();
    byte[] packedKeys = Bytes.EMPTY;
    MinMax keySpan = MinMax.EMPTY;
    for (int id : rows.ids()) {
      Vector column = rows.column(id);
      packed.truncate(0);
      Vector values = PackedVector.pack(column, picked.bits(), scratch, packed);
      ByteSource written = new ByteSource(packed.array(), 0, packed.size());
      PackedVector stored = PackedVector.wrap(written, picked.count(), ColumnIds.holdsBytes(id));
      Vector extremes = stored.extremes();
      MinMax span = MinMax.of(extremes != null ? extremes : values);
      if (id == ColumnIds.SYS_FROM) {
        sysFrom = stored.hasNulls() ? span.union(new MinMax(0, 0)) : span;
      }
      sysTo = id == ColumnIds.SYS_TO ? span : sysTo;
      if (id == ColumnIds.SYS_FROM || id == Layout.OWN_DELTA) {
        firstDelta = Math.min(firstDelta, span.min());
      }
      if (id == ColumnIds.KEY) {
        packedKeys = packed.toArray();
        keySpan = span;
      } else if (!span.isEmpty()) {
        columns.add(
            write(id, packed.array(), packed.size(), span, chunks.size() + unfinished.size()));
      }
    }
    BytesVector keys = rows.keys();
    unfinished.add(
        new Unfinished(
            picked.count(),
            keys.get(picked.first()),
            keys.get(picked.last()),
            sysFrom,
            sysTo,
            columns,
            packedKeys,
            keySpan));
    unfinishedBytes += packedKeys.length + (long) ENTRY_BYTES * columns.size();
    if (unfinishedBytes >= KEY_GROUP_BYTES) {
      finishChunks();
    }
  }

  private void finishChunks() {
    for (Unfinished chunk : unfinished) {
      chunk.columns.add(
          write(ColumnIds.KEY, chunk.keys, chunk.keys.length, chunk.keySpan, chunks.size()));
      chunk.columns.sort(Comparator.comparingInt(ColumnEntry::id));
      packed.truncate(0);
      chunk.columns.forEach(column -> column.write(packed));
      BlockRef directory = output.append(packed.array(), 0, packed.size());
      chunks.add(
          new ChunkSummary(
              chunk.rows, chunk.firstKey, chunk.lastKey, chunk.sysFrom, chunk.sysTo, directory));
    }
    unfinished.clear();
    unfinishedBytes = 0;
  }

  private ColumnEntry write(int id, byte[] bytes, int length, MinMax span, int chunk) {
    ids.set(id);
    if (pausedUntilChunk.getOrDefault(id, 0) <= chunk) {
      byte[] compressed = compression.compress(bytes, length);
      if (compressed != null) {
        return new ColumnEntry(id, output.append(compressed, 0, compressed.length), length, span);
      }
      pausedUntilChunk.put(id, chunk + 1 + COMPRESSION_PAUSE);
    }
    return new ColumnEntry(id, output.append(bytes, 0, length), 0, span);
  }
}
