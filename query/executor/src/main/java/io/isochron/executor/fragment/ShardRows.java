package io.isochron.executor.fragment;

import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import org.jspecify.annotations.Nullable;

/** The rows in one shard's pages. They end early if a row failed; see {@link #failure}. */
public final class ShardRows implements RowCursor {
  private final PageCursor pages;
  private final Runnable check;
  private @Nullable Failure failure;
  private boolean closed;

  /** Calls {@code check} before it waits for each page. */
  public ShardRows(PageCursor pages, Runnable check) {
    this.pages = pages;
    this.check = check;
  }

  @Override
  public @Nullable Rows next() {
    while (failure == null) {
      check.run();
      Page page = pages.next();
      if (page == null) {
        break;
      }
      Pages.Content content = Pages.decode(page.bytes());
      failure = content.failure();
      if (content.rows().count() > 0) {
        return content.rows();
      }
    }
    return null;
  }

  /** Once the rows have ended, what cut them short. */
  public @Nullable Failure failure() {
    return failure;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      pages.close();
    }
  }
}
