package io.isochron.host.stage;

import io.isochron.catalog.state.Manifest;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.error.IsochronException;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.packed.PackedMerge;
import io.isochron.core.schema.Schema;
import io.isochron.nodeapi.StagedChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Turns a shard's chunks into what an engine takes: one stream in key order, with the last change
 * to each key. Chunks that do not fit in memory together are first merged, in groups, into files.
 */
public final class StageMerge {
  private static final String FOLDER = "scratch";
  private static final FileKind KIND = new FileKind("MERG");

  /** Roughly what a merge keeps for each column of each chunk. */
  private static final long COLUMN_BYTES = 256;

  /** How often a row is held at once, on its way from a chunk to an engine's file. */
  private static final int COPIES_OF_A_ROW = 6;

  private final Semaphore room;
  private final int sharedKib;
  private final Disk scratch;
  private final long memoryBytes;
  private final AtomicLong lastFile = new AtomicLong();

  /** Each merge holds about {@code memoryBytes} of chunks, and all together the shared bytes. */
  public StageMerge(Disk disk, long memoryBytes, long sharedBytes) {
    sharedKib = Math.clamp(sharedBytes >> 10, 1, Integer.MAX_VALUE);
    room = new Semaphore(sharedKib, true);
    disk.delete(FOLDER);
    scratch = disk.folder(FOLDER);
    this.memoryBytes = memoryBytes;
  }

  /** Runs a stage's merge and apply once the heap has room for them, whatever its rows' sizes. */
  public void whenThereIsRoom(Manifest manifest, Runnable apply) {
    long largestRow = Math.min(manifest.bytes(), Schema.MAX_ROW_BYTES);
    long bytes = Math.min(manifest.bytes(), memoryBytes) + COPIES_OF_A_ROW * largestRow;
    int kib = (int) Math.min(bytes >> 10, sharedKib);
    room.acquireUninterruptibly(kib);
    try {
      apply.run();
    } finally {
      room.release(kib);
    }
  }

  public BatchCursor open(ShardStage stage, Manifest manifest) {
    List<BatchCursor> runs = new ArrayList<>();
    List<PackedMerge.Input> group = new ArrayList<>();
    long groupBytes = 0;
    try {
      for (ShardStage.Entry entry : stage.entries(manifest)) {
        StagedChunk chunk = stage.read(entry);
        if (!group.isEmpty() && groupBytes + chunk.packed().length > memoryBytes) {
          runs.add(spill(PackedMerge.lastOfEachKey(group)));
          group.clear();
          groupBytes = 0;
        }
        PackedBatch packed = PackedBatch.wrap(new ByteSource(chunk.packed()));
        group.add(new PackedMerge.Input(packed, chunk.unpackedBytes()));
        groupBytes += chunk.packed().length + COLUMN_BYTES * packed.ids().length;
      }
    } catch (IsochronException e) {
      runs.forEach(BatchCursor::close);
      throw e;
    }
    runs.add(PackedMerge.lastOfEachKey(group));
    return KeyMerge.lastOfEachKey(runs);
  }

  /** The memory that a stage's chunks would take unpacked. It reads them all. */
  public static long unpackedBytes(ShardStage stage, Manifest manifest) {
    return stage.entries(manifest).stream().mapToLong(it -> stage.read(it).unpackedBytes()).sum();
  }

  /** The same changes as one packed batch, for a stage that is small. */
  public byte[] packed(ShardStage stage, Manifest manifest) {
    if (manifest.chunks() == 1) {
      return stage.read(stage.entries(manifest).getFirst()).packed();
    }
    List<Batch> batches = new ArrayList<>();
    try (BatchCursor rows = open(stage, manifest)) {
      rows.forEach(batches::add);
    }
    return PackedBatch.pack(Batch.concat(batches));
  }

  private BatchCursor spill(BatchCursor rows) {
    String file = Long.toString(lastFile.incrementAndGet());
    Deque<BlockRef> blocks = new ArrayDeque<>();
    try (BlockWriter writer = new BlockWriter(scratch, file, KIND)) {
      rows.forEach(batch -> blocks.add(writer.append(PackedBatch.pack(batch))));
      writer.flush();
      BlockReader reader = BlockReader.open(scratch, file, KIND);
      BatchCursor run =
          () -> blocks.isEmpty() ? null : PackedBatch.wrap(reader.read(blocks.remove())).unpack();
      return run.onClose(reader::close);
    } finally {
      scratch.delete(file); // The reader keeps it until it closes.
    }
  }
}
