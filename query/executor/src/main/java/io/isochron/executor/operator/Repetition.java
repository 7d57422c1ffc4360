package io.isochron.executor.operator;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs a {@code Plan.Repeat}. */
public final class Repetition implements RowCursor {
  private final List<DataType> types;
  private final int firstArray;
  private final RowCursor input;
  private final UnaryOperator<Rows> timesOf;
  private final Runnable checkCancelled;
  private Rows rows = new Rows(0);
  private LongVector times = new LongVector(0);
  private int perBatch;
  private int row;
  private long done;

  /** The elements of the arrays of the row in hand. */
  private final Vector[] elements;

  /** How often that row comes. */
  private long total;

  public Repetition(
      Plan.Repeat plan, RowCursor input, UnaryOperator<Rows> timesOf, Runnable checkCancelled) {
    types = plan.input().types();
    firstArray = types.size() - plan.arrays();
    elements = new Vector[plan.arrays()];
    this.input = input;
    this.timesOf = timesOf;
    this.checkCancelled = checkCancelled;
  }

  @Override
  public @Nullable Rows next() {
    checkCancelled.run();
    LongVector counts = new LongVector(0);
    int[] picked = new int[Batch.ROWS];
    Vector[] taken = new Vector[elements.length];
    Arrays.setAll(taken, i -> types.get(firstArray + i).element().newVector(0));
    while (counts.size() == 0) {
      if (row == rows.count() && !readMore()) {
        return null;
      }
      while (row < rows.count() && counts.size() < perBatch) {
        if (done == 0) {
          beginRow();
        }
        if (done < total) {
          takeElements(taken);
          picked[counts.size()] = row;
          counts.append(++done);
        } else {
          row++;
          done = 0;
        }
      }
    }
    int count = counts.size();
    return rows.columnRange(0, firstArray)
        .select(picked, count)
        .beside(new Rows(count, taken))
        .beside(new Rows(count, counts));
  }

  private void beginRow() {
    total = times.get(row);
    for (int i = 0; i < elements.length; i++) {
      DataType type = types.get(firstArray + i);
      Vector arrays = rows.column(firstArray + i);
      elements[i] =
          arrays.isNull(row) ? type.element().newVector(0) : Elements.unpack(type, arrays, row);
      total = Math.max(total, elements[i].size());
    }
  }

  private void takeElements(Vector[] taken) {
    for (int i = 0; i < taken.length; i++) {
      if (done < elements[i].size()) {
        taken[i].append(elements[i], (int) done);
      } else {
        taken[i].appendNull();
      }
    }
  }

  private boolean readMore() {
    Rows more = input.next();
    if (more != null) {
      rows = more;
      times = (LongVector) timesOf.apply(rows).column(0);
      perBatch = Rows.perBatch(rows.columnRange(0, firstArray).widestRow());
      row = 0;
    }
    return more != null;
  }

  @Override
  public void close() {
    input.close();
  }
}
