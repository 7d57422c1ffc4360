package io.isochron.catalog.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.RecentChanges;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MedianLatency;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Asks members how they stand, and takes the first answers that prove a state fresh ({@link
 * Tally}). It costs one round trip and no disk. While all goes well it asks only the leader and as
 * many as make a majority, less those whose beacons are on this machine, and asks {@link Lookouts}
 * in their place where it can. Whom it asks decides how long a proof takes, never what it proves.
 * Thread-safe.
 */
final class MajorityProbe implements Freshness {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A member is late after this many usual waits. */
  private static final int USUAL_TIMES = 4;

  /**
   * No answer depends on this time. It only makes a node that is cut off refuse its reads, even
   * while nothing commits, so that its clients go elsewhere.
   */
  private static final long BEACONS_SERVE_NANOS = 100_000_000;

  /** How often a node probes while beacons serve its reads... */
  private static final long RENEWAL_NANOS = 10_000_000;

  /** ...and how soon after a new entry, which a quiet majority needs it to know of. */
  private static final long EARLY_RENEWAL_NANOS = 500_000;

  /** How often all members are asked, to find one on this machine that has started again. */
  private static final long SURVEY_NANOS = 1_000_000_000;

  /** Beacons speak for stalled members too, so a node that hears from none stops using them. */
  private static final long PLAN_SERVES_NANOS = 2 * SURVEY_NANOS;

  /** A far witness, and the node to ask for its beacon. */
  private record Lift(Beacons.Witness witness, Lookouts.Lookout lookout) {}

  /** The beacons that a probe found, and when it began. */
  private record Nearby(Beacons.Quorum quorum, long since) {}

  /** A committed place in the log, with the voters there and a state that holds all before it. */
  private record Anchor(long committed, ProbeReply.Electorate voters, Proof state) {}

  /** The members among one state's nodes, so that they are not picked out for every probe. */
  private record Roll(Map<String, Node> nodes, List<Contact> members) {}

  private final Network network;
  private final Scheduler clock;
  private final UUID clusterId;
  private final List<String> seeds;
  private final CatalogMirror follower;
  private final Leader leader;
  private final Map<String, Contact> known = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Anchor> newest = new AtomicReference<>();
  private final MedianLatency usual =
      new MedianLatency(Duration.ofNanos(200_000), Duration.ofMillis(20));
  private final Beacons beacons;
  private final Lookouts lookouts;
  private volatile @Nullable Roll roll;
  private volatile @Nullable Nearby nearby;
  private volatile long renewedAt;
  private volatile long surveyedAt;
  private volatile long lookoutsSurveyedAt;
  private volatile long plannedAt;
  private volatile ProbePlan plan = ProbePlan.NONE;

  MajorityProbe(
      Network network,
      Scheduler clock,
      UUID clusterId,
      List<String> seeds,
      CatalogMirror follower,
      Leader leader,
      Beacon.Finder finder) {
    this.clock = clock;
    this.network = network;
    this.clusterId = clusterId;
    this.seeds = seeds;
    this.follower = follower;
    this.leader = leader;
    renewedAt = clock.nanoTime();
    surveyedAt = renewedAt;
    plannedAt = renewedAt - PLAN_SERVES_NANOS;
    lookoutsSurveyedAt = renewedAt - SURVEY_NANOS;
    beacons = new Beacons(finder);
    lookouts = new Lookouts(network, clock, TIMEOUT);
  }

  @Override
  public CompletableFuture<Proof> check() {
    // In this order, so that the anchor is at least that of the probe which made the plan.
    ProbePlan few = plan;
    Round round = new Round(newest.get(), few);
    boolean isSurveyDue = round.began - surveyedAt > SURVEY_NANOS && beacons.exist();
    if (isSurveyDue) {
      surveyedAt = round.began;
    }
    boolean isStale = round.began - plannedAt > PLAN_SERVES_NANOS && beacons.exist();
    if (isStale || !round.askFew()) {
      round.askAll();
    } else if (isSurveyDue) {
      new Round(round.anchor, few).askAll();
    }
    return round.fresh;
  }

  @Override
  public boolean canTravelWithLookup() {
    ProbePlan few = plan;
    return few.asked().size() == 1 && liftFor(few, newest.get(), clock.nanoTime()) != null;
  }

  /** A witness for the plan's last place, whose lookout the caller is about to send a lookup. */
  private @Nullable Lift liftFor(ProbePlan few, @Nullable Anchor anchor, long now) {
    for (Beacons.Witness witness : few.standIns()) {
      Lookouts.Lookout lookout = lookouts.of(witness, lateBefore(now), true);
      if (lookout != null && few.suits(witness, anchor == null ? -1 : anchor.committed())) {
        return new Lift(witness, lookout);
      }
    }
    return null;
  }

  @Override
  public CompletableFuture<CatalogState> checkTables() {
    return new TailProbe(network, follower).check();
  }

