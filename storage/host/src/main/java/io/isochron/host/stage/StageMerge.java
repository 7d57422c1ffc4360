package io.isochron.host.stage;

import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Table;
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
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns a shard's chunks into what an engine takes: one stream in key order, with the last change
 * to each key. Chunks that do not fit in memory together are first merged, in groups, into files,
 * and those again until they can all be read at once.
 */
public final class StageMerge {
  private static final String FOLDER = "scratch";
  private static final FileKind KIND = new FileKind("MERG");

  /** Roughly what a merge keeps for each column of each chunk. */
  private static final long COLUMN_BYTES = 256;

  /** How often a row is held at once, on its way from a chunk to an engine's file. */
  private static final int COPIES_OF_A_ROW = 6;

  /**
   * Sorted changes in a file.
   *
   * @param weight the most that reading them holds at once: a batch, packed and unpacked
   */
  private record Spilled(BatchCursor rows, long weight) {}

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

  /** The changes of a stage, given {@link Table#columnsMadeBy} its delta. */
  public BatchCursor open(ShardStage stage, Manifest manifest, Table.@Nullable Columns made) {
    return merge(stage.entries(manifest).stream().map(stage::read).iterator(), made);
  }

  /** Takes chunks in the order in which they take effect. */
  BatchCursor merge(Iterator<StagedChunk> chunks, Table.@Nullable Columns made) {
    Deque<Spilled> runs = new ArrayDeque<>();
    List<PackedMerge.Input> group = new ArrayList<>();
    long groupBytes = 0;
    try {
      while (chunks.hasNext()) {
        StagedChunk chunk = chunks.next();
        PackedBatch packed = PackedBatch.wrap(new ByteSource(chunk.packed()));
        if (!group.isEmpty()
            && (groupBytes + chunk.packed().length > memoryBytes
                || !Arrays.equals(packed.ids(), group.getFirst().batch().ids()))) {
          runs.add(spill(merged(group, made)));
          group.clear();
          groupBytes = 0;
        }

        group.add(new PackedMerge.Input(packed, chunk.unpackedBytes()));
        groupBytes += chunk.packed().length + COLUMN_BYTES * packed.ids().length;
      }
      if (weight(runs) <= memoryBytes / 2) {
        List<BatchCursor> all = new ArrayList<>(rowsOf(runs));
        all.add(merged(group, made));
        return KeyMerge.lastOfEachKey(all);
      }
      runs.add(spill(merged(group, made)));
      group.clear();
      while (runs.size() > 2 && weight(runs) > memoryBytes) {
        mergeNeighbours(runs);
      }
      return KeyMerge.lastOfEachKey(rowsOf(runs));
    } catch (IsochronException e) {
      runs.forEach(run -> run.rows.close());
      throw e;
    }
  }

  private static BatchCursor merged(List<PackedMerge.Input> group, Table.@Nullable Columns made) {
    BatchCursor rows = PackedMerge.lastOfEachKey(group);
    return made == null || Arrays.equals(made.changeIds(), group.getFirst().batch().ids())
        ? rows
        : rows.map(made::conform);
  }

  /**
   * One pass over the runs, which replaces each group that fits in memory, or each pair, by one.
   */
  private void mergeNeighbours(Deque<Spilled> runs) {
    for (int left = runs.size(); left > 0; ) {
      List<Spilled> group = new ArrayList<>();
      for (;
          left > 0 && (group.size() < 2 || weight(group) + runs.getFirst().weight <= memoryBytes);
          left--) {
        group.add(runs.removeFirst());
      }
      if (group.size() == 1) {
        runs.add(group.getFirst());
      } else {
        try (BatchCursor merged = KeyMerge.lastOfEachKey(rowsOf(group))) {
          runs.add(spill(merged));
        }
      }
    }
  }

  private static long weight(Collection<Spilled> runs) {
    return runs.stream().mapToLong(Spilled::weight).sum();
  }

  private static List<BatchCursor> rowsOf(Collection<Spilled> runs) {
    return runs.stream().map(Spilled::rows).toList();
  }

  /** The memory that a stage's chunks would take unpacked. It reads them all. */
  public static long unpackedBytes(ShardStage stage, Manifest manifest) {
    return stage.entries(manifest).stream().mapToLong(it -> stage.read(it).unpackedBytes()).sum();
  }

  /** The same changes as one packed batch, for a stage that is small. */
  public byte[] packed(ShardStage stage, Manifest manifest, Table.@Nullable Columns made) {
    if (manifest.chunks() == 1 && made == null) {
      return stage.read(stage.entries(manifest).getFirst()).packed();
    }
    List<Batch> batches = new ArrayList<>();
    try (BatchCursor rows = open(stage, manifest, made)) {
      rows.forEach(batches::add);
    }
    return PackedBatch.pack(Batch.concat(batches));
  }

  private Spilled spill(BatchCursor rows) {
    String file = Long.toString(lastFile.incrementAndGet());
    Deque<BlockRef> blocks = new ArrayDeque<>();
    try (BlockWriter writer = new BlockWriter(scratch, file, KIND)) {
      long weight = 0;
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        blocks.add(writer.append(PackedBatch.pack(batch)));
        weight = Math.max(weight, batch.byteSize() + blocks.getLast().length());
      }
      writer.flush();
      BlockReader reader = BlockReader.open(scratch, file, KIND);
      BatchCursor run =
          () -> blocks.isEmpty() ? null : PackedBatch.wrap(reader.read(blocks.remove())).unpack();
      return new Spilled(run.onClose(reader::close), weight);
    } finally {
      scratch.delete(file); // The reader keeps it until it closes.
    }
  }
}
