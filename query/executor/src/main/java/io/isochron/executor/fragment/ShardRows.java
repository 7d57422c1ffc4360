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

  /** The rows given since the last page with a last key. A scan that resumes repeats them. */
  private long pending;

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
      Rows rows = unseen(content, page.lastKey() == null && content.place() != null);
      if (rows.count() > 0) {
        return rows;
      }
    }
    return null;
  }

  private Rows unseen(Pages.Content content, boolean cutsKey) {
    Rows rows = content.rows();
    long place = content.place() == null ? 0 : content.place();
    long end = place + rows.count();
    int seen = Math.clamp(pending - place, 0, rows.count());
    pending = cutsKey ? Math.max(pending, end) : Math.max(0, pending - end);
    return seen == 0 ? rows : rows.slice(seen, rows.count());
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
