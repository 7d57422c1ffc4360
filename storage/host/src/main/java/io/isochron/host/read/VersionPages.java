package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.packed.PackedBatch;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import org.jspecify.annotations.Nullable;

/** Versions as they are stored, a batch to a page, with the last key that each page finishes. */
final class VersionPages implements PageCursor {
  private final BatchCursor versions;
  private @Nullable Batch ahead;

  VersionPages(BatchCursor versions) {
    this.versions = versions;
  }

  @Override
  public @Nullable Page next() {
    Batch batch = ahead != null ? ahead : versions.next();
    ahead = null;
    if (batch == null) {
      return null;
    }
    // The last key's versions may go on in the next batch. That is read only if no other key ends.
    BytesVector keys = batch.keys();
    byte[] last = keys.get(batch.rows() - 1);
    int before = keys.lowerBound(last) - 1;
    byte[] bytes = PackedBatch.pack(batch);
    if (before >= 0) {
      return new Page(bytes, keys.get(before));
    }
    ahead = versions.next();
    return new Page(bytes, ahead == null || ahead.keys().compare(0, last) != 0 ? last : null);
  }

  @Override
  public void close() {}
}
