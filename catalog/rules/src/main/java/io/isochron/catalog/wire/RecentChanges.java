package io.isochron.catalog.wire;

/**
 * What a leader has published after the state that a probe named.
 *
 * @param tables a bit for each table that may read differently since, by its id modulo 64
 */
public record RecentChanges(long lastDelta, long tables) {
  /** Any table may have changed. */
  public static final RecentChanges ANY = new RecentChanges(0, -1);

  public boolean mayConcern(int table) {
    return (tables >>> table & 1) != 0;
  }
}
