package io.isochron.catalog.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MedianLatency;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Asks members how they stand, and takes the first answers that prove a state fresh ({@link
 * Tally}). It costs one round trip and no disk. While all goes well it asks only the leader and as
 * many as make a majority, less those whose beacons are on this machine. Whom it asks decides how
 * long a proof takes, never what it proves. Thread-safe.
 */
final class MajorityProbe implements Freshness {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A member that owes this many answers is not asked for more. */
  private static final int MOST_UNANSWERED = 512;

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

  /** Who last confirmed the leader of a term and its voters: by message, and by their beacons. */
  private record Plan(
      long term, long votersIndex, List<Member> asked, List<Beacons.Witness> witnesses) {
    static final Plan NONE = new Plan(0, 0, List.of(), List.of());

    boolean isFor(ProbeReply leader, ProbeReply.Lead lead) {
      return term == leader.term() && votersIndex == lead.voters().index();
    }
  }

  /** The beacons that a probe found, and when it began. */
  private record Nearby(Beacons.Quorum quorum, long since) {}

  /** A committed place in the log, with the voters there and a state that holds all before it. */
  private record Anchor(long committed, ProbeReply.Electorate voters, Proof state) {}

  private static final class Member {
    final String address;
    final AtomicInteger unanswered = new AtomicInteger();

    /** When it last answered, or was asked while it owed nothing. */
    volatile long owesSince;

    volatile boolean hasFailed;

    Member(String address) {
      this.address = address;
    }
  }

  /** The members among one state's nodes, so that they are not picked out for every probe. */
  private record Roll(Map<String, Node> nodes, List<Member> members) {}

  private final Network network;
  private final Scheduler clock;
  private final UUID clusterId;
  private final List<String> seeds;
  private final CatalogMirror follower;
  private final Leader leader;
  private final Map<String, Member> known = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Anchor> newest = new AtomicReference<>();
  private final MedianLatency usual =
      new MedianLatency(Duration.ofNanos(200_000), Duration.ofMillis(20));
  private final Beacons beacons = new Beacons();
  private volatile @Nullable Roll roll;
  private volatile @Nullable Nearby nearby;
  private volatile long renewedAt;
  private volatile long surveyedAt;
  private volatile Plan plan = Plan.NONE;

  MajorityProbe(
      Network network,
      Scheduler clock,
      UUID clusterId,
      List<String> seeds,
      CatalogMirror follower,
      Leader leader) {
    this.clock = clock;
    this.network = network;
    this.clusterId = clusterId;
    this.seeds = seeds;
    this.follower = follower;
    this.leader = leader;
    renewedAt = clock.nanoTime();
    surveyedAt = renewedAt;
  }

  @Override
  public CompletableFuture<Proof> check() {
    Plan few = plan;
    Round round = new Round(newest.get(), few);
    boolean arePrompt = !few.asked.isEmpty();
    for (Member member : few.asked) {
      arePrompt &= isPrompt(member, round.began);
    }
    if (round.began - surveyedAt > SURVEY_NANOS && beacons.exist()) {
      surveyedAt = round.began;
      arePrompt = false;
    }
    if (arePrompt && round.hearWitnesses()) {
      round.ask(few.asked);
    } else {
      round.askAll();
    }
    return round.fresh;
  }

  @Override
  public CompletableFuture<CatalogState> checkTables() {
    return new TailProbe(network, follower).check();
  }

