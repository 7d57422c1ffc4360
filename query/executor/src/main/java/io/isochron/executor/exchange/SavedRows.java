package io.isochron.executor.exchange;

import io.isochron.core.batch.Batch;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.packed.PackedBatch;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Batches in a scratch file of their own, which outlive the query that made them. */
public final class SavedRows implements AutoCloseable {
  private final Resources resources;
  private final Scratch.File file;
  private final Queue<BlockRef> blocks = new ArrayDeque<>();

  /** Takes over the resources, which must have scratch space. */
  public SavedRows(Resources resources) {
    this.resources = resources;
    file = resources.newFile();
  }

  public void add(Rows rows) {
    blocks.addAll(file.append(List.of(PackedBatch.pack(Pages.toBatch(rows)))));
  }

  /** The oldest batch that has not been taken, or null. */
  public @Nullable Rows take() {
    if (blocks.isEmpty()) {
      return null;
    }
    Batch batch = PackedBatch.wrap(file.read(blocks.remove())).unpack();
    return new Rows(batch.rows(), batch.vectors());
  }

  @Override
  public void close() {
    resources.close();
  }
}
