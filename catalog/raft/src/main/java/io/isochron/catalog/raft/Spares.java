package io.isochron.catalog.raft;

import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.AgreedTime;
import io.isochron.catalog.raft.MemberMethods.StandingBy;
import io.isochron.catalog.state.Node;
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
 * the member is a spare if it returns, and a false alarm costs nothing. Lasts for one run of Raft.
 */
final class Spares {
  private static final Logger LOG = LoggerFactory.getLogger(Spares.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration CATCHING_UP = Duration.ofMinutes(1);

  private final RatisLog log;
  private final Peers peers;
  private final Scheduler scheduler;
  private final AgreedTime clock;
  private final Duration patience;

  /** For each voter that did not run at the last look, when it has been waited for long enough. */
  private final Map<String, Deadline> away = new HashMap<>();

  /** When each spare last failed to take a vote, so that the others get their turn. */
  private final Map<String, Long> failedAt = new HashMap<>();

  /** The spare that is to pass its gate. */
  private volatile @Nullable String called;

  Spares(RatisLog log, Peers peers, AgreedTime clock, Duration patience) {
    this.log = log;
    this.peers = peers;
    this.clock = clock;
    this.patience = patience;
    scheduler = peers.scheduler();
  }

  void start() {
    scheduler.start(
        () -> {
          for (scheduler.sleep(LOOK_EVERY); !log.isStopped(); scheduler.sleep(LOOK_EVERY)) {
            try {
              look();
            } catch (IsochronException e) {
              LOG.warn("A spare has not taken a vote yet: {}", e.getMessage());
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
    if (!log.isLeader() || marked.isEmpty() || !voters.former().isEmpty()) {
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
    Set<String> absent = new TreeSet<>(voters.current().keySet());
    membership.running(voters.current()).forEach(absent::remove);
    absent.remove(log.name());
    away.keySet().retainAll(absent);
    for (String member : absent) {
      if (away.computeIfAbsent(member, _ -> scheduler.deadline(patience)).hasPassed()) {
        Optional<Node> spare = choose(marked, voters.current().keySet(), member);
        if (spare.isPresent()) {
          exchange(membership, voters.current(), member, spare.get());
          return;
        }
      }
    }
  }

  private Optional<Node> choose(List<Node> spares, Set<String> voters, String member) {
    Set<String> answering =
        peers.askAll(spares.stream().map(Node::address).toList(), MemberMethods.STATUS).keySet();
    List<Node> all =
        log.replica().state().nodes().values().stream()
            .filter(node -> voters.contains(node.name()))
            .toList();
    return best(
        spares.stream()
            .filter(spare -> answering.contains(spare.address()))
            .sorted(Comparator.comparing(it -> failedAt.getOrDefault(it.name(), Long.MIN_VALUE)))
            .toList(),
        all,
        member);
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
        .min(
            Comparator.comparingLong((Node spare) -> sharing(spare, staying, Node::machine))
                .thenComparingLong(spare -> sharing(spare, staying, Node::zone)));
  }

  private static long sharing(Node spare, Collection<Node> others, Function<Node, String> domain) {
    String own = domain.apply(spare);
    return others.stream().filter(it -> !own.isEmpty() && domain.apply(it).equals(own)).count();
  }

  /** Both are marked as spares meanwhile, so whoever leads next need only unmark the voter. */
  private void exchange(
      Membership membership, Map<String, String> voters, String member, Node spare) {
    LOG.warn("{} is away, so the spare {} takes its vote", member, spare.name());
    Map<String, String> wanted = new TreeMap<>(voters);
    wanted.remove(member);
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
            if (listed.contains(member)) {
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

  private void mark(String member, boolean spare) {
    Futures.join(log.append(clock.stamp(new Request.MarkSpare(member, spare)))).accepted();
  }
}
