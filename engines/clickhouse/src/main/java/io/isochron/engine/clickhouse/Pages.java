package io.isochron.engine.clickhouse;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.engine.server.ChangeLog;
import io.isochron.engine.server.Layout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table's changes in order, each with its SYS_TO, as one statement for each page. Changes never
 * change, so the pages agree without a shared snapshot.
 *
 * <p>A server may have to sort all that is left in order to give the next rows. So the pages' ends
 * are chosen beforehand, from a sample in which a row's chance goes by its size.
 */
final class Pages implements BatchCursor {
  /** Many scans want only their first rows. */
  private static final int FIRST_ROWS = 2048;

  private static final int SAMPLES_A_PAGE = 16;
  private static final int SAMPLE_BYTES = Batch.BYTES / SAMPLES_A_PAGE;

  /** A place in the order of the changes. */
  private record Place(byte[] key, long delta) {
    String andAfter() {
      return "sys_key >= %1$s AND (sys_key > %1$s OR sys_from >= %2$s)"
          .formatted(Sql.literal(key), delta);
    }

    String before() {
      return "sys_key <= %1$s AND (sys_key < %1$s OR sys_from < %2$s)"
          .formatted(Sql.literal(key), delta);
    }
  }

  private final Table table;
  private final Layout wanted;
  private final Selection selection;
  private final Consumer<Head> check;

  /** Whether all of the table fits in a page, so that it needs no sample. */
  private final boolean isSmall;

  /** Where the pages that are left end, but for the last; null until they are chosen. */
  private @Nullable Deque<Place> ends;

  private @Nullable Place start;
  private boolean done;

  /**
   * The changes in a range of keys.
   *
   * @param check is given the head beside each page
   */
  Pages(
      Table table, Head head, int[] columns, KeyRange keys, Selection among, Consumer<Head> check) {
    this.table = table;
    wanted = head.layout().only(columns);
    ends = head.bytes() <= Batch.BYTES ? new ArrayDeque<>() : null;
    isSmall = ends != null;
    this.check = check;
    selection =
        among.and(
            "sys_key >= %s%s"
                .formatted(
                    Sql.literal(keys.from().length == 0 ? new byte[] {0} : keys.from()),
                    keys.to() == null ? "" : " AND sys_key < " + Sql.literal(keys.to())));
  }

  @Override
  public @Nullable Batch next() {
    if (ends == null) {
      ends = chooseEnds();
    }
    while (!done) {
      Batch page = read(ends.poll());
      if (page.rows() > 0) {
        return page;
      }
    }
    return null;
  }

  private Batch read(@Nullable Place end) {
    Selection within = start == null ? selection : selection.and(start.andAfter());
    within = end == null ? within : within.and(end.before());
    boolean isCapped = isSmall && start == null;
    Table.Reading page = table.read(wanted, within, isCapped ? FIRST_ROWS : 0, Http.LONG);
    check.accept(page.head());
    Batch changes = ChangeLog.withEnds(page.changes());
    done = end == null && !(isCapped && changes.rows() == FIRST_ROWS);
    if (done || changes.rows() == 0) {
      start = end;
      return changes;
    }
    // The last change has to be seen with its successor, so it begins the next page.
    int last = changes.rows() - 1;
    start = new Place(changes.keys().get(last), changes.longs(ColumnIds.SYS_FROM).get(last));
    return changes.slice(0, last);
  }

  /** An expression for about what a change takes. */
  static String sizeOf(Layout wanted) {
    return wanted.values().stream()
            .filter(field -> WireType.of(field.type()).form() == WireType.Form.STRING)
            .map(field -> " + ifNull(length(%s), 0)".formatted(Table.value(field).name()))
            .collect(Collectors.joining("", "length(sys_key) + length(sys_rest)", " + "))
        + Long.BYTES * (4 + wanted.values().size());
  }

  private Deque<Place> chooseEnds() {
    String sql =
        """
        SELECT sys_key, sys_from, toInt64(%s) AS size FROM %s
        WHERE %s AND cityHash64(sys_key, sys_from) %% %s < size ORDER BY sys_key, sys_from
        """
            .formatted(sizeOf(wanted), table.name(), selection.condition(), SAMPLE_BYTES);
    Vector[] sample =
        table
            .http()
            .query(sql, List.of(WireType.STRING, WireType.INT64, WireType.INT64), Http.LONG);
    Deque<Place> chosen = new ArrayDeque<>();
    long bytes = 0;
    for (int row = 0; row < sample[0].size(); row++) {
      if (bytes >= Batch.BYTES) {
        long delta = selection.latestOnly() ? 0 : ((LongVector) sample[1]).get(row);
        chosen.add(new Place(((BytesVector) sample[0]).get(row), delta));
        bytes = 0;
      }
      bytes += Math.max(SAMPLE_BYTES, ((LongVector) sample[2]).get(row));
    }
    return chosen;
  }
}
