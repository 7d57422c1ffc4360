package io.isochron.catalog.state;

/**
 * One session's hold on an advisory lock, or its place in the queue for one.
 *
 * @param pid the session's process id
 */
public record AdvisoryLock(Key key, boolean shared, Boot gateway, int pid, boolean granted) {
  /** A lock's name: one bigint, or a pair of integers packed into one. The two never meet. */
  public record Key(long value, boolean pair) {}

  /** Whether both cannot be granted at once. */
  public boolean conflictsWith(AdvisoryLock other) {
    return key.equals(other.key) && pid != other.pid && !(shared && other.shared);
  }

  public AdvisoryLock asGranted() {
    return new AdvisoryLock(key, shared, gateway, pid, true);
  }
}
