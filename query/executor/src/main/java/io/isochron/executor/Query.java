package io.isochron.executor;

import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A plan made ready to run. Thread-safe, so a plan cache can keep it and run it many times. */
public final class Query {
  private final List<DataType> types;
  private final Step root;

  private Query(Plan plan) {
    types = plan.types();
    root = Steps.of(plan);
  }

  public static Query prepare(Plan plan) {
    return new Query(plan);
  }

  public List<DataType> types() {
    return types;
  }

  /**
   * The query's rows. It starts when they are first read, so every error comes from {@code next}.
   * The caller closes the result, also after an error.
   */
  public RowCursor run(QueryContext context) {
    return run(context, null);
  }

  private RowCursor run(QueryContext context, @Nullable Trace trace) {
    Hold hold = context.memory().hold("a query's sorts, groups and joins");
    return Cursors.lazy(() -> new Run(context, trace, hold).open(root)).onClose(hold::close);
  }

  /** Runs the query, drops its rows, and gives the lines of EXPLAIN ANALYZE. */
  public List<String> analyze(QueryContext context, LongSupplier nanoTime) {
    Trace trace = new Trace(nanoTime);
    run(context, trace).drain(_ -> {});
    return trace.lines();
  }

  /** The lines of EXPLAIN: one for each operator, indented under the one that reads it. */
  public List<String> explain() {
    return root.explain();
  }
}
