package io.isochron.gateway.read;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.history.Archiver;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.pgwire.ResultColumn;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of {@code sys.cold_files}, a range or a listing at a time. */
final class ColdFileRows implements RowCursor {
  private final List<ResultColumn> columns;
  private final Archiver archiver;
  private final Iterator<Table> tables;
  private final Deque<Supplier<List<List<@Nullable Object>>>> pages = new ArrayDeque<>();

  ColdFileRows(List<ResultColumn> columns, Archiver archiver, List<Table> tables) {
    this.columns = columns;
    this.archiver = archiver;
    this.tables = tables.iterator();
  }

  @Override
  public @Nullable Rows next() {
    while (pages.isEmpty() && tables.hasNext()) {
      addPages(tables.next());
    }
    return pages.isEmpty() ? null : Cells.rows(columns, pages.remove().get());
  }

  private void addPages(Table table) {
    for (ColdRange range : table.history().cold()) {
      if (!range.files().isEmpty()) {
        pages.add(() -> rows(table, range, range.files()));
      }
      for (ColdListing listing : range.listings()) {
        pages.add(() -> rows(table, range, filesIn(table, listing)));
      }
    }
  }

  /** A listing that is marked as damaged stands for its files, so that it can be found. */
  private List<ColdFile> filesIn(Table table, ColdListing listing) {
    return listing.damaged() ? List.of(listing.asFile()) : archiver.filesIn(table.id(), listing);
  }

  private static List<List<@Nullable Object>> rows(
      Table table, ColdRange range, List<ColdFile> files) {
    return files.stream().map(file -> row(table, range, file)).toList();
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
