package io.isochron.catalog.feed;

import io.isochron.catalog.state.CatalogState;

/**
 * The last state of an earlier minute, which every node has for long enough to compare it.
 * Thread-safe.
 */
public final class Landmark {
  private volatile CatalogState state = CatalogState.UNFORMED;

  /** Is told of each entry that changes the state. */
  public void note(CatalogState before, CatalogState after) {
    if (minuteOf(before) != minuteOf(after)) {
      state = before;
    }
  }

  public CatalogState state() {
    return state;
  }

  private static long minuteOf(CatalogState state) {
    return state.stampedAt().getEpochSecond() / 60;
  }
}
