package io.isochron.catalog.format4;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.AdvisoryLock;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.ClientSessions;
import io.isochron.core.error.SqlState;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.pcollections.PSortedMap;

/** Advisory locks, and the gateways' numbers. Like a write, a lock ends with its gateway's run. */
final class AdvisoryLocks {
  private static final int MOST_LOCKS = 10_000;

  private AdvisoryLocks() {}

  /** Gives a gateway that is starting the lowest number that no other has, unless it has one. */
  static void number(Draft draft, String gateway) {
    Map<String, Integer> numbers = new TreeMap<>(draft.sessions.gatewayNumbers());
    numbers.keySet().retainAll(draft.nodes.keySet());
    BitSet taken = new BitSet();
    numbers.values().forEach(taken::set);
    numbers.putIfAbsent(gateway, taken.nextClearBit(0));
    draft.sessions = new ClientSessions(numbers, draft.sessions.locks());
  }

  static void take(Draft draft, Boot sender, Command.TakeAdvisoryLock take) {
    if (draft.sessions.locks().size() >= MOST_LOCKS) {
      throw SqlState.OUT_OF_MEMORY.error(
          "there are " + MOST_LOCKS + " advisory locks; see pg_locks, and release some first");
    }
    AdvisoryLock request = new AdvisoryLock(take.key(), take.shared(), sender, take.pid(), false);
    Set<Integer> blockers = draft.sessions.blockers(draft.index, request);
    if (!blockers.isEmpty() && !take.queues()) {
      throw SqlState.TABLE_BUSY.error("another session holds the advisory lock; see pg_locks");
    }
    if (waitFor(draft.sessions, blockers, take.pid())) {
      throw SqlState.DEADLOCK.error(
          "deadlock detected: the holder of the advisory lock is waiting for one that this session holds");
    }
    put(draft, draft.index, blockers.isEmpty() ? request.asGranted() : request);
  }

  /** Whether any of some sessions waits for another, directly or through others. */
  private static boolean waitFor(ClientSessions sessions, Set<Integer> some, int pid) {
    if (sessions.locks().values().stream().noneMatch(it -> it.pid() == pid)) {
      return false;
    }
    Set<Integer> reached = new HashSet<>(some);
    for (Deque<Integer> next = new ArrayDeque<>(some); !next.isEmpty(); ) {
      sessions.blockers(next.remove()).stream().filter(reached::add).forEach(next::add);
    }
    return reached.contains(pid);
  }

  static void release(Draft draft, List<Long> ids) {
    PSortedMap<Long, AdvisoryLock> before = Draft.persistent(draft.sessions.locks());
    Set<AdvisoryLock.Key> freed = new HashSet<>();
    ids.stream().map(before::get).filter(Objects::nonNull).forEach(it -> freed.add(it.key()));
    draft.sessions = new ClientSessions(draft.sessions.gatewayNumbers(), before.minusAll(ids));
    draft
        .sessions
        .locks()
        .forEach(
            (id, lock) -> {
              if (!lock.granted()
                  && freed.contains(lock.key())
                  && draft.sessions.blockers(id, lock).isEmpty()) {
                put(draft, id, lock.asGranted());
              }
            });
  }

  static void releaseThoseOf(Draft draft, Boot gateway) {
    if (draft.sessions.hasLocksOf(gateway)) {
      release(
          draft,
          draft.sessions.locks().entrySet().stream()
              .filter(it -> it.getValue().gateway().equals(gateway))
              .map(Map.Entry::getKey)
              .toList());
    }
  }

  private static void put(Draft draft, long id, AdvisoryLock lock) {
    draft.sessions =
        new ClientSessions(
            draft.sessions.gatewayNumbers(),
            Draft.persistent(draft.sessions.locks()).plus(id, lock));
  }
}
