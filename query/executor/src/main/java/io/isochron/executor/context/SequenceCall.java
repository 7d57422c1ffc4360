package io.isochron.executor.context;

import io.isochron.executor.plan.Expr;
import java.util.Set;

/**
 * A call of a sequence's function, and its place in a plan. Both numbers are 0 at the plan's top.
 *
 * @param stage tells apart the inputs of sorts and aggregates, which end before a row comes out
 * @param side tells apart the inputs of joins and the like, which may be read ahead of the rest
 * @param isOfWindow whether a window computes it, for rows ahead of the one that it gives
 */
public record SequenceCall(Expr.SessionCall call, int stage, int side, boolean isOfWindow) {
  private static final Set<String> FUNCTIONS = Set.of("nextval", "setval", "currval", "lastval");

  public static boolean is(Expr.SessionCall call) {
    return FUNCTIONS.contains(call.name());
  }

  /** Whether it changes the session's current number, rather than reads it. */
  public boolean draws() {
    return call.name().equals("nextval") || call.name().equals("setval");
  }
}
