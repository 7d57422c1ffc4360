package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.packed.PackedVector;
import io.isochron.core.packed.Scratch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Cuts sorted rows into chunks, and writes each column of each chunk as a block. */
final class RunWriter {
  /** The size at which a chunk of wide rows ends early. A merge holds a chunk of every input. */
  private static final int CHUNK_BYTES = 1 << 20;

  /** After a column would not compress, this many of its chunks are not tried. */
  private static final int COMPRESSION_PAUSE = 31;

  /** Where blocks go. */
  interface Output {
    BlockRef append(byte[] bytes, int from, int length);
  }

  private final Output output;
  private final Compression compression;
  private final Scratch scratch = new Scratch();
  private final ByteSink packed = new ByteSink();
  private final ByteSink directory = new ByteSink();
  private final List<ChunkSummary> chunks = new ArrayList<>();
  private final BitSet ids = new BitSet();
  private final Map<Integer, Integer> pausedUntilChunk = new HashMap<>();
  private final List<Batch> pending = new ArrayList<>();
  private long firstDelta = Long.MAX_VALUE;
  private int pendingRows;
  private long pendingBytes;

  RunWriter(Output output, Compression compression) {
    this.output = output;
    this.compression = compression;
  }

  void add(Batch batch) {
    if (batch.rows() == 0) {
      return;
    }
    long bytes = batch.byteSize();
    if (batch.rows() > Batch.ROWS || bytes > CHUNK_BYTES && batch.rows() > 1) {
      add(batch.slice(0, batch.rows() / 2));
      add(batch.slice(batch.rows() / 2, batch.rows()));
      return;
    }
    if (pendingRows + batch.rows() > Batch.ROWS || pendingBytes + bytes > CHUNK_BYTES) {
      flush();
    }
    pending.add(batch);
    pendingRows += batch.rows();
    pendingBytes += bytes;
  }

  private void flush() {
    if (!pending.isEmpty()) {
      addChunk(Batch.concat(pending));
      pending.clear();
      pendingRows = 0;
      pendingBytes = 0;
    }
  }

  RunIndex finish() {
    flush();
    return new RunIndex(ids.stream().toArray(), firstDelta, List.copyOf(chunks));
  }

  /** Writes exactly these rows as one chunk. None may be pending. */
  void addChunk(Batch rows) {
    Span sysFrom = Span.EMPTY;
    Span sysTo = new Span(ColumnIds.CURRENT, ColumnIds.CURRENT);
    directory.truncate(0);
    for (int id : rows.ids()) {
      Vector column = rows.column(id);
      packed.truncate(0);
      PackedVector.pack(column, scratch, packed);
      ByteSource written = new ByteSource(packed.array(), 0, packed.size());
      Vector extremes =
          PackedVector.wrap(written, rows.rows(), ColumnIds.holdsBytes(id)).extremes();
      Span span = Span.of(extremes != null ? extremes : column);
      if (id == ColumnIds.SYS_FROM) {
        // A merge's vector may have had NULLs that are gone, and a 0 here makes every scan read it.
        boolean anyNull =
            column.mayHaveNulls() && IntStream.range(0, rows.rows()).anyMatch(column::isNull);
        sysFrom = anyNull ? span.union(new Span(0, 0)) : span;
      }
      sysTo = id == ColumnIds.SYS_TO ? span : sysTo;
      if (id == ColumnIds.SYS_FROM || id == Layout.OWN_DELTA) {
        firstDelta = Math.min(firstDelta, span.min());
      }
      if (!span.isEmpty()) {
        writePacked(id, span).write(directory);
        ids.set(id);
      }
    }
    BlockRef block = output.append(directory.array(), 0, directory.size());
    BytesVector keys = rows.keys();
    chunks.add(
        new ChunkSummary(
            rows.rows(), keys.get(0), keys.get(rows.rows() - 1), sysFrom, sysTo, block));
  }

  private ColumnEntry writePacked(int id, Span span) {
    if (pausedUntilChunk.getOrDefault(id, 0) <= chunks.size()) {
      byte[] compressed = compression.compress(packed.array(), packed.size());
      if (compressed != null) {
        BlockRef block = output.append(compressed, 0, compressed.length);
        return new ColumnEntry(id, block, packed.size(), span);
      }
      pausedUntilChunk.put(id, chunks.size() + 1 + COMPRESSION_PAUSE);
    }
    return new ColumnEntry(id, output.append(packed.array(), 0, packed.size()), 0, span);
  }
}
