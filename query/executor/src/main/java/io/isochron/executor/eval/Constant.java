package io.isochron.executor.eval;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Arguments;
import io.isochron.executor.rows.Rows;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An expression with one value, which is computed when a row first needs it. */
final class Constant implements Evaluator {
  private final Supplier<Vector> compute;
  private @Nullable Vector value;
  private Vector repeated;

  Constant(DataType type, Supplier<Vector> compute) {
    this.compute = compute;
    repeated = type.newVector(0);
  }

  private Vector value() {
    if (value == null) {
      value = compute.get();
    }
    return value;
  }

  @Override
  public Vector evaluate(Rows rows) {
    int count = rows.count();
    if (count == 1) {
      return value();
    }
    if (count == 0) {
      return repeated.emptyLike(0);
    }
    if (repeated.size() != count) {
      Arguments.checkSize(value().byteSize() * count);
      repeated = value().select(new int[count], count);
    }
    return repeated;
  }
}
