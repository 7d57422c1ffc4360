package io.isochron.gateway.read;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.ResultColumn;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code sys.cold_files}, some whole ranges at a time. If a listing has been deleted
 * since the statement began, the rest of its table is shown as it is now.
 */
final class ColdFileRows implements RowCursor {
  private static final int FILES_AT_ONCE = 8192;

  private final List<ResultColumn> columns;
  private final SessionState session;
  private final Deque<Table> tables;
  private final boolean onlyDamaged;
  private final Deque<List<List<@Nullable Object>>> pages = new ArrayDeque<>();

  /** Where the ranges end that have been read of the first table. */
  private long readThrough;

  ColdFileRows(
      List<ResultColumn> columns, SessionState session, List<Table> tables, boolean onlyDamaged) {
    this.columns = columns;
    this.session = session;
    this.tables = new ArrayDeque<>(tables);
    this.onlyDamaged = onlyDamaged;
  }

  @Override
  public @Nullable Rows next() {
    while (pages.isEmpty() && !tables.isEmpty()) {
      try {
        readSome(tables.getFirst());
      } catch (IsochronException e) {
        if (e.state() != SqlState.ROLLED_BACK || !goOnFromNow()) {
          throw e;
        }
      }
    }
    return pages.isEmpty() ? null : Cells.rows(columns, pages.remove());
  }

  private void readSome(Table table) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    long through = readThrough;
    for (ColdRange range : table.history().cold()) {
      if (range.through() > readThrough && rows.size() < FILES_AT_ONCE) {
        if (!onlyDamaged || range.damagedFiles() > 0) {
          filesOf(table, range).forEach(file -> rows.add(row(table, range, file)));
        }
        through = range.through();
      }
    }
    rows.stream().gather(Gatherers.windowFixed(Batch.ROWS)).forEach(pages::add);
    readThrough = through;
    if (rows.size() < FILES_AT_ONCE) {
      tables.remove();
      readThrough = 0;
    }
  }

  /** False if some of the versions that are left now share files with some that have been shown. */
  private boolean goOnFromNow() {
    Table old = tables.remove();
    Table now = session.cluster().catalog().state().tables().get(old.id());
    if (now == null) {
      readThrough = 0;
      return true;
    }
    tables.addFirst(now);
    return !now.history().cold().equals(old.history().cold())
        && now.history().cold().stream()
            .noneMatch(range -> range.after() < readThrough && readThrough < range.through());
  }

  /** A listing that is marked as damaged stands for its files, so that it can be found. */
  private List<ColdFile> filesOf(Table table, ColdRange range) {
    List<ColdFile> files = new ArrayList<>(range.files());
    for (ColdListing listing : range.listings()) {
      files.addAll(listing.damaged() ? List.of(listing.asFile()) : read(table, listing));
    }
    return files;
  }

  private List<ColdFile> read(Table table, ColdListing listing) {
    Cluster cluster = session.cluster();
    Duration maxWait = session.settings().maxWait();
    return session
        .cancellation()
        .await(
            cluster
                .scheduler()
                .spawn(() -> cluster.archiver().filesIn(table.id(), listing, maxWait)));
  }

  private static List<@Nullable Object> row(Table table, ColdRange range, ColdFile file) {
    return Cells.row(
        table.name(),
        table.id(),
        file.name(),
        file.shard(),
        range.after(),
        range.through(),
        file.rows(),
        file.bytes(),
        file.damaged());
  }
}
