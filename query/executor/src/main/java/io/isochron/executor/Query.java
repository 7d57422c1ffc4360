package io.isochron.executor;

import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.context.Slice;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A plan made ready to run. Thread-safe, so a plan cache can keep it and run it many times. */
public final class Query {
  private final List<DataType> types;
  private final Step root;
  private final Set<Plan> repeated;
  private final List<SequenceCall> sequenceCalls;

  private Query(Plan plan, Step root) {
    types = plan.types();
    repeated = RepeatedPlans.of(plan);
    sequenceCalls = SequenceCalls.in(plan);
    this.root = root;
  }

  public static Query prepare(Plan plan) {
    return new Query(plan, Steps.of(plan));
  }

  /** The query of another gateway's slice. A partial one gives states, whatever its types say. */
  public static Query prepare(Slice slice) {
    return new Query(slice.plan(), Slices.step(slice.plan(), slice.isPartial()));
  }

  public List<DataType> types() {
    return types;
  }

  public List<SequenceCall> sequenceCalls() {
    return sequenceCalls;
  }

  /**
   * The query's rows. It starts when they are first read, so every error comes from {@code next}.
   * The caller closes the result, also after an error.
   */
  public RowCursor run(QueryContext context) {
    return run(context, context.newResources(), null);
  }

  private RowCursor run(QueryContext context, Resources resources, @Nullable Trace trace) {
    Hold hold = context.memory().hold("a query's sorts, groups and joins");
    SharedResults shared = new SharedResults(repeated);
    RowCursor rows =
        Cursors.lazy(
            () -> {
              boolean takesTurns = !sequenceCalls.isEmpty() && context.takesTurns(sequenceCalls);
              return new Run(context, resources, trace, hold, shared, takesTurns).open(root);
            });
    RowCursor timed =
        () -> {
          resources.setIdle(false);
          try {
            return rows.next();
          } finally {
            resources.setIdle(true);
          }
        };
    return timed
        .onClose(rows::close)
        .onClose(shared::close)
        .onClose(resources::close)
        .onClose(hold::close);
  }

  /** Runs the query, drops its rows, and gives the lines of EXPLAIN ANALYZE. */
  public List<String> analyze(QueryContext context, LongSupplier nanoTime) {
    Trace trace = new Trace(nanoTime);
    Resources resources = context.newResources();
    run(context, resources, trace).drain(_ -> {});
    List<String> lines = trace.lines();
    if (resources.spilledBytes() > 0) {
      lines.add("Scratch files: " + Math.ceilDiv(resources.spilledBytes(), 1 << 20) + " MB");
    }
    return lines;
  }

  /** The lines of EXPLAIN: one for each operator, indented under the one that reads it. */
  public List<String> explain() {
    return root.explain();
  }
}