  @Override
  public long readIndexNow() {
    return readIndexNow(nearby);
  }

  private long readIndexNow(@Nullable Nearby near) {
    if (near == null) {
      return UNKNOWN;
    }
    long now = clock.nanoTime();
    long readIndex = now - near.since < BEACONS_SERVE_NANOS ? near.quorum.readIndex() : UNKNOWN;
    if (readIndex != UNKNOWN
        && now - renewedAt > (near.quorum.hasMovedOn() ? EARLY_RENEWAL_NANOS : RENEWAL_NANOS)) {
      renewedAt = now;
      Futures.bestEffort(check(), "probing beside the beacons");
    }
    return readIndex;
  }

  /** The terms are read last, since a member goes on showing what it applies once it is deposed. */
  @Override
  public long indexNow() {
    Nearby near = nearby;
    long shown = near == null ? 0 : near.quorum.leader().stateIndex();
    return shown == 0 ? UNKNOWN : Math.max(shown, readIndexNow(near));
  }

  @Override
  public RecentChanges changesNow(long stateIndex) {
    Nearby near = nearby;
    return near == null || clock.nanoTime() - near.since >= BEACONS_SERVE_NANOS
        ? RecentChanges.ANY
        : near.quorum.leader().changesAfter(stateIndex, near.quorum.readIndex());
  }

  private long lateBefore(long now) {
    return now - USUAL_TIMES * usual.nanos();
  }

  /** The catalog lists a member from before it gets a vote until after it has lost it. */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  private List<Contact> members() {
    Map<String, Node> nodes = follower.state().nodes();
    Roll last = roll;
    if (last == null || last.nodes() != nodes) {
      List<String> listed = Leader.listedIn(nodes);
      last = new Roll(nodes, (listed.isEmpty() ? seeds : listed).stream().map(this::at).toList());
      roll = last;
    }
    return last.members();
  }

  private Contact at(String address) {
    return known.computeIfAbsent(address, Contact::new);
  }

  /** What a leader has committed stays so, even if it has been deposed. */
  private void learn(ProbeReply.Lead lead, Proof state) {
    Anchor old = newest.get();
    if (lead.voters().index() <= lead.committed()
        && (old == null || old.committed() < lead.committed())) {
      newest.compareAndSet(old, new Anchor(lead.committed(), lead.voters(), state));
    }
  }

  private static Proof proofBy(ProbeReply leader) {
    return new Proof(leader.stateIndex(), leader.readIndex(), leader.changes());
  }

  private final class Round {
    final CompletableFuture<Proof> fresh = new CompletableFuture<>();
    final long began = clock.nanoTime();
    final @Nullable Anchor anchor;
    private final ProbePlan planned;
    private final CatalogMethods.Probe probe;

    // Guarded by this.
    /** The members' own answers, from which plans are made. */
    private final Tally replies = new Tally();

    /** Those, and what beacons have shown. */
    private final Tally all = new Tally();

    private final List<Contact> asked = new ArrayList<>();
    private final List<Contact> answered = new ArrayList<>();
    private int awaited;
    private boolean asksAll;
    private boolean isSettled;
    private boolean hasPlanned;

    Round(@Nullable Anchor anchor, ProbePlan planned) {
      this.anchor = anchor;
      this.planned = planned;
      probe =
          new CatalogMethods.Probe(
              clusterId, anchor == null ? 0 : anchor.committed(), follower.state().index());
    }

    /** Follows the plan. False, with nothing sent, if that is not likely to give a proof. */
    boolean askFew() {
      List<ProbePlan.Voter> voters = planned.asked();
      List<Lift> lifts = new ArrayList<>(2);
      List<Contact> members = new ArrayList<>(2);
      for (int i = 0; i < voters.size(); i++) {
        Lift lift = i == voters.size() - 1 ? liftFor(planned, anchor, began) : null;
        lift = lift == null ? usualLiftFor(voters.get(i).witness()) : lift;
        if (lift != null) {
          lifts.add(lift);
        } else if (voters.get(i).contact().isPrompt(lateBefore(began))) {
          members.add(voters.get(i).contact());
        } else {
          return false;
        }
      }
      if (voters.isEmpty() || !hearNear(voters.size())) {
        return false;
      }
      for (Lift lift : lifts) {
        lookouts.look(
            lift.lookout,
            lift.witness,
            probe.stateIndex(),
            seen -> hear(null, lift.witness.answer(seen, probe.committed())));
      }
      ask(members);
      return true;
    }

    private @Nullable Lift usualLiftFor(Beacons.@Nullable Witness witness) {
      if (witness == null) {
        return null;
      }
      Lookouts.Lookout lookout = lookouts.of(witness, lateBefore(began), false);
      return lookout == null ? null : new Lift(witness, lookout);
    }

