package io.isochron.executor.eval;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** IN with constant candidates, which are computed when a row first needs them. */
final class InConstants implements Evaluator {
  /** What a table takes for each key while it is built. */
  private static final int BUILDING_BYTES = 72;

  private record Candidates(KeyTable set, boolean haveNull) {}

  private final Evaluator operand;
  private final DataType type;
  private final Supplier<Vector> compute;
  private final Evaluators evaluators;

  /** Set only once it is whole, since a batch that fails is tried again. */
  private @Nullable Candidates candidates;

  InConstants(Evaluator operand, DataType type, Supplier<Vector> compute, Evaluators evaluators) {
    this.operand = operand;
    this.type = type;
    this.compute = compute;
    this.evaluators = evaluators;
  }

  private Candidates candidates() {
    if (candidates == null) {
      Vector values = compute.get();
      Allowance allowance = evaluators.allowance();
      allowance.use((long) BUILDING_BYTES * values.size() + 3 * values.byteSize());
      KeyTable set = KeyTable.of(List.of(type), new Rows(values.size(), values));
      allowance.settle(allowance.alive());
      evaluators.keep(set.byteSize());
      candidates = new Candidates(set, values.mayHaveNulls());
    }
    return candidates;
  }

  @Override
  public Vector evaluate(Rows rows) {
    if (rows.count() == 0) {
      return new LongVector(0);
    }
    Candidates all = candidates();
    Vector values = operand.evaluate(rows);
    int[] found = all.set.find(new Rows(rows.count(), values));
    LongVector answers = new LongVector(new long[found.length], found.length);
    for (int row = 0; row < found.length; row++) {
      answers.values()[row] = found[row] == KeyTable.ABSENT ? 0 : 1;
      if (all.haveNull && found[row] == KeyTable.ABSENT) {
        answers.markNull(row);
      }
    }
    return Logic.unknownWhereNull(answers, values);
  }
}
