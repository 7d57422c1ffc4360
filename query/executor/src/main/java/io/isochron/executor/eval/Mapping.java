package io.isochron.executor.eval;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import java.util.function.UnaryOperator;

/** Evaluates an {@link Expr.Mapped}. */
final class Mapping implements Evaluator {
  private final UnaryOperator<Rows> keys;
  private final KeyTable table;

  /** For each key's number, its value; and then a NULL. */
  private final Vector values;

  private final long widest;
  private final Allowance allowance;

  Mapping(Expr.Mapped mapped, Evaluators evaluators) {
    allowance = evaluators.allowance();
    keys = evaluators.operands(mapped.keys());
    Batch entries = PackedBatch.wrap(new ByteSource(mapped.entries())).unpack();
    table =
        evaluators.numbering(
            ExprTrees.types(mapped.keys()), new Rows(entries.rows(), entries.vectors()));
    values = mapped.type().newVector(entries.rows() + 1);
    values.appendRange(entries.vectors()[mapped.keys().size()], 0, entries.rows());
    values.appendNull();
    widest = new Rows(values.size(), values).widestRow();
    evaluators.keep(values.byteSize());
  }

  @Override
  public Vector evaluate(Rows rows) {
    int[] found = table.find(keys.apply(rows));
    int none = table.size();
    for (int row = 0; row < found.length; row++) {
      found[row] = found[row] == KeyTable.ABSENT ? none : found[row];
    }
    allowance.grow((long) found.length * widest);
    return values.select(found, found.length);
  }
}
