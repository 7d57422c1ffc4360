package io.isochron.executor.window;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;

/** Finds rows of a spool by their numbers. It is quick for rows near the last one found. */
final class RowReader {
  private final Spool rows;
  private final long[] starts;
  private final int[] columns;
  private Rows page = new Rows(0);
  private int number = -1;
  private long first;
  private long end;

  /** A frame that slides over the edge of a batch goes back and forth between two. */
  private Rows previousPage = page;

  private int previousNumber = -1;

  RowReader(Spool rows, int... columns) {
    this.rows = rows;
    this.columns = columns;
    starts = new long[rows.batches()];
    for (int i = 1; i < starts.length; i++) {
      starts[i] = starts[i - 1] + rows.rowsIn(i - 1);
    }
  }

  /** A reader of the same rows with a position of its own. */
  RowReader another() {
    return new RowReader(rows, columns);
  }

  /** The same, with only one of the columns. */
  RowReader ofColumn(int column) {
    return new RowReader(rows, columns[column]);
  }

  int width() {
    return columns.length;
  }

  /** Makes {@link #page} the batch that has a row, and returns its place there. */
  int seek(long row) {
    if (row < first || row >= end) {
      turnTo(row);
    }
    return (int) (row - first);
  }

  Rows page() {
    return page;
  }

  /** The value of a row's column, which must hold longs. */
  long longAt(long row, int column) {
    int at = seek(row);
    return ((LongVector) page.column(column)).get(at);
  }

  boolean isNull(long row, int column) {
    int at = seek(row);
    return page.column(column).isNull(at);
  }

  void appendTo(Vector out, long row, int column) {
    int at = seek(row);
    out.append(page.column(column), at);
  }

  private void turnTo(long row) {
    int found = Arrays.binarySearch(starts, row);
    int wanted = found >= 0 ? found : -found - 2;
    Rows batch = wanted == previousNumber ? previousPage : rows.batch(wanted).pick(columns);
    previousPage = page;
    previousNumber = number;
    page = batch;
    number = wanted;
    first = starts[wanted];
    end = first + batch.count();
  }
}
