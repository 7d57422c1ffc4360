package io.isochron.nodeapi;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.packed.PackedBatch;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a shard's versions as they are stored, each exactly once, even if copies fail part-way. */
public final class VersionScan implements BatchCursor {
  private final BatchCursor pages;
  private byte[] lastKey = Bytes.EMPTY;
  private long lastFrom;

  /** Reads the pages of {@link Program.Versions}. */
  public VersionScan(PageCursor pages) {
    BatchCursor unpacked =
        () -> {
          Page page = pages.next();
          return page == null ? null : unpack(page);
        };
    this.pages = unpacked.onClose(pages::close);
  }

  /** The same for pages that have been {@linkplain #unpack unpacked}. */
  public VersionScan(BatchCursor pages) {
    this.pages = pages;
  }

  public static Batch unpack(Page page) {
    return PackedBatch.wrap(new ByteSource(page.bytes())).unpack();
  }

  /** Starts a scan such as {@link Scan#history} makes. */
  public static VersionScan open(Peers peers, Route route, Scan scan) {
    return new VersionScan(new ShardScan(peers, route, scan, new Program.Versions(List.of())));
  }

  /** The same, though versions that no tag sees may be missing. */
  public static VersionScan ofWhatIsLeft(Peers peers, Route route, Scan scan) {
    Program program = new Program.Versions(List.of(), Program.Needs.WHAT_IS_LEFT);
    return new VersionScan(new ShardScan(peers, route, scan, program));
  }

  /** As {@link #ofWhatIsLeft}, carrying on after the version with this key and SYS_FROM. */
  public static BatchCursor openAfter(Peers peers, Route route, Scan scan, byte[] key, long from) {
    VersionScan rest = ofWhatIsLeft(peers, route, scan.within(new KeyRange(key, null)));
    rest.lastKey = key;
    rest.lastFrom = from;
    return rest;
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch = pages.next(); batch != null; batch = pages.next()) {
      // Another copy carries on from the start of a key, so it may repeat some of its versions.
      LongVector from = batch.longs(ColumnIds.SYS_FROM);
      int first = batch.keys().lowerBound(lastKey);
      while (first < batch.rows()
          && batch.keys().compare(first, lastKey) == 0
          && from.get(first) <= lastFrom) {
        first++;
      }
      if (first < batch.rows()) {
        lastKey = batch.keys().get(batch.rows() - 1);
        lastFrom = from.get(batch.rows() - 1);
        return batch.slice(first, batch.rows());
      }
    }
    return null;
  }

  @Override
  public void close() {
    pages.close();
  }
}
