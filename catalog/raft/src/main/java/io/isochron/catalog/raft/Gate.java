package io.isochron.catalog.raft;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a member may start Raft with. A disk cannot show that it is not an old copy, so
 * every start assumes that the member has forgotten votes that it cast and entries that it
 * acknowledged.
 *
 * <p>There are four ways through, and {@code docs/internals/start-gate.md} argues each: a leader
 * commits a new entry without this member, a {@link Witness} says what it must not forget, every
 * other member and spare says how far it has got, or, if the operator allows it, all but a few do
 * so behind a {@link TermFence}.
 */
final class Gate {
  private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

  private final String self;
  private final boolean startsWithMemberAbsent;
  private final Peers peers;
  private final TermFence fence;

  /** The best log at the last attempt, so that a long wait does not copy it each time. */
  private @Nullable RaftImage lastBest;

  private @Nullable Roll lastRoll;

  /** The spares of each best log so far, by name. A better one may show that they vote. */
  private final Map<String, String> everSpares = new TreeMap<>();

  /** What a member is to do, unless it must wait. */
  sealed interface Verdict {
    /**
     * It is to start Raft.
     *
     * @param answering the addresses of the others that have answered
     */
    record Start(RaftImage image, Collection<String> answering, @Nullable Witness witness)
        implements Verdict {}

    /**
     * It is a spare.
     *
     * @param mayForget a leader has said so that knows all which this member's log does
     */
    record StandBy(boolean mayForget) implements Verdict {}
  }

  /** What the members that answer have between them. */
  private record Census(
      RaftImage best, MemberStatus.Log log, Set<String> silent, Set<String> empty, long term) {}

  /** Is given the means to store a term at this member. */
  Gate(MemberSettings settings, Peers peers, Consumer<MemberMethods.RaiseTerm> raiseOwn) {
    self = settings.name();
    startsWithMemberAbsent = settings.startsWithMemberAbsent();
    fence = new TermFence(self, peers, raiseOwn);
    this.peers = peers;
  }

  /**
   * Makes one attempt, with replies to questions that were asked during it.
   *
   * @param isEnlisted a recovery counts on this member. One that does not answer may then hold the
   *     recovered log, which would replace whatever this member went on to acknowledge.
   * @throws IsochronException {@code BAD_CONFIGURATION} if the others are of another cluster;
   *     otherwise what the member has to wait for
   */
  Verdict pass(
      MemberStatus own,
      @Nullable RaftImage stored,
      RunMemory.@Nullable Mark mark,
      boolean isEnlisted) {
    Verdict verdict = decide(own, stored, mark, isEnlisted);
    if (stored != null && verdict instanceof Verdict.Start start) {
      requireKept(stored, start.image());
    }
    return verdict;
  }

  /** Only a recovery may take committed entries from a log. */
  private void requireKept(RaftImage stored, RaftImage next) {
    CatalogState committed = stored.committedState();
    if (!committed
        .lineage()
        .recoveries()
        .containsAll(next.committedState().lineage().recoveries())) {
      return;
    }
    Position change = stored.lastCommittedChange();
    if (next.endOfTerm(change.term()) < change.index()
        || hasLeft(next.committedState().lineage(), committed)) {
      throw waiting(
          "the operator: %s has committed entries that the others lack, up to delta %d at least; to keep them, stop all members, set aside the others' folders and run `cluster recover`; to give them up, set aside this one's"
              .formatted(self, committed.lastDelta()));
    }
    long kept = next.endOfTerm(stored.last().term());
    if (kept < stored.last().index()
        && next.last().term() - stored.last().term() >= TermFence.GAP) {
      LOG.warn(
          "The others started without {}, and may lack its entries {} to {}; those are given up, and may have committed if two of their disks were old",
          self,
          kept + 1,
          stored.last().index());
    }
  }

  /** Whether a catalog went its own way before a state. It may have used the same terms since. */
  private static boolean hasLeft(Lineage catalog, CatalogState committed) {
    return catalog.firstNotIn(committed.lineage()) != null
        && catalog.lastSharedIndex(committed.lineage()) < committed.index();
  }

  private Verdict decide(
      MemberStatus own,
      @Nullable RaftImage stored,
      RunMemory.@Nullable Mark mark,
      boolean isEnlisted) {
    Map<String, String> known = own.acquaintances();
    everSpares.forEach(known::putIfAbsent);
    Map<String, MemberStatus> others = peers.survey(known.values());
    others.values().removeIf(status -> status.name().equals(self));
    introduce(own, others);

    Witness witness = isEnlisted ? null : Witness.of(own, mark, others.values());
    for (Map.Entry<String, MemberStatus> other : others.entrySet()) {
      MemberStatus leader = other.getValue();
      if (leader.leads()
          && mayCommit(leader, others.values())
          && (witness == null || canElect(leader.requireLog().voters(), others.values()))) {
        return behindLeader(own, stored, others, other.getKey(), witness);
      }
    }
    return withoutLeader(own, stored, others, witness, isEnlisted);
  }

