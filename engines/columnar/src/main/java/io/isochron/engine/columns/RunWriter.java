package io.isochron.engine.columns;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.run.StepsAhead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
  private record Unfinished(ChunkPacker.Head head, List<ColumnEntry> columns) {}

  /**
   * A column as it is to be stored.
   *
   * @param expandedLength 0 unless it is compressed
   * @param resisted whether it would not compress
   */
  private record Block(
      int id, byte[] bytes, int length, int expandedLength, MinMax span, boolean resisted) {}

  /** A chunk that another thread has packed. */
  private record Packed(ChunkPacker.Head head, List<Block> blocks) {}

  /** Where blocks go. */
  interface Output {
    BlockRef append(byte[] bytes, int from, int length);
  }

  private final Output output;
  private final Compression compression;
  private final ChunkPacker packer = new ChunkPacker();
  private final @Nullable StepsAhead<Packed> ahead = StepsAhead.ifOffered();
  private final ByteSink directory = new ByteSink();
  private final List<Unfinished> unfinished = new ArrayList<>();
  private long unfinishedBytes;
  private final List<ChunkSummary> chunks = new ArrayList<>();
  private final BitSet ids = new BitSet();
  private final Map<Integer, Integer> pausedUntilChunk = new HashMap<>();
  private final PendingRows pending =
      new PendingRows(rows -> addChunk(Picked.all(rows)), ahead == null);
  private long firstDelta = Long.MAX_VALUE;

  RunWriter(Output output, Compression compression) {
    this.output = output;
    this.compression = compression;
  }

  /** Keeps nothing of the batch, unless {@link StepsAhead#areOffered}. */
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
    while (ahead != null && !ahead.isEmpty()) {
      write(ahead.take());
    }
    finishChunks();
    return new RunIndex(ids.stream().toArray(), firstDelta, List.copyOf(chunks));
  }

  /** Writes exactly these rows as one chunk. None may be pending. */
  void addChunk(Picked picked) {
    int chunk = nextChunk();
    if (ahead == null) {
      List<ColumnEntry> columns = new ArrayList<>();
      ChunkPacker.Columns each =
          (id, bytes, length, span) ->
              columns.add(write(block(id, bytes, length, span, isPaused(id, chunk)), chunk));
      add(new Unfinished(packer.pack(picked, each), columns));
      return;
    }
    BitSet paused = new BitSet();
    for (int id : picked.batch().ids()) {
      paused.set(id, isPaused(id, chunk));
    }
    ahead.add(picked.batch().byteSize(), () -> packApart(picked, paused));
    while (ahead.isFull()) {
      write(ahead.take());
    }
  }

  /** Any thread may call it. */
  private Packed packApart(Picked picked, BitSet paused) {
    List<Block> blocks = new ArrayList<>();
    ChunkPacker.Columns each =
        (id, bytes, length, span) ->
            blocks.add(block(id, Arrays.copyOf(bytes, length), length, span, paused.get(id)));
    return new Packed(new ChunkPacker().pack(picked, each), blocks);
  }

  private void write(Packed chunk) {
    List<ColumnEntry> columns = new ArrayList<>();
    chunk.blocks.forEach(block -> columns.add(write(block, nextChunk())));
    add(new Unfinished(chunk.head, columns));
  }

  private int nextChunk() {
    return chunks.size() + unfinished.size();
  }

  private void add(Unfinished chunk) {
    firstDelta = Math.min(firstDelta, chunk.head.firstDelta());
    unfinished.add(chunk);
    unfinishedBytes += chunk.head.keys().length + (long) ENTRY_BYTES * chunk.columns.size();
    if (unfinishedBytes >= KEY_GROUP_BYTES) {
      finishChunks();
    }
  }

  private void finishChunks() {
    for (Unfinished chunk : unfinished) {
      ChunkPacker.Head head = chunk.head;
      boolean isPaused = isPaused(ColumnIds.KEY, chunks.size());
      Block keys = block(ColumnIds.KEY, head.keys(), head.keys().length, head.keySpan(), isPaused);
      chunk.columns.add(write(keys, chunks.size()));
      chunk.columns.sort(Comparator.comparingInt(ColumnEntry::id));
      directory.truncate(0);
      chunk.columns.forEach(column -> column.write(directory));
      BlockRef listed = output.append(directory.array(), 0, directory.size());
      chunks.add(
          new ChunkSummary(
              head.rows(), head.firstKey(), head.lastKey(), head.sysFrom(), head.sysTo(), listed));
    }
    unfinished.clear();
    unfinishedBytes = 0;
  }

  private boolean isPaused(int id, int chunk) {
    return pausedUntilChunk.getOrDefault(id, 0) > chunk;
  }

  private Block block(int id, byte[] bytes, int length, MinMax span, boolean isPaused) {
    byte[] compressed = isPaused ? null : compression.compress(bytes, length);
    return compressed == null
        ? new Block(id, bytes, length, 0, span, !isPaused)
        : new Block(id, compressed, compressed.length, length, span, false);
  }

  private ColumnEntry write(Block block, int chunk) {
    ids.set(block.id);
    if (block.resisted) {
      pausedUntilChunk.put(block.id, chunk + 1 + COMPRESSION_PAUSE);
    }
    BlockRef stored = output.append(block.bytes, 0, block.length);
    return new ColumnEntry(block.id, stored, block.expandedLength, block.span);
  }
}
