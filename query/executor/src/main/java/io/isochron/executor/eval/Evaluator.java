package io.isochron.executor.eval;

import io.isochron.core.batch.Vector;
import io.isochron.executor.rows.Rows;

/** Computes one expression. One thread at a time. */
@FunctionalInterface
public interface Evaluator {
  /** One value for each row. No rows, no errors. */
  Vector evaluate(Rows rows);
}
