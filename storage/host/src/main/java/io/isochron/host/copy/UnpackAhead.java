package io.isochron.host.copy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.StepsAhead;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.nodeapi.VersionScan;
import org.jspecify.annotations.Nullable;

/** Has the next pages unpacked by other threads than the one that builds a copy of them. */
final class UnpackAhead implements BatchCursor {
  /** About how many times as large a page becomes. */
  private static final long GROWTH = 2;

  private final PageCursor pages;
  private final StepsAhead<Batch> ahead;

  UnpackAhead(Scheduler scheduler, PageCursor pages) {
    this.pages = pages;
    ahead = new StepsAhead<>(scheduler);
  }

  @Override
  public @Nullable Batch next() {
    while (!ahead.isFull()) {
      Page page = pages.next();
      if (page == null) {
        break;
      }
      ahead.add(GROWTH * page.bytes().length, () -> VersionScan.unpack(page));
    }
    return ahead.isEmpty() ? null : ahead.take();
  }
}