    /** False if one of them no longer confirms the leader. */
    private synchronized boolean hearNear(int toBeAsked) {
      for (Beacons.Witness witness : planned.near()) {
        Beacon.Sighting seen = requireNonNull(witness.view()).look(probe.stateIndex());
        ProbeReply answer = witness.answer(seen, probe.committed());
        if (answer == null) {
          return false;
        }
        add(answer);
      }
      awaited = toBeAsked;
      return true;
    }

    void askAll() {
      synchronized (this) {
        asksAll = true;
      }
      ask(members());
    }

    private void add(ProbeReply answer) {
      if (answer.lead() != null) {
        learn(answer.lead(), proofBy(answer));
      }
      all.add(answer);
    }

    /** Asks those of these members that it has not asked yet. */
    private void ask(List<Contact> members) {
      for (Contact member : members) {
        synchronized (this) {
          if (asked.contains(member) || !member.mayBeAsked()) {
            continue;
          }
          asked.add(member);
        }
        member.asked(clock.nanoTime());
        Futures.when(
            network.call(member.address, CatalogMethods.PROBE, probe, TIMEOUT),
            answer -> hear(member, answer),
            _ -> hear(member, null));
      }
    }

    /** Takes a member's reply or, with no member, what a lookout saw. Null is a failure. */
    private void hear(@Nullable Contact member, @Nullable ProbeReply answer) {
      long now = clock.nanoTime();
      if (member != null) {
        member.heard(now, answer != null);
      }
      if (answer != null) {
        usual.record(now - began);
        count(member, answer);
      }
      boolean needsMore;
      synchronized (this) {
        needsMore = !isSettled && (--awaited == 0 || answer == null);
      }
      if (needsMore) {
        askAll();
      }
    }

    private void count(@Nullable Contact member, ProbeReply answer) {
      beacons.note(answer);
      ProbeReply confirmed;
      boolean quiet;
      synchronized (this) {
        add(answer);
        if (member != null) {
          replies.add(answer);
          answered.add(member);
          planIfConfirmed();
        }
        confirmed = isSettled ? null : all.confirmedLeader();
        quiet = confirmed == null && anchor != null && all.isQuiet(anchor.voters());
        // After a quiet majority of replies it goes on, to find the leader again.
        isSettled |= confirmed != null || (quiet && answered.isEmpty());
      }
      if (confirmed != null) {
        // The feed may be stuck at an earlier leader, and reads are about to wait for it.
        leader.confirm(confirmed.member(), clusterId, follower.state());
        fresh.complete(proofBy(confirmed));
      } else if (quiet && anchor != null) {
        fresh.complete(anchor.state());
      }
    }

    private void planIfConfirmed() {
      ProbeReply confirmed = hasPlanned ? null : replies.confirmedLeader();
      if (confirmed == null) {
        ProbeReply last = replies.answers().getLast();
        if (!asksAll && last.lead() != null && !planned.isFor(last, last.lead())) {
          plan = ProbePlan.NONE;
        }
        return;
      }
      hasPlanned = true;
      ProbeReply.Lead lead = requireNonNull(confirmed.lead());
      if (asksAll || !planned.isFor(confirmed, lead) || nearby != null) {
        Beacons.Quorum near = beacons.quorumOf(confirmed, lead, replies.answers());
        nearby = near == null ? null : new Nearby(near, began);
        List<Beacons.Witness> witnesses = beacons.witnessesOf(confirmed, lead.voters());
        // Where enough are here, only messages can tell this node that it is not cut off.
        if (near != null || fewestOf(confirmed, witnesses).isEmpty()) {
          witnesses = List.of();
        }
        plan = ProbePlan.of(confirmed, lead.voters(), witnesses, fewestOf(confirmed, witnesses));
        surveyLookouts(witnesses, began);
        plannedAt = began;
      }
    }

    /**
     * The leader, and the first to answer of the others, as far as the near witnesses need them.
     */
    private List<ProbePlan.Voter> fewestOf(ProbeReply confirmed, List<Beacons.Witness> witnesses) {
      Map<String, Beacons.Witness> byName =
          witnesses.stream().collect(toMap(Beacons.Witness::member, it -> it));
      Set<String> here =
          witnesses.stream()
              .filter(it -> it.view() != null)
              .map(Beacons.Witness::member)
              .collect(toSet());
      return replies.supporters(confirmed, here).stream()
          .map(
              nth -> {
                String name = replies.answers().get(nth).member();
                return new ProbePlan.Voter(name, answered.get(nth), byName.get(name));
              })
          .toList();
    }
  }

  /** A node that seldom probes needs none, and while a member is late every probe makes a plan. */
  private void surveyLookouts(List<Beacons.Witness> witnesses, long now) {
    if (now - plannedAt < PLAN_SERVES_NANOS && now - lookoutsSurveyedAt >= SURVEY_NANOS / 2) {
      lookoutsSurveyedAt = now;
      lookouts.survey(witnesses, follower.state().nodes());
    }
  }
}
