package io.isochron.backup;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.packed.PackedBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A scratch file of batches. They are all added by one thread, and then read by any. */
final class SpilledBatches implements AutoCloseable {
  private static final FileKind KIND = new FileKind("SPIL");

  /** A merge holds a batch of each of its parts. */
  private static final int MOST_PARTS = 128;

  private static final AtomicLong FILES = new AtomicLong();

  private final Disk scratch;
  private final String name = "spilled-" + FILES.incrementAndGet();
  private final BlockWriter writer;
  private @Nullable BlockReader reader;

  SpilledBatches(Disk scratch) {
    this.scratch = scratch;
    writer = new BlockWriter(scratch, name, KIND);
  }

  Supplier<Batch> add(byte[] packed) {
    BlockRef stored = writer.append(packed);
    return () -> PackedBatch.wrap(reader().read(stored)).unpack();
  }

  private synchronized BlockReader reader() {
    if (reader == null) {
      writer.flush();
      reader = BlockReader.open(scratch, name, KIND);
    }
    return reader;
  }

  /** As {@link KeyMerge#versions}, of however many parts. */
  static BatchCursor merge(List<Supplier<BatchCursor>> parts, Disk scratch) {
    if (parts.size() <= MOST_PARTS) {
      return merged(parts);
    }
    SpilledBatches file = new SpilledBatches(scratch);
    List<Supplier<BatchCursor>> runs =
        parts.stream()
            .gather(Gatherers.windowFixed(MOST_PARTS))
            .map(some -> file.addRun(merged(some)))
            .toList();
    return merge(runs, scratch).onClose(file::close);
  }

  private static BatchCursor merged(List<Supplier<BatchCursor>> parts) {
    return KeyMerge.versions(parts.stream().map(Supplier::get).toList());
  }

  private Supplier<BatchCursor> addRun(BatchCursor run) {
    List<Supplier<Batch>> batches = new ArrayList<>();
    run.forEach(batch -> batches.add(add(PackedBatch.pack(batch))));
    return () -> {
      Iterator<Supplier<Batch>> rest = batches.iterator();
      return () -> rest.hasNext() ? rest.next().get() : null;
    };
  }

  @Override
  public synchronized void close() {
    if (reader != null) {
      reader.close();
    }
    writer.close();
    scratch.delete(name);
  }
}
