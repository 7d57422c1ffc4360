package io.isochron.executor.eval;

import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.rows.Rows;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An expression with one value, which is computed when a row first needs it. */
final class Constant implements Evaluator {
  /** More than this is counted, and is not repeated ahead of the next batch. */
  private static final int SMALL_BYTES = 256 << 10;

  private final Supplier<Vector> compute;
  private final Evaluators evaluators;
  private @Nullable Vector value;
  private Vector repeated;

  Constant(DataType type, Supplier<Vector> compute, Evaluators evaluators) {
    this.compute = compute;
    this.evaluators = evaluators;
    repeated = type.newVector(0);
  }

  private Vector value() {
    if (value == null) {
      Vector computed = compute.get();
      if (computed.byteSize() > SMALL_BYTES) {
        evaluators.keep(computed.byteSize());
      }
      value = computed;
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
    if (repeated.size() == count) {
      return repeated;
    }
    long bytes = value().byteSize() * count;
    Allowance allowance = evaluators.allowance();
    Allowance.checkSize(bytes);
    allowance.use(bytes);
    allowance.spend(bytes);
    Vector copies = value().select(new int[count], count);
    if (copies.byteSize() <= SMALL_BYTES) {
      repeated = copies;
    } else {
      allowance.settle(allowance.alive() + copies.byteSize());
    }
    return copies;
  }
}
