package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.executor.exchange.ChunkStore;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.ResultColumn;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code sys.cold_files}. Each table's are those of one state of the catalog, however
 * slowly they are fetched: all its listings are read first, into a scratch file if need be.
 */
final class ColdFileRows implements RowCursor {
  private static final long MEMORY_BYTES = 8 << 20;

  /** What tells a range from any that replaces it. */
  private record RangeId(long after, long through, long nameSum) {
    RangeId(ColdRange range) {
      this(range.after(), range.through(), range.nameSum());
    }
  }

  private final List<ResultColumn> columns;
  private final SessionState session;
  private final CatalogState state;
  private final Deque<Table> tables;
  private final boolean onlyDamaged;
  private final ChunkStore store;

  /** The rows of each range of the table in hand that have not all been given. */
  private final Deque<Spool> ranges = new ArrayDeque<>();

  private int batchesGiven;

  ColdFileRows(
      List<ResultColumn> columns,
      SessionState session,
      CatalogState state,
      List<Table> tables,
      boolean onlyDamaged) {
    this.columns = columns;
    this.session = session;
    this.state = state;
    this.tables = new ArrayDeque<>(tables);
    this.onlyDamaged = onlyDamaged;
    Memory memory = new Memory(MEMORY_BYTES, session.memory().hold("a list of cold files"));
    store = new ChunkStore(session.cluster().reports().lease(), memory);
  }

  @Override
  public @Nullable Rows next() {
    while (!ranges.isEmpty() || !tables.isEmpty()) {
      if (ranges.isEmpty()) {
        read(tables.remove());
      } else if (batchesGiven < ranges.getFirst().batches()) {
        return ranges.getFirst().batch(batchesGiven++);
      } else {
        ranges.remove().release();
        batchesGiven = 0;
      }
    }
    return null;
  }

  @Override
  public void close() {
    store.close();
  }

  /** If a listing has gone, this goes on with the table as it is then, and reads what is new. */
  private void read(Table table) {
    Map<RangeId, Spool> read = new HashMap<>();
    Table now = table;
    while (now != null && !tryToRead(now, read)) {
      now = session.cluster().catalog().state().tables().get(table.id());
    }
    if (now != null) {
      now.history().stored().map(RangeId::new).map(read::remove).forEach(ranges::add);
    }
    read.values().forEach(Spool::release);
  }

  private boolean tryToRead(Table table, Map<RangeId, Spool> read) {
    return table
        .history()
        .stored()
        .allMatch(
            range -> read.computeIfAbsent(new RangeId(range), _ -> rowsOf(table, range)) != null);
  }

  /** Null if the table no longer has the range. */
  private @Nullable Spool rowsOf(Table table, ColdRange range) {
    Spool rows = new Spool();
    if (onlyDamaged && range.damagedFiles() == 0) {
      return rows;
    }
    add(table, range, range.files(), rows);
    for (ColdListing listing : range.listings()) {
      Optional<List<ColdFile>> files = filesIn(table, listing);
      if (files.isEmpty()) {
        rows.release();
        return null;
      }
      add(table, range, files.get(), rows);
    }
    return rows;
  }

  /** A listing that is marked as damaged stands for its files, so that it can be found. */
  private Optional<List<ColdFile>> filesIn(Table table, ColdListing listing) {
    if (listing.damaged()) {
      return Optional.of(List.of(listing.asFile()));
    }
    Cluster cluster = session.cluster();
    Duration maxWait = session.settings().maxWait();
    return session
        .cancellation()
        .await(
            cluster
                .scheduler()
                .spawn(() -> cluster.archiver().filesIn(table.id(), listing, maxWait)));
  }

  private void add(Table table, ColdRange range, List<ColdFile> files, Spool rows) {
    String name = LogicalTable.of(state, table).name();
    for (List<ColdFile> some : files.stream().gather(Gatherers.windowFixed(Batch.ROWS)).toList()) {
      List<List<@Nullable Object>> cells = new ArrayList<>();
      some.forEach(file -> cells.add(row(name, table, range, file)));
      rows.add(Cells.rows(columns, cells), store);
    }
  }

  private static List<@Nullable Object> row(
      String name, Table table, ColdRange range, ColdFile file) {
    return Cells.row(
        name,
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
