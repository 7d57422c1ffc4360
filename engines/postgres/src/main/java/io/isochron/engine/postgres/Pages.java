package io.isochron.engine.postgres;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A scan, as one short statement for each range of keys. Versions never change, so the pages agree
 * without a shared snapshot, and a cursor that waits holds no connection and no lock.
 */
final class Pages implements BatchCursor {
  private static final int FIRST_ROWS = 256;
  private static final int MOST_ROWS = 4 * Batch.ROWS;

  private final Sessions sessions;
  private final VersionQuery query;
  private final Mark needed;
  private final String filters;
  private final Deque<Batch> ready = new ArrayDeque<>();

  /** The range of {@code sys_key} that is left; null at the end. */
  private @Nullable KeyRange left;

  private int rowsAPage = FIRST_ROWS;

  // The last version that was taken. A page that is too large is cut, and read again from there.
  private byte[] lastKey = Bytes.EMPTY;
  private long lastFrom;

  // The page being read.
  private TupleReader reader;
  private long bytes;
  private boolean cut;

  Pages(
      Sessions sessions, Tables tables, WriterToken writer, Layout layout, Mark needed, Scan scan) {
    this.sessions = sessions;
    this.needed = needed;
    query =
        new VersionQuery(
            tables,
            writer,
            layout.only(scan.columns()),
            Retyped.of(tables, layout),
            scan.first(),
            scan.last());
    filters =
        scan.bounds().stream()
            .map(bound -> " AND " + Conditions.passing(bound, layout))
            .collect(Collectors.joining());
    left = IndexKeys.covering(scan.keys());
    reader = new TupleReader(query.layout());
  }

  /** The first part of a range, which has about so many rows in each of some tables. */
  static KeyRange firstPart(Session session, List<String> tables, KeyRange range, int rows)
      throws SQLException {
    byte[] end = range.to();
    for (String table : tables) {
      String nth =
          "SELECT sys_key FROM %s WHERE %s ORDER BY sys_key OFFSET %s LIMIT 1"
              .formatted(table, Conditions.within(new KeyRange(range.from(), end)), rows);
      for (byte[] key : session.query(nth)) {
        byte[] past = IndexKeys.past(key);
        if (past != null && (end == null || Arrays.compareUnsigned(past, end) < 0)) {
          end = past;
        }
      }
    }
    return new KeyRange(range.from(), end);
  }

  @Override
  public @Nullable Batch next() {
    while (ready.isEmpty() && left != null) {
      KeyRange range = left;
      left = sessions.read(session -> readPage(session, range));
    }
    return ready.poll();
  }

  /** Returns what is left of the range. */
  private @Nullable KeyRange readPage(Session session, KeyRange range) throws SQLException {
    Tables tables = query.tables();
    List<String> read =
        query.first() < needed.applied() ? tables.both() : List.of(tables.current());
    KeyRange page = firstPart(session, read, range, rowsAPage);
    bytes = 0;
    cut = false;
    query.run(session, Conditions.within(page) + filters, this::add).require(needed);
    take();
    if (cut) {
      rowsAPage = Math.max(1, rowsAPage / 4);
      return IndexKeys.covering(new KeyRange(lastKey, range.to()));
    }
    if (bytes < Batch.BYTES / 2) {
      rowsAPage = Math.min(MOST_ROWS, 2 * rowsAPage);
    }
    byte[] end = page.to();
    return end == null || Arrays.equals(end, range.to()) ? null : new KeyRange(end, range.to());
  }

  private void add(ByteBuffer tuple) {
    if (bytes >= Batch.BYTES) {
      take();
      cut = !ready.isEmpty();
      bytes = cut ? bytes : 0;
    }
    if (!cut) {
      bytes += tuple.remaining();
      reader.add(tuple);
      if (reader.rows() == Batch.ROWS) {
        take();
      }
    }
  }

  /** Queues the rows gathered so far, less those that were taken before. */
  private void take() {
    if (reader.rows() == 0) {
      return;
    }
    Batch all = reader.finish();
    reader = new TupleReader(query.layout());
    BytesVector keys = all.keys();
    LongVector from = all.longs(ColumnIds.SYS_FROM);
    int seen = keys.lowerBound(lastKey);
    while (seen < all.rows() && keys.compare(seen, lastKey) == 0 && from.get(seen) <= lastFrom) {
      seen++;
    }
    if (seen < all.rows()) {
      ready.add(all.slice(seen, all.rows()));
      lastKey = keys.get(all.rows() - 1);
      lastFrom = from.get(all.rows() - 1);
    }
  }
}
