package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.List;

/**
 * Where a shard lives, and the changes that its copies may still need.
 *
 * @param holders the names of the nodes that keep a copy
 * @param released the last change whose stage may be gone, or 0; a copy behind it must rebuild
 * @param pending every change after that, oldest first
 * @param behind the holders that have yet to be seen with the released changes: new ones, and those
 *     that a release passed over
 */
public record Shard(
    List<String> holders, long released, List<Change> pending, @Since(5) List<String> behind) {
  public Shard(List<String> holders, long released, List<Change> pending) {
    this(holders, released, pending, List.of());
  }

  /** This shard on other nodes. The new ones are behind, unless it has never had a row. */
  public Shard withHolders(List<String> changed) {
    List<String> lacking =
        changed.stream()
            .filter(it -> behind.contains(it) || !holders.contains(it) && lastChange() > 0)
            .toList();
    return new Shard(changed, released, pending, lacking);
  }

  /** This shard, with a holder noted as behind or as no longer so. */
  public Shard withBehind(String holder, boolean isBehind) {
    List<String> lacking =
        holders.stream().filter(it -> it.equals(holder) ? isBehind : behind.contains(it)).toList();
    return new Shard(holders, released, pending, lacking);
  }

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
    return new Shard(holders, released, ChangeList.of(pending).plus(change), behind);
  }

  /** This shard without the pending changes up to {@code delta}. */
  public Shard releasedThrough(long delta) {
    int count = countUpTo(delta);
    return count == 0
        ? this
        : new Shard(
            holders, pending.get(count - 1).delta(), ChangeList.of(pending).after(count), behind);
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