  @Override
  public long readIndexNow() {
    Nearby near = nearby;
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

  /** As {@link io.isochron.catalog.Catalog#latestDeltaIfUnchanged}. */
  OptionalLong latestDeltaIfUnchanged(int table, long stateIndex) {
    Nearby near = nearby;
    return near == null || clock.nanoTime() - near.since >= BEACONS_SERVE_NANOS
        ? OptionalLong.empty()
        : near.quorum.leader().lastDeltaIfUnchanged(near.quorum.readIndex(), table, stateIndex);
  }

  private boolean isPrompt(Member member, long now) {
    return !member.hasFailed
        && (member.unanswered.get() == 0 || now - member.owesSince < USUAL_TIMES * usual.nanos());
  }

  /** The catalog lists a member from before it gets a vote until after it has lost it. */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  private List<Member> members() {
    Map<String, Node> nodes = follower.state().nodes();
    Roll last = roll;
    if (last == null || last.nodes() != nodes) {
      List<String> listed = Leader.listedIn(nodes);
      last = new Roll(nodes, (listed.isEmpty() ? seeds : listed).stream().map(this::at).toList());
      roll = last;
    }
    return last.members();
  }

  private Member at(String address) {
    return known.computeIfAbsent(address, Member::new);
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
    private final @Nullable Anchor anchor;
    private final Plan planned;
    private final CatalogMethods.Probe probe;

    // Guarded by this.
    private final Tally tally = new Tally();
    private final List<Member> asked = new ArrayList<>();
    private final List<Member> answered = new ArrayList<>();

    /** How many of the tally's first answers are from beacons. */
    private int witnessed;

    private int failures;
    private boolean asksAll;
    private boolean hasConfirmed;

    Round(@Nullable Anchor anchor, Plan planned) {
      this.anchor = anchor;
      this.planned = planned;
      probe =
          new CatalogMethods.Probe(
              clusterId, anchor == null ? 0 : anchor.committed(), follower.state().index());
    }

    /** False if one of them no longer confirms the leader. */
    synchronized boolean hearWitnesses() {
      for (Beacons.Witness witness : planned.witnesses) {
        ProbeReply answer = witness.answer(probe.stateIndex());
        if (answer == null) {
          return false;
        }
        add(answer);
        witnessed++;
      }
      return true;
    }

    /** The next plan is then made of messages alone. */
    void askAll() {
      synchronized (this) {
        asksAll = true;
        tally.forgetFirst(witnessed);
        witnessed = 0;
      }
      ask(members());
    }

    private void add(ProbeReply answer) {
      if (answer.lead() != null) {
        learn(answer.lead(), proofBy(answer));
      }
      tally.add(answer);
    }

    /** Asks those of these members that it has not asked yet. */
    void ask(List<Member> members) {
      List<Member> fresh = new ArrayList<>();
      synchronized (this) {
        for (Member member : members) {
          if (!asked.contains(member) && member.unanswered.get() < MOST_UNANSWERED) {
            fresh.add(member);
          }
        }
        asked.addAll(fresh);
      }
      fresh.forEach(this::ask);
    }

    private void ask(Member member) {
      if (member.unanswered.getAndIncrement() == 0) {
        member.owesSince = clock.nanoTime();
      }
      Futures.when(
          network.call(member.address, CatalogMethods.PROBE, probe, TIMEOUT),
          answer -> hear(member, answer),
          _ -> hear(member, null));
    }

    private void hear(Member member, @Nullable ProbeReply answer) {
      long now = clock.nanoTime();
      member.unanswered.decrementAndGet();
      member.owesSince = now;
      member.hasFailed = answer == null;
      if (answer != null) {
        usual.record(now - began);
        count(member, answer);
      }
      boolean needsMore;
      synchronized (this) {
        failures += answer == null ? 1 : 0;
        needsMore = !hasConfirmed && (failures > 0 || answered.size() == asked.size());
      }
      // Also after a quiet majority, to find the leader again.
      if (needsMore) {
        askAll();
      }
    }

    private void count(Member member, ProbeReply answer) {
      beacons.note(answer);
      ProbeReply confirmed;
      boolean quiet;
      synchronized (this) {
        add(answer);
        answered.add(member);
        confirmed = hasConfirmed ? null : tally.confirmedLeader();
        quiet = confirmed == null && anchor != null && tally.isQuiet(anchor.voters());
        if (confirmed != null) {
          hasConfirmed = true;
          planAfter(confirmed, requireNonNull(confirmed.lead()));
        }
      }
      if (confirmed != null) {
        // The feed may be stuck at an earlier leader, and reads are about to wait for it.
        leader.confirm(confirmed.member(), clusterId, follower.state());
        fresh.complete(proofBy(confirmed));
      } else if (quiet && anchor != null) {
        fresh.complete(anchor.state());
      }
    }

    private void planAfter(ProbeReply confirmed, ProbeReply.Lead lead) {
      boolean isKnown = planned.isFor(confirmed, lead);
      if (witnessed > 0) {
        if (!isKnown) {
          plan = Plan.NONE;
        }
      } else if (asksAll || !isKnown || nearby != null) {
        Beacons.Quorum near = beacons.quorumOf(confirmed, lead, tally.answers());
        nearby = near == null ? null : new Nearby(near, began);
        List<Beacons.Witness> witnesses = beacons.witnessesOf(confirmed, lead.voters());
        // Where enough are here, only messages can tell this node that it is not cut off.
        if (near != null || fewestOf(confirmed, witnesses).isEmpty()) {
          witnesses = List.of();
        }
        plan =
            new Plan(
                confirmed.term(), lead.voters().index(), fewestOf(confirmed, witnesses), witnesses);
      }
    }

    /** The leader, and the first to answer of the others, as far as the witnesses need them. */
    private List<Member> fewestOf(ProbeReply confirmed, List<Beacons.Witness> witnesses) {
      Set<String> here = witnesses.stream().map(Beacons.Witness::member).collect(toSet());
      return tally.supporters(confirmed, here).stream().mapToObj(answered::get).toList();
    }
  }
}
