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
 * leader's. Thread-safe.
 */
final class VoteCount {
  private final String self;
  private final Consumer<Throwable> failed;

  /** The latest term in which another member has voted for this one, and those that have. */
  private long term = -1;

  private final Set<String> electors = new HashSet<>();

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
        || voters
            .names()
            .carries(it -> it.equals(self) || (inTerm == term && electors.contains(it)))) {
      approved.add(leader);
    }
    return approved.contains(leader);
  }
}
