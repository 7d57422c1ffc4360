package io.isochron.catalog.raft;

import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds out that a member which runs Raft has become a spare, as when it was paused or cut off.
 *
 * @param listed the addresses of the members in its configuration
 * @param leave ends a run of Raft, and sends the member to its gate
 */
record Demotion(Peers peers, Collection<String> listed, Consumer<RatisLog> leave) {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

  /** Looks in the background until the log is closed, since no leader may ever tell it. */
  void watch(RatisLog log) {
    peers
        .scheduler()
        .start(
            () -> {
              while (!log.isStopped()) {
                peers.scheduler().sleep(LOOK_EVERY);
                if (!log.isStopped() && !log.takesPart() && isSpare(log)) {
                  leave.accept(log);
                }
              }
            });
  }

  /** Ratis has closed itself, which ends the process of a member that was removed for good. */
  void leaveOrHalt(RatisLog log, Throwable dismissal) {
    if (isSpare(log)) {
      leave.accept(log);
    } else {
      peers.scheduler().halt(dismissal);
    }
  }

  private boolean isSpare(RatisLog log) {
    Voters known = log.voters();
    Set<String> addresses = new TreeSet<>(listed);
    addresses.addAll(known.all().values());
    return peers.askAll(addresses, MemberMethods.SPARES).values().stream()
        .anyMatch(
            idle -> idle.spares().contains(log.name()) && idle.votersIndex() >= known.index());
  }
}
