package io.isochron.catalog.wire;

import io.isochron.core.run.MemoryFile;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A member's answer to a probe. All of it was true at some moment after the probe arrived.
 *
 * @param quiet its log reaches the index that the probe named, and has only no-ops after it
 * @param lead null unless it leads in this term, and has committed in it
 * @param stateIndex that of its state, which at a leader holds all that {@code lead} has committed
 * @param readIndex that of the last state that changed what a read of a table gives
 * @param beacon where this run's {@link Beacon} is, if it has one
 */
public record ProbeReply(
    String member,
    long term,
    boolean quiet,
    @Nullable Lead lead,
    long stateIndex,
    long readIndex,
    MemoryFile.@Nullable Name beacon,
    RecentChanges changes) {

  /** A leader's commit index, and the latest voters in its log. */
  public record Lead(long committed, Electorate voters) {}

  /**
   * The members that have a vote, by name.
   *
   * @param index the log entry that set them
   * @param former the voters being replaced; empty between changes
   */
  public record Electorate(long index, Set<String> current, Set<String> former) {
    /** Whether those who agree are a majority, and of both halves during a change. */
    public boolean carries(Predicate<String> agrees) {
      return isMajority(current, agrees) && (former.isEmpty() || isMajority(former, agrees));
    }

    public boolean includes(String member) {
      return current.contains(member) || former.contains(member);
    }

    private static boolean isMajority(Set<String> voters, Predicate<String> agrees) {
      int votes = 0;
      for (String voter : voters) {
        votes += agrees.test(voter) ? 1 : 0;
      }
      return 2 * votes > voters.size();
    }
  }
}