  /** The others would never ask a member that joined after their disks were copied. */
  private void introduce(MemberStatus own, Map<String, MemberStatus> others) {
    if (own.clusterId() == null || own.log() == null) {
      return;
    }
    var voters = new CatalogMethods.Introduction(own.clusterId(), own.log().voters().all());
    others.forEach(
        (address, other) -> {
          if (other.waitingFor() != null
              && !other.acquaintances().keySet().containsAll(voters.members().keySet())) {
            peers.tell(address, CatalogMethods.INTRODUCE, voters);
          }
        });
  }

  /** A leader that is kept busy never steps down, even with its majority waiting at their gates. */
  private boolean mayCommit(MemberStatus leader, Collection<MemberStatus> others) {
    Set<String> waiting = new TreeSet<>(Set.of(self));
    others.stream().filter(it -> it.waitingFor() != null).forEach(it -> waiting.add(it.name()));
    return leader.requireLog().voters().names().carries(voter -> !waiting.contains(voter));
  }

  /**
   * An entry committed since this member stopped outranks every vote that it may have forgotten.
   */
  private Verdict behindLeader(
      MemberStatus own,
      @Nullable RaftImage stored,
      Map<String, MemberStatus> others,
      String address,
      @Nullable Witness witness) {
    MemberStatus leader = requireNonNull(others.get(address));
    if (own.clusterId() != null && !own.clusterId().equals(leader.clusterId())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the data of %s belongs to cluster %s, but %s leads cluster %s; give it its own data folder or an empty one"
              .formatted(self, own.clusterId(), leader.name(), leader.clusterId()));
    }
    MemberMethods.StandingBy idle = peers.call(address, MemberMethods.SPARES, Done.DONE);
    if (idle.spares().contains(self)) {
      if (Spares.hasVacancy(leader.requireLog().voters())) {
        throw waiting("%s to give it a vote".formatted(leader.name()));
      }
      boolean mayForget = stored == null || !idle.last().isBefore(stored.last());
      if (mayForget && stored != null) {
        requireKept(stored, peers.copy(address, false));
      }
      return new Verdict.StandBy(mayForget);
    }
    RaftImage copy = peers.copy(address, true);
    Roll.of(copy).requireKnows(leader.name(), own);
    if (stored != null && copy.last().isBefore(stored.last())) {
      throw waiting(
          "%s to be stopped: it leads a catalog from before a recovery".formatted(leader.name()));
    }
    return new Verdict.Start(copy.inTermAtLeast(own.term()), others.keySet(), witness);
  }

  private Verdict withoutLeader(
      MemberStatus own,
      @Nullable RaftImage stored,
      Map<String, MemberStatus> others,
      @Nullable Witness witness,
      boolean isEnlisted) {
    Census census = count(own, stored, others);
    if (requireNonNull(lastRoll).spares().containsKey(self)) {
      return new Verdict.StandBy(false);
    }
    if (witness != null) {
      LOG.info("{} knows how far it had gone, and {} vouch for that", self, witness.vouchers());
      return new Verdict.Start(
          census.best.inTermAtLeast(Math.max(census.term, witness.mark().term())),
          others.keySet(),
          witness);
    }
    Voters voters = census.log.voters();
    if (fence.isDue(mayStartWithout(census) && !canElect(voters, others.values()))) {
      Census fenced =
          count(own, stored, fence.raise(census.best.clusterId(), voters, census.term, others));
      if (fenced.log.voters().hasSameMembers(voters) && mayStartWithout(fenced)) {
        LOG.warn("{} starts without {}, which has not answered", self, fenced.silent);
        return new Verdict.Start(fenced.best.inTermAtLeast(fenced.term), others.keySet(), null);
      }
    }
    if (!census.silent.isEmpty() && (isEnlisted || !isOneOfTwo(voters, others.values()))) {
      throw waitingFor(census.silent);
    }
    boolean isUnused =
        census.log.unused()
            && Stream.concat(Stream.of(own), others.values().stream())
                .allMatch(it -> it.lostThrough() == null);
    if (!isUnused && census.log.voters().couldCommitAlone(census.empty)) {
      throw waiting(
          "`cluster recover`: %s have lost their data, and may have held deltas that no other member has"
              .formatted(census.empty));
    }
    return new Verdict.Start(census.best.inTermAtLeast(census.term), others.keySet(), null);
  }

  /**
   * Whether there is only one other voter, and that runs. Nothing has then been committed or
   * elected without it, so no spare can have taken a vote unseen.
   */
  private boolean isOneOfTwo(Voters voters, Collection<MemberStatus> others) {
    return voters.areTwo()
        && voters.current().containsKey(self)
        && others.stream()
            .filter(it -> it.waitingFor() == null && voters.current().containsKey(it.name()))
            .anyMatch(it -> it.requireLog().voters().hasSameMembers(voters));
  }

  private IsochronException waitingFor(Set<String> silent) {
    boolean hasSpare = silent.stream().anyMatch(requireNonNull(lastRoll).spares()::containsKey);
    return waiting(
        "%s to answer%s; if gone for good, run `cluster recover`"
            .formatted(silent, hasSpare ? ", since even a spare may hold later deltas" : ""));
  }

  /**
   * A member that the log does not know may be one of many that old disks hide. Before version 4,
   * none can say that its log is damaged.
   */
  private boolean mayStartWithout(Census census) {
    Voters voters = census.log.voters();
    return startsWithMemberAbsent
        && Format.written() >= 4
        && !census.silent.isEmpty()
        && !census.log.unused()
        && voters.all().containsKey(self)
        && requireNonNull(lastRoll).present().containsAll(census.silent)
        && !mayHideSpares(census)
        && voters.canSpare(census.silent, census.empty);
  }

  /**
   * Whether one old disk could hide that a silent spare votes. A voter that has no log may have
   * dropped it on becoming a spare. Too few voters for a fence make no bet on their disks.
   */
  private boolean mayHideSpares(Census census) {
    Voters voters = census.log.voters();
    return census.silent.stream().anyMatch(requireNonNull(lastRoll).spares()::containsKey)
        && (TermFence.mostAbsent(voters.current().size()) == 0
            || census.empty.stream().anyMatch(voters.all()::containsKey));
  }

  /** Then a leader's barrier will do, which disturbs nobody. */
  private static boolean canElect(Voters voters, Collection<MemberStatus> others) {
    return voters
        .names()
        .carries(
            voter ->
                others.stream().anyMatch(it -> it.name().equals(voter) && it.waitingFor() == null));
  }

  private Census count(
      MemberStatus own, @Nullable RaftImage stored, Map<String, MemberStatus> others) {
    List<MemberStatus> statuses = Stream.concat(Stream.of(own), others.values().stream()).toList();
    if (statuses.stream().map(MemberStatus::clusterId).filter(Objects::nonNull).distinct().count()
        > 1) {
      throw waiting("the members to agree on their cluster; one has the data folder of another");
    }
    MemberStatus best =
        MemberStatus.best(statuses)
            .orElseThrow(() -> waiting("`cluster bootstrap`, or a member that has the catalog"));
    MemberStatus.Log log = best.requireLog();

    RaftImage image =
        stored != null && !stored.last().isBefore(log.last()) ? stored : copy(best, others);
    if (lastRoll == null || !lastRoll.last().equals(image.last())) {
      lastRoll = Roll.of(image);
      everSpares.putAll(lastRoll.spares());
    }
    for (MemberStatus status : statuses) {
      lastRoll.requireKnows(best.name(), status);
    }
    Set<String> empty =
        statuses.stream()
            .filter(status -> status.hasLostBeyond(image.last()))
            .map(MemberStatus::name)
            .collect(Collectors.toCollection(TreeSet::new));
    // Any voter that answers may be an old disk, or may have lost its vote unawares. So only the
    // spares can say that they do not vote.
    Set<String> silent = lastRoll.missingFrom(statuses);
    long term = statuses.stream().mapToLong(MemberStatus::term).max().orElseThrow();
    return new Census(image, log, silent, empty, term);
  }

  private RaftImage copy(MemberStatus best, Map<String, MemberStatus> others) {
    Position last = best.requireLog().last();
    if (lastBest == null
        || !lastBest.last().equals(last)
        || !lastBest.clusterId().equals(best.clusterId())) {
      lastBest = peers.copy(addressOf(best, others), false);
    }
    if (lastBest.last().isBefore(last)) {
      throw waiting("the log of %s to settle".formatted(best.name()));
    }
    return lastBest;
  }

  static String addressOf(MemberStatus member, Map<String, MemberStatus> statuses) {
    return statuses.entrySet().stream()
        .filter(it -> it.getValue().name().equals(member.name()))
        .findFirst()
        .orElseThrow()
        .getKey();
  }

  private static IsochronException waiting(String what) {
    return SqlState.UNAVAILABLE.error(what);
  }
}
