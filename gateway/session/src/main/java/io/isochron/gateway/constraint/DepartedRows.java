package io.isochron.gateway.constraint;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows behind some {@link Departures}, of a statement that may change a key several times. Only
 * the last change to each counts. One thread at a time.
 */
final class DepartedRows implements AutoCloseable {
  private final SessionState session;
  private final Table table;
  private final Departures ofEachChange;

  /** Each row's key, and then the values that it had before the statement. */
  private final ValueSet rows;

  DepartedRows(SessionState session, Table table, Departures ofEachChange) {
    this.session = session;
    this.table = table;
    this.ofEachChange = ofEachChange;
    rows =
        new ValueSet(
            session,
            Stream.concat(Stream.of(DataType.BYTEA), ofEachChange.deleted().types().stream())
                .toList());
  }

  void add(Rows keysAndValues) {
    rows.add(keysAndValues);
  }

  /** Once the statement's rows are staged, what takes the place of the departures. It blocks. */
  Departures ofFinalRows() {
    if (rows.isEverything()) {
      Stream.of(ofEachChange.deleted(), ofEachChange.updated())
          .filter(it -> !it.isEmpty())
          .forEach(ValueSet::addEverything);
    }
    if (rows.isEverything() || rows.isEmpty() || ofEachChange.deleted().isEverything()) {
      return ofEachChange;
    }
    ofEachChange.close();
    Departures last = Departures.none(session, table.schema(), ofEachChange.reference());
    try (LatestRows latest = new LatestRows(session)) {
      gather(requireNonNull(latest.staged(table)), last);
      return last;
    } catch (RuntimeException e) {
      last.close();
      throw e;
    }
  }

  private void gather(StagedRows staged, Departures into) {
    Rows all = rows.rows();
    KeyTable keys = new KeyTable(List.of(DataType.BYTEA));
    RowCursor.of(all.columnRange(0, 1)).drain(keys::add);
    List<Column> columns =
        Expressions.columns(table.schema(), into.reference().key().parentColumns());
    LatestRows.changes(table, staged, columns)
        .forEach(
            changes -> {
              session.cancellation().check();
              int[] found = keys.find(new Rows(changes.rows(), changes.keys()));
              int[] places =
                  IntStream.of(found)
                      .limit(changes.rows())
                      .filter(it -> it != KeyTable.ABSENT)
                      .toArray();
              Batch departed = changes.filter(row -> found[row] != KeyTable.ABSENT);
              if (places.length > 0) {
                var _ =
                    into.add(
                        departed.keys(),
                        departed.longs(ColumnIds.OP),
                        all.columnRange(1, all.width()).select(places, places.length),
                        Expressions.rowsOf(departed, table.schema(), columns));
              }
            });
  }

  @Override
  public void close() {
    rows.close();
  }
}
