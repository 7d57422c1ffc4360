package io.isochron.catalog.raft;

import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.AgreedTime;
import io.isochron.catalog.raft.MemberMethods.StandingBy;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At the leader, gives the vote of a member that stays away to a spare. The two change places, so
 * the member is a spare if it returns, and a false alarm costs nothing. With no spare, one of three
 * becomes a spare all the same, much later, and votes again when it returns. Lasts for one run of
 * Raft.
 */
final class Spares {
  private static final Logger LOG = LoggerFactory.getLogger(Spares.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration CATCHING_UP = Duration.ofMinutes(1);

  private final RatisLog log;
  private final Peers peers;
  private final Scheduler scheduler;
  private final AgreedTime clock;
  private final MemberSettings settings;

  /** For each voter that did not run at the last look, since when it has been away. */
  private final Map<String, Long> away = new HashMap<>();

  /** When each spare last failed to take a vote, so that the others get their turn. */
  private final Map<String, Long> failedAt = new HashMap<>();

  /** The spare that is to pass its gate. */
  private volatile @Nullable String called;

  Spares(RatisLog log, Peers peers, AgreedTime clock, MemberSettings settings) {
    this.log = log;
    this.peers = peers;
    this.clock = clock;
    this.settings = settings;
    scheduler = peers.scheduler();
  }

  void start() {
    scheduler.start(
        () -> {
          for (scheduler.sleep(LOOK_EVERY); !log.isStopped(); scheduler.sleep(LOOK_EVERY)) {
            try {
              look();
            } catch (IsochronException e) {
              LOG.warn("The voters are as they were: {}", e.getMessage());
            }
          }
        });
  }

  /** The members that should neither run Raft nor keep a log. */
  StandingBy standingBy() {
    Position last = log.status().requireLog().last();
    var lead = log.lead(log.term());
    if (lead == null) {
      throw SqlState.NODE_UNREACHABLE.error(log.name() + " does not lead the catalog");
    }
    Set<String> names = new TreeSet<>();
    // Until a change of voters has committed, the member that it drops may be needed again.
    if (lead.voters().index() <= lead.committed()) {
      marked().forEach(spare -> names.add(spare.name()));
    }
    names.removeAll(lead.voters().current());
    names.removeAll(lead.voters().former());
    names.removeIf(name -> name.equals(called));
    return new StandingBy(names, last, lead.voters().index());
  }

  private List<Node> marked() {
    return log.replica().state().nodes().values().stream().filter(Node::spare).toList();
  }

  private void look() {
    List<Node> marked = marked();
    Voters voters = log.voters();
    if (!log.isLeader()
        || (marked.isEmpty() && voters.current().size() != 3)
        || !voters.former().isEmpty()) {
      away.clear();
      return;
    }
    for (Node spare : marked) {
      // A change of places has been made, or was given up, by this leader or the last.
      if (voters.current().containsKey(spare.name())) {
        mark(spare.name(), false);
        return;
      }
    }
    Membership membership = new Membership(log, peers, clock);
    if (hasVacancy(voters)) {
      away.clear();
      waitingAmong(marked).stream()
          .min(leastSharing(nodesOf(voters.current().keySet())))
          .ifPresent(spare -> seat(membership, voters.current(), null, spare));
      return;
    }
    Set<String> absent = new TreeSet<>(voters.current().keySet());
    membership.running(voters.current()).forEach(absent::remove);
    absent.remove(log.name());
    away.keySet().retainAll(absent);
    for (String member : absent) {
      long now = scheduler.nanoTime();
      long awayNanos = now - away.computeIfAbsent(member, _ -> now);
      if (awayNanos < settings.replaceAfter().toNanos()) {
        continue;
      }
      List<Node> waiting = waitingAmong(marked);
      List<Node> all = nodesOf(voters.current().keySet());
      Optional<Node> spare = best(waiting, all, member);
      if (spare.isPresent()) {
        seat(membership, voters.current(), member, spare.get());
        return;
      }
      if (waiting.isEmpty()
          && absent.size() == 1
          && awayNanos >= settings.demoteAfter().toNanos()
          && Format.written() >= 5
          && canDoWithout(all, member)) {
        demote(membership, voters.current(), member);
        return;
      }
    }
  }

  /** Two voters can lose neither, so any spare is better used as a third. */
  static boolean hasVacancy(Voters voters) {
    return voters.areTwo() && Format.written() >= 5;
  }

  /** Whether it is one of three, and commits would need as many zones without it. */
  static boolean canDoWithout(List<Node> voters, String member) {
    long zones = voters.stream().map(Node::zone).distinct().count();
    return voters.size() == 3
        && voters.stream()
                .filter(it -> !it.name().equals(member))
                .map(Node::zone)
                .distinct()
                .count()
            >= Math.min(2, zones);
  }

  /**
   * One that still runs Raft has yet to hear that it is a spare, and would think itself removed.
   */
  private List<Node> waitingAmong(List<Node> spares) {
    Map<String, MemberStatus> answers =
        peers.askAll(spares.stream().map(Node::address).toList(), MemberMethods.STATUS);
    answers.values().removeIf(it -> it.waitingFor() == null);
    return spares.stream()
        .filter(spare -> answers.containsKey(spare.address()))
        .sorted(Comparator.comparing(it -> failedAt.getOrDefault(it.name(), Long.MIN_VALUE)))
        .toList();
  }

  private List<Node> nodesOf(Set<String> names) {
    return log.replica().state().nodes().values().stream()
        .filter(node -> names.contains(node.name()))
        .toList();
  }

  /**
   * The first of the spares that share least with the voters that stay. None adds a vote to a
   * machine or zone that then has a majority, since the member may return.
   */
  static Optional<Node> best(List<Node> spares, List<Node> voters, String member) {
    List<Node> staying = voters.stream().filter(it -> !it.name().equals(member)).toList();
    List<Function<Node, String>> domains = List.of(Node::machine, Node::zone);
    return spares.stream()
        .filter(
            spare ->
                domains.stream()
                    .noneMatch(
                        domain ->
                            2 * (sharing(spare, staying, domain) + 1) > voters.size()
                                && sharing(spare, staying, domain)
                                    == sharing(spare, voters, domain)))
        .min(leastSharing(staying));
  }

  private static Comparator<Node> leastSharing(List<Node> voters) {
    return Comparator.comparingLong((Node spare) -> sharing(spare, voters, Node::machine))
        .thenComparingLong(spare -> sharing(spare, voters, Node::zone));
  }

  private static long sharing(Node spare, Collection<Node> others, Function<Node, String> domain) {
    String own = domain.apply(spare);
    return others.stream().filter(it -> !own.isEmpty() && domain.apply(it).equals(own)).count();
  }

  /** Both are marked as spares meanwhile, so whoever leads next need only unmark the voter. */
  private void seat(
      Membership membership, Map<String, String> voters, @Nullable String member, Node spare) {
    Map<String, String> wanted = new TreeMap<>(voters);
    if (member == null) {
      LOG.info("The spare {} becomes a third voter", spare.name());
    } else {
      LOG.warn("{} is away, so the spare {} takes its vote", member, spare.name());
      wanted.remove(member);
    }
    wanted.put(spare.name(), spare.address());
    failedAt.put(spare.name(), scheduler.nanoTime());
    called = spare.name();
    try {
      Deadline deadline = scheduler.deadline(CATCHING_UP);
      while (membership.running(Map.of(spare.name(), spare.address())).isEmpty()) {
        if (deadline.hasPassed() || !log.isLeader()) {
          throw SqlState.UNAVAILABLE.error(spare.name() + " has not passed its gate");
        }
        scheduler.sleep(LOOK_EVERY.dividedBy(5));
      }
      membership.alone(
          () -> {
            boolean isAsPlanned = membership.settledVoters().equals(voters);
            Set<String> listed = log.replica().state().nodes().keySet();
            if (!isAsPlanned || !listed.contains(spare.name())) {
              throw SqlState.UNAVAILABLE.error("the members have changed meanwhile");
            }
            if (member != null && listed.contains(member)) {
              mark(member, true);
            }
            Futures.join(log.changeVoters(voters, wanted));
            mark(spare.name(), false);
          });
      failedAt.remove(spare.name());
    } finally {
      called = null;
    }
  }

  /** Each of the two then has every entry, so either can restart on any disk. */
  private void demote(Membership membership, Map<String, String> voters, String member) {
    LOG.warn("{} stays away, so it has no vote until it returns", member);
    Map<String, String> wanted = new TreeMap<>(voters);
    wanted.remove(member);
    membership.alone(
        () -> {
          if (!membership.settledVoters().equals(voters)) {
            throw SqlState.UNAVAILABLE.error("the members have changed meanwhile");
          }
          mark(member, true);
          Futures.join(log.changeVoters(voters, wanted));
        });
  }

  private void mark(String member, boolean spare) {
    Futures.join(log.append(clock.stamp(new Request.MarkSpare(member, spare)))).accepted();
  }
}
