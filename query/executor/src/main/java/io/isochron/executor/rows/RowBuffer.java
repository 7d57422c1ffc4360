package io.isochron.executor.rows;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import java.util.List;

/** Collects batches into one, and pays for them. */
public final class RowBuffer {
  private final Vector[] columns;
  private final Memory.Share memory;
  private final int bytesPerRow;
  private int count;

  /** Each row is also charged {@code bytesPerRow}, for what the operator keeps beside it. */
  public RowBuffer(List<DataType> types, Memory.Share memory, int bytesPerRow) {
    this.columns = Rows.empty(types).columns();
    this.memory = memory;
    this.bytesPerRow = bytesPerRow;
  }

  public void add(Rows rows) {
    memory.add(rows.byteSize() + (long) bytesPerRow * rows.count());
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRange(rows.column(i), 0, rows.count());
    }
    count += rows.count();
  }

  public int count() {
    return count;
  }

  /** The rows so far. Valid until the next {@link #add}. */
  public Rows rows() {
    return new Rows(count, columns);
  }
}
