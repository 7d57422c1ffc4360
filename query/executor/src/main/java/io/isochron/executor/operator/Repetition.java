package io.isochron.executor.operator;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.LongVector;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs a {@code Plan.Repeat}. */
public final class Repetition implements RowCursor {
  private final RowCursor input;
  private final UnaryOperator<Rows> timesOf;
  private final Runnable checkCancelled;
  private Rows rows = new Rows(0);
  private LongVector times = new LongVector(0);
  private int perBatch;
  private int row;
  private long done;

  public Repetition(RowCursor input, UnaryOperator<Rows> timesOf, Runnable checkCancelled) {
    this.input = input;
    this.timesOf = timesOf;
    this.checkCancelled = checkCancelled;
  }

  @Override
  public @Nullable Rows next() {
    checkCancelled.run();
    LongVector counts = new LongVector(0);
    int[] picked = new int[Batch.ROWS];
    while (counts.size() == 0) {
      if (row == rows.count() && !readMore()) {
        return null;
      }
      while (row < rows.count() && counts.size() < perBatch) {
        if (done < times.get(row)) {
          picked[counts.size()] = row;
          counts.append(++done);
        } else {
          row++;
          done = 0;
        }
      }
    }
    return rows.select(picked, counts.size()).beside(new Rows(counts.size(), counts));
  }

  private boolean readMore() {
    Rows more = input.next();
    if (more != null) {
      rows = more;
      times = (LongVector) timesOf.apply(rows).column(0);
      perBatch = Rows.perBatch(rows.widestRow());
      row = 0;
    }
    return more != null;
  }

  @Override
  public void close() {
    input.close();
  }
}
