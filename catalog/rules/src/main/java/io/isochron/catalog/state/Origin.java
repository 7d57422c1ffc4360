package io.isochron.catalog.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a table used to be.
 *
 * @param predecessor the table that it was rebuilt from, which keeps the deltas before its first;
 *     or 0
 * @param formerNames oldest first
 */
public record Origin(int predecessor, List<FormerName> formerNames) {
  public static final Origin NONE = new Origin(0, List.of());

  /** A name that the table had before the delta {@code until}. */
  public record FormerName(String name, long until) {}

  /**
   * After a delta has taken a name from the table. Of several in one delta, only the first was
   * seen.
   */
  Origin leaving(String name, long delta) {
    return !formerNames.isEmpty() && formerNames.getLast().until == delta
        ? this
        : new Origin(
            predecessor,
            Stream.concat(formerNames.stream(), Stream.of(new FormerName(name, delta))).toList());
  }
}
