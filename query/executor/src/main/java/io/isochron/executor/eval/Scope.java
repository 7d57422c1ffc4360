package io.isochron.executor.eval;

import io.isochron.core.batch.Vector;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Rows;
import java.time.ZoneId;

/** What expressions need from outside their rows. */
public interface Scope extends Allowance.Source {
  ZoneId zone();

  /** Counts the bytes of a table that an expression keeps; throws if there is no room. */
  void keep(long bytes);

  /** The value of a parameter, outer value, session call or subquery for each row of arguments. */
  Vector resolve(Expr external, Rows arguments);
}
