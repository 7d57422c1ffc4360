package io.isochron.executor;

import io.isochron.core.error.IsochronException;
import io.isochron.executor.exchange.Exchange;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.RowErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows of a query's {@link RepeatedPlans} and of each {@link Plan.Once}, each computed at its
 * first use and kept until the query ends. Only the query's own thread calls it.
 */
final class SharedResults implements AutoCloseable {
  private Set<Plan> repeated;
  private final Map<Plan, Exchange> kept = new HashMap<>(0);

  /** Rows, and the runs that gave the outer values from which they were computed. */
  private record Drawn(List<Run> origins, Exchange rows) {}

  private final Map<Integer, Drawn> drawn = new HashMap<>(0);

  SharedResults(Set<Plan> repeated) {
    this.repeated = repeated;
  }

  /** The step of a plan, which gives the kept rows if the query repeats that plan. */
  static Step step(Plan plan, Step own) {
    return new Step(own.label(), own.inputs(), run -> run.shared().open(plan, own, run));
  }

  static Step once(Plan.Once plan, Step input) {
    return new Step(
        "Once",
        List.of(input),
        run -> Parts.lazy(() -> run.shared().rowsOf(plan, input, run).partition(0).readParts(run)));
  }

  private Exchange rowsOf(Plan.Once plan, Step input, Run run) {
    Drawn known = drawn.get(plan.id());
    List<Run> origins = plan.outer().stream().map(run::originOf).toList();
    if (known != null && known.origins.equals(origins)) {
      return known.rows;
    }
    Exchange rows = Exchange.collect(run, run.parts(input));
    drawn.put(plan.id(), new Drawn(origins, rows));
    if (known != null) {
      known.rows.close();
    }
    return rows;
  }

  private Parts open(Plan plan, Step own, Run run) {
    if (repeated.isEmpty() || !run.resources().hasScratch() || !repeated.contains(plan)) {
      return own.start().apply(run);
    }
    return Parts.lazy(
        () -> {
          Exchange rows = kept.get(plan);
          if (rows == null) {
            try {
              rows = Exchange.collect(run, own.start().apply(run));
            } catch (IsochronException e) {
              if (!RowErrors.include(e)) {
                throw e;
              }
              // A use may stop before the row that fails.
              repeated = Set.of();
              return own.start().apply(run);
            }
            kept.put(plan, rows);
          }
          return rows.partition(0).readParts(run);
        });
  }

  @Override
  public void close() {
    kept.values().forEach(Exchange::close);
    kept.clear();
    drawn.values().forEach(it -> it.rows.close());
    drawn.clear();
  }
}
