package io.isochron.host.stage;

import io.isochron.catalog.state.Manifest;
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
import io.isochron.protocol.Chunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Turns a shard's chunks into what an engine takes: one stream in key order, with the last change
 * to each key. Chunks that do not fit in memory together are first merged, in groups, into files.
 */
public final class StageMerge {
  private static final String FOLDER = "scratch";
  private static final FileKind KIND = new FileKind("MERG", 1);

  /** Roughly what a merge keeps for each column of each chunk. */
  private static final long COLUMN_BYTES = 256;

  private final Disk scratch;
  private final long memoryBytes;
  private final AtomicLong lastFile = new AtomicLong();

  public StageMerge(Disk disk, long memoryBytes) {
    disk.delete(FOLDER);
    scratch = disk.folder(FOLDER);
    this.memoryBytes = memoryBytes;
  }

  public BatchCursor open(ShardStage stage, Manifest manifest) {
    List<BatchCursor> runs = new ArrayList<>();
    List<PackedMerge.Input> group = new ArrayList<>();
    long groupBytes = 0;
    try {
      for (ShardStage.Entry entry : stage.entries(manifest)) {
        Chunk chunk = stage.read(entry);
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
