package io.isochron.catalog.machine;

import io.isochron.core.bytes.Since;

/**
 * What an entry says of the log's second zone, where one zone has a majority of the voters. Such a
 * majority commits an entry on its own, so no member runs it until a later entry has said whether
 * it got any further.
 */
public sealed interface SecondZone {
  /** This entry, and so each after it, waits for a verdict. */
  @Since(4)
  record Awaited() implements SecondZone {}

  /** Decides those up to an index that still wait. */
  @Since(4)
  record Verdict(long through, boolean reached) implements SecondZone {}

  /**
   * This entry may be in one zone only, and so must make no delta.
   *
   * @param verdict the index of the entry that said so, or 0 if it was logged so
   */
  @Since(4)
  record Missed(long verdict) implements SecondZone {}
}
