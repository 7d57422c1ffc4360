package io.isochron.catalog.state;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the sessions of different gateways must agree on.
 *
 * @param gatewayNumbers by name. A process id begins with its gateway's, so no two are alike.
 * @param locks by the index of the entry that asked for each, which is their order in the queue
 */
public record ClientSessions(Map<String, Integer> gatewayNumbers, Map<Long, AdvisoryLock> locks) {
  public static final ClientSessions NONE = new ClientSessions(Map.of(), Map.of());

  public boolean hasLocksOf(Boot gateway) {
    return locks.values().stream().anyMatch(it -> it.gateway().equals(gateway));
  }

  /**
   * The sessions that a request has to wait for: those that hold its lock, and those before it in
   * the queue. A session that holds the lock in another mode goes to the front.
   */
  public Set<Integer> blockers(long place, AdvisoryLock request) {
    boolean holds =
        locks.values().stream()
            .anyMatch(
                it -> it.granted() && it.pid() == request.pid() && it.key().equals(request.key()));
    Set<Integer> pids = new TreeSet<>();
    locks.forEach(
        (id, other) -> {
          if (other.conflictsWith(request) && (other.granted() || !holds && id < place)) {
            pids.add(other.pid());
          }
        });
    return pids;
  }

  /** The sessions that one is waiting for. */
  public Set<Integer> blockers(int pid) {
    Set<Integer> pids = new TreeSet<>();
    locks.forEach(
        (id, lock) -> {
          if (lock.pid() == pid && !lock.granted()) {
            pids.addAll(blockers(id, lock));
          }
        });
    return pids;
  }
}
