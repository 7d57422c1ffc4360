package io.isochron.catalog.raft;

import io.isochron.catalog.raft.MemberMethods.StandingBy;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Deadline;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that a member which runs Raft has become a spare, as when it was paused or cut off.
 *
 * @param listed the addresses of the members in its configuration
 * @param leave ends a run of Raft, and sends the member to its gate
 */
record Demotion(Peers peers, Collection<String> listed, Consumer<RatisLog> leave) {
  private static final Logger LOG = LoggerFactory.getLogger(Demotion.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);
  private static final Duration AWAIT_LEADER = Duration.ofSeconds(10);
  private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(100);

  /** Looks in the background until the log is closed, since no leader may ever tell it. */
  void watch(RatisLog log) {
    peers
        .scheduler()
        .start(
            () -> {
              while (!log.isStopped()) {
                peers.scheduler().sleep(LOOK_EVERY);
                if (!log.isStopped() && !log.takesPart() && isSpare(log, askLeaders(log))) {
                  leave.accept(log);
                }
              }
            });
  }

  /**
   * Ratis has closed itself, which ends the process of a member that was removed for good. Only a
   * leader can say that. Without one the member goes to its gate, as the others may need its answer
   * to start, and later its vote.
   */
  void leaveOrHalt(RatisLog log, Throwable dismissal) {
    Node listing = log.replica().state().nodes().get(log.name());
    if (listing != null && listing.spare()) {
      leave.accept(log);
      return;
    }
    Deadline deadline = peers.scheduler().deadline(AWAIT_LEADER);
    List<StandingBy> leaders = askLeaders(log);
    for (; leaders.isEmpty() && !deadline.hasPassed(); leaders = askLeaders(log)) {
      peers.scheduler().sleep(BETWEEN_QUESTIONS);
    }
    if (leaders.isEmpty()) {
      LOG.warn("{} goes back to its gate, since no leader says why Raft has stopped", log.name());
      leave.accept(log);
    } else if (isSpare(log, leaders)) {
      leave.accept(log);
    } else {
      peers.scheduler().halt(dismissal);
    }
  }

  private static boolean isSpare(RatisLog log, List<StandingBy> leaders) {
    return leaders.stream().anyMatch(idle -> idle.spares().contains(log.name()));
  }

  /** Leaves out a leader whose voters are older than this member's. */
  private List<StandingBy> askLeaders(RatisLog log) {
    Voters known = log.voters();
    Set<String> addresses = new TreeSet<>(listed);
    addresses.addAll(known.all().values());
    return peers.askAll(addresses, MemberMethods.SPARES).values().stream()
        .filter(idle -> idle.votersIndex() >= known.index())
        .toList();
  }
}
