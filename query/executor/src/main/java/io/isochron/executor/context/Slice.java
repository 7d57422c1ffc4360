package io.isochron.executor.context;

import io.isochron.executor.plan.Plan;

/**
 * A part of a report that needs no session. Its plan has no parameter, and names each table's
 * delta.
 *
 * @param isPartial whether the plan is an aggregate whose groups are wanted as states, to be merged
 * @param zone the id of the session's time zone
 */
public record Slice(Plan plan, boolean isPartial, String zone) {}
