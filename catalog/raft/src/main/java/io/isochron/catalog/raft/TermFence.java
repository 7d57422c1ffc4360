package io.isochron.catalog.raft;

import io.isochron.catalog.raft.MemberMethods.RaiseTerm;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What lets a member start while another is absent. The member may have promised the absent one a
 * vote or an entry, and forgotten it. So it first moves the others beyond every term that the
 * absent one can be in, which makes those promises worthless. {@code docs/internals/start-gate.md}
 * has the argument.
 */
final class TermFence {
  /** More elections in a row than a member can stand in unheard by all who answer. */
  static final long GAP = 1L << 20;

  /** Members that start together seldom do so at once, and with all of them any disk may be old. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Kept between attempts, so that a member which cannot finish does not keep raising terms. */
  private record Plan(Voters voters, List<Long> terms) {}

  private final String self;
  private final Peers peers;
  private final Consumer<RaiseTerm> raiseOwn;
  private @Nullable Deadline due;
  private @Nullable Plan plan;

  /** For one stay at the gate. */
  TermFence(String self, Peers peers, Consumer<RaiseTerm> raiseOwn) {
    this.self = self;
    this.peers = peers;
    this.raiseOwn = raiseOwn;
  }

  /** Is told at each attempt whether a fence would let this member start. */
  boolean isDue(boolean wouldHelp) {
    if (!wouldHelp) {
      due = null;
    } else if (due == null) {
      due = peers.scheduler().deadline(PATIENCE);
    }
    return due != null && due.hasPassed();
  }

  /**
   * Gives what the others said once they had stored the last term.
   *
   * @param highestSeen the highest term of this member and the others, who are enough of the voters
   * @throws IsochronException {@code UNAVAILABLE} if too few of them store a term
   */
  Map<String, MemberStatus> raise(
      UUID clusterId, Voters voters, long highestSeen, Map<String, MemberStatus> others) {
    if (plan == null || !plan.voters.hasSameMembers(voters)) {
      plan = new Plan(voters, terms(highestSeen, GAP));
    }
    Map<String, MemberStatus> fenced = others;
    for (long term : plan.terms) {
      RaiseTerm raise = new RaiseTerm(clusterId, self, term);
      raiseOwn.accept(raise);
      fenced = peers.raiseTerms(fenced.keySet(), raise);
      fenced.values().removeIf(status -> status.term() < term);
      Set<String> absent = new TreeSet<>(voters.all().keySet());
      absent.remove(self);
      fenced.values().forEach(status -> absent.remove(status.name()));
      if (!voters.canSpare(absent, Set.of())) {
        throw SqlState.UNAVAILABLE.error(
            "%s to answer; if gone for good, run `cluster recover`".formatted(absent));
      }
    }
    return fenced;
  }

  /** How many of so many voters may be absent, if those and one old disk are to be a minority. */
  static int mostAbsent(int voters) {
    return Math.max(0, (voters - 1) / 2 - 1);
  }

  /**
   * The terms that enough voters must store, each before any hears of the next. So no term is ever
   * more than a gap beyond one that the next fence will see, and its last lies beyond that.
   */
  static List<Long> terms(long highestSeen, long gap) {
    return List.of(highestSeen, highestSeen + gap, highestSeen + 2 * gap);
  }
}
