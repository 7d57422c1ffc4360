package io.isochron.gateway.change;

import io.isochron.executor.Query;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.sql.ManyRuns;
import io.isochron.sql.Planned;
import io.isochron.sql.bind.RunLifting;
import org.jspecify.annotations.Nullable;

/**
 * {@link ManyRuns}, ready to run. Thread-safe.
 *
 * @param single the plan of one run, which says when this one holds
 */
public record RunsPlan(CompiledPlan single, ManyRuns runs, Query first, CompiledPlan rest) {
  /** Null if the runs must go one by one. */
  public static @Nullable RunsPlan of(CompiledPlan single) {
    ManyRuns runs =
        single.planned() instanceof Planned.Change change ? RunLifting.of(change) : null;
    return runs == null
        ? null
        : new RunsPlan(single, runs, Query.prepare(runs.first()), CompiledPlan.of(runs.rest()));
  }
}
