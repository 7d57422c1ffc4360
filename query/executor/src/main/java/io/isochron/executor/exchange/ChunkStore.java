package io.isochron.executor.exchange;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.packed.PackedBatch;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps batches in memory while there is some to spare, and else in a scratch file. Thread-safe.
 */
public final class ChunkStore implements AutoCloseable {
  /** The objects and the slack around one column's values. */
  private static final int BYTES_A_COLUMN = 96;

  private final Resources resources;
  private final Memory.Share share;
  private Scratch.@Nullable File file;

  public ChunkStore(Task owner) {
    this(owner.resources(), owner.buffers());
  }

  public ChunkStore(Resources resources, Memory memory) {
    this.resources = resources;
    share = memory.share("a query's rows");
  }

  /** One batch in a store. */
  final class Chunk {
    final int count;
    final long bytes;
    private @Nullable Rows rows;
    private @Nullable BlockRef block;

    private Chunk(Rows rows) {
      this.rows = rows;
      count = rows.count();
      bytes = rows.byteSize();
    }

    Rows read() {
      Rows held = rows;
      if (held != null) {
        return held;
      }
      Batch batch = PackedBatch.wrap(file().read(requireNonNull(block))).unpack();
      return new Rows(batch.rows(), batch.vectors());
    }

    /** Gives its memory back. It cannot be read afterwards. */
    void release() {
      if (rows != null) {
        share.add(-Math.min(cost(rows), share.bytes()));
        rows = null;
      }
    }
  }

  List<Chunk> put(List<Rows> batches) {
    List<Chunk> chunks = batches.stream().map(Chunk::new).toList();
    long cost = batches.stream().mapToLong(ChunkStore::cost).sum();
    if (!resources.hasScratch()) {
      share.add(cost);
    } else if (!share.tryAdd(cost)) {
      List<BlockRef> blocks =
          file().append(batches.stream().map(it -> PackedBatch.pack(Pages.toBatch(it))).toList());
      for (int i = 0; i < blocks.size(); i++) {
        chunks.get(i).block = blocks.get(i);
        chunks.get(i).rows = null;
      }
    }
    return chunks;
  }

  private static long cost(Rows rows) {
    return rows.byteSize() + (long) BYTES_A_COLUMN * rows.width();
  }

  private synchronized Scratch.File file() {
    if (file == null) {
      file = resources.newFile();
    }
    return file;
  }

  @Override
  public void close() {
    share.close();
    Scratch.File open;
    synchronized (this) {
      open = file;
    }
    if (open != null) {
      open.close();
    }
  }
}
