package io.isochron.catalog.raft;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.apache.ratis.server.leader.LeaderState;

/**
 * Counts this member's votes apart from Ratis. There, an election's thread that stalls after its
 * count makes the member lead in whatever term it is next a candidate in, which may be another
 * leader's. It may also vote for itself and for another in one term. Thread-safe.
 */
final class VoteCount {
  private final String self;
  private final Consumer<Throwable> failed;

  /** The latest term in which another member has voted for this one, and those that have. */
  private long term = -1;

  private final Set<String> electors = new HashSet<>();

  /** The latest term in which this member has voted for another, and the latest that it has led. */
  private long givenAway = -1;

  private long led = -1;

  /** Each is judged once, as it begins, since the term and the voters may change under it. */
  private final Set<LeaderState> approved = Collections.newSetFromMap(new WeakHashMap<>());

  VoteCount(String self, Consumer<Throwable> failed) {
    this.self = self;
    this.failed = failed;
  }

  synchronized void granted(long inTerm, String voter) {
    if (inTerm > term) {
      term = inTerm;
      electors.clear();
    }
    if (inTerm == term) {
      electors.add(voter);
    }
  }

  /** Before this member sends its vote to another. Returns whether it may. */
  synchronized boolean giveAway(long inTerm) {
    givenAway = Math.max(givenAway, inTerm);
    return inTerm != led;
  }

  /**
   * Before this member sends anything as the leader. Ends this run of Raft unless it was elected.
   */
  void require(LeaderState leader, long inTerm, Voters voters) {
    if (!hasWon(leader, inTerm, voters)) {
      IsochronException refusal =
          SqlState.DAMAGED.error(
              "Raft was about to lead term %d without its votes".formatted(inTerm));
      failed.accept(refusal);
      throw refusal;
    }
  }

  /** A lone voter that is adding a second needs no vote but its own. */
  private synchronized boolean hasWon(LeaderState leader, long inTerm, Voters voters) {
    if (voters.former().keySet().equals(Set.of(self))
        || inTerm != givenAway
            && voters
                .names()
                .carries(it -> it.equals(self) || (inTerm == term && electors.contains(it)))) {
      led = approved.add(leader) ? inTerm : led;
    }
    return approved.contains(leader);
  }
}
