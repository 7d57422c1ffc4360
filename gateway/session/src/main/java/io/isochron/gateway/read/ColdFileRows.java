package io.isochron.gateway.read;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.history.RangeWalk;
import io.isochron.core.batch.Batch;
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

/** The rows of {@code sys.cold_files}, a range at a time. */
final class ColdFileRows implements RowCursor {
  private final List<ResultColumn> columns;
  private final SessionState session;
  private final Deque<Table> tables;
  private final boolean onlyDamaged;
  private final Deque<List<List<@Nullable Object>>> pages = new ArrayDeque<>();

  /** Over the first table, once that is begun. */
  private @Nullable RangeWalk walk;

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
      readSome(tables.getFirst());
    }
    return pages.isEmpty() ? null : Cells.rows(columns, pages.remove());
  }

  private void readSome(Table table) {
    if (walk == null) {
      walk =
          new RangeWalk(
              table.history().cold(),
              range -> onlyDamaged && range.damagedFiles() == 0 ? List.of() : filesOf(table, range),
              () -> rangesNow(table));
    }
    ColdRange range = walk.next();
    if (range == null) {
      tables.remove();
      walk = null;
    } else {
      range.files().stream()
          .map(file -> row(table, range, file))
          .gather(Gatherers.windowFixed(Batch.ROWS))
          .forEach(pages::add);
    }
  }

  private List<ColdRange> rangesNow(Table table) {
    Table now = session.cluster().catalog().state().tables().get(table.id());
    return now == null ? List.of() : now.history().cold();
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
