package io.isochron.torture.faults;

import java.util.Collection;
import java.util.function.Predicate;

/**
 * One direction of a connection between two nodes.
 *
 * @param replies whether it runs from the called node back to the caller
 */
public record Flow(String caller, String called, boolean replies) {
  public String from() {
    return replies ? called : caller;
  }

  public String to() {
    return replies ? caller : called;
  }

  /** Both directions between each of some nodes and each of some others. */
  public static Predicate<Flow> between(Collection<String> some, Collection<String> others) {
    return flow ->
        (some.contains(flow.caller()) && others.contains(flow.called()))
            || (others.contains(flow.caller()) && some.contains(flow.called()));
  }
}
