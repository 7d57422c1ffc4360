package io.isochron.engine.server;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;

/**
 * What a store holds: every version up to one delta, less any that ended by the floor.
 *
 * @param applied the last delta that it has all of
 */
public record Mark(long applied, long floor) {
  private static final String MOVED =
      "its server no longer holds the delta that it did; it was restored, or has failed over";

  /** Throws unless this mark, just read from the server, covers all that a read counts on. */
  public void require(Mark needed) {
    if (applied < needed.applied || floor > needed.floor) {
      throw moved();
    }
  }

  /** The error for a store that is whole, but not where it was left. It is then opened afresh. */
  public static IsochronException moved() {
    return SqlState.NODE_UNREACHABLE.error(MOVED);
  }

  /** The error for a store whose mark is missing. It is then rebuilt. */
  public static IsochronException lost() {
    return SqlState.DAMAGED.error("its server has lost the copy");
  }
}
