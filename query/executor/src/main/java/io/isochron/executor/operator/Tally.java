package io.isochron.executor.operator;

import io.isochron.core.bytes.Bytes;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.KeyForecast;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.Arrays;

/** INTERSECT and EXCEPT: counts the rows of the right input, then sifts those of the left. */
public final class Tally implements AutoCloseable {
  private final boolean intersect;
  private final boolean all;
  private final KeyTable table;
  private final Memory.Share share;

  /** For each distinct row, how many times the right input had it, less those since used up. */
  private long[] counts = new long[0];

  public Tally(Plan.SetOperation operation, Memory memory) {
    intersect = operation.operator() == Plan.SetOperator.INTERSECT;
    all = operation.all();
    table = new KeyTable(operation.types());
    share = memory.share(operation.operator().name());
  }

  /** Takes the right input, and closes it. If its rows hardly repeat, room is made for so many. */
  public void count(RowCursor right, long expectedRows) {
    KeyForecast forecast = new KeyForecast(expectedRows, table::reserve);
    right.drain(
        rows -> {
          count(rows);
          forecast.note(rows.count(), table.size());
        });
  }

  private void count(Rows rows) {
    for (int number : add(rows)) {
      counts[number] = all ? counts[number] + 1 : 1;
    }
  }

  /** Those of these rows of the left input that are in the result. */
  public Rows sift(Rows rows) {
    Selection selection = new Selection(rows.count());
    if (!intersect && !all) {
      int[] numbers = add(rows);
      return selection.keep(row -> counts[numbers[row]]++ == 0).of(rows);
    }
    int[] numbers = table.find(rows);
    return selection
        .keep(row -> intersect == (numbers[row] != KeyTable.ABSENT && counts[numbers[row]]-- > 0))
        .of(rows);
  }

  private int[] add(Rows rows) {
    int[] numbers = table.add(rows);
    if (table.size() > counts.length) {
      counts = Arrays.copyOf(counts, Bytes.grown(counts.length, table.size()));
    }
    share.set(table.byteSize() + (long) Long.BYTES * counts.length);
    return numbers;
  }

  @Override
  public void close() {
    share.close();
  }
}
