package io.isochron.catalog.state;

import java.util.List;

/**
 * Where a shard lives, and the changes that its copies may still need.
 *
 * @param holders the names of the nodes that keep a copy
 * @param released the last change whose stage may be gone, or 0; a copy behind it must rebuild
 * @param pending every change after that, oldest first
 */
public record Shard(List<String> holders, long released, List<Change> pending) {
  /** The last delta that changed this shard, or 0. */
  public long lastChange() {
    return pending.isEmpty() ? released : pending.getLast().delta();
  }

  /** The pending changes after {@code applied} and up to {@code delta}, oldest first. */
  public List<Change> between(long applied, long delta) {
    int from = countUpTo(applied);
    return pending.subList(from, Math.max(from, countUpTo(delta)));
  }

  /** A copy that has applied this much can answer at {@code delta}. */
  public long neededFor(long delta) {
    int count = countUpTo(delta);
    return count > 0 ? pending.get(count - 1).delta() : Math.min(delta, released);
  }

  /** This shard after one more change. The cost does not grow with the pending ones. */
  public Shard plus(Change change) {
    return new Shard(holders, released, ChangeList.of(pending).plus(change));
  }

  /** This shard without the pending changes up to {@code delta}. */
  public Shard releasedThrough(long delta) {
    int count = countUpTo(delta);
    return count == 0
        ? this
        : new Shard(holders, pending.get(count - 1).delta(), ChangeList.of(pending).after(count));
  }

  private int countUpTo(long delta) {
    int low = 0;
    int high = pending.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pending.get(middle).delta() <= delta) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
