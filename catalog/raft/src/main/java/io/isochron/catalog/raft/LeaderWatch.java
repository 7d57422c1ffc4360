package io.isochron.catalog.raft;

import io.isochron.catalog.raft.MemberMethods.Pulse;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that is dead, frozen or short of time, long before Ratis would. It only ever
 * begins an election or a handover, so no promise rests on it. Lasts for one run of Raft.
 *
 * <p>A follower that has had no append asks the leader for its pulse. Once a majority miss it, the
 * one of them with the best log stands, so the vote is not split.
 */
final class LeaderWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);

  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
  private static final long ASK_AFTER_NANOS = 2 * TICK_NANOS;

  /** Ratis has elected another by then. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(1);

  /** One may be a connection that broke. */
  private static final int REFUSALS = 2;

  /** A leader hands over if it loses this share of its time, and another half as much. */
  private static final int SLOW_PERCENT = 30;

  private static final Duration LEAST_REST = Duration.ofSeconds(5);
  private static final Duration LONGEST_REST = Duration.ofMinutes(10);

  private record Leader(String name, long term) {}

  private final RatisLog log;
  private final Peers peers;
  private final LostTime lost = new LostTime();

  /** The members that owe an answer, which a frozen one would do for every tick. */
  private final Set<String> asked = ConcurrentHashMap.newKeySet();

  private final Map<String, Pulse> pulses = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Silences silences = new Silences(System.nanoTime());
  private @Nullable Leader followed;
  private long heardAt;
  private int refusals;
  private volatile boolean missesLeader;

  // Its own thread's.
  private long stoodAfter;
  private long announcedTerm;
  private long handedOverAt = System.nanoTime() - 2 * LONGEST_REST.toNanos();
  private Duration rest = LEAST_REST;

  LeaderWatch(RatisLog log, Peers peers) {
    this.log = log;
    this.peers = peers;
  }

  void start() {
    peers.network().serve(MemberMethods.PULSE, _ -> CompletableFuture.completedFuture(pulse()));
    Thread.ofPlatform()
        .daemon()
        .name("leader-watch")
        .uncaughtExceptionHandler((_, bug) -> peers.scheduler().halt(bug))
        .start(this::watch);
  }

  private Pulse pulse() {
    boolean leads = log.name().equals(log.leader());
    return new Pulse(
        log.term(), leads, missesLeader && !leads ? log.lastPosition() : null, lost.meanPercent());
  }

  private void watch() {
    while (!log.isStopped()) {
      long began = System.nanoTime();
      LockSupport.parkNanos(TICK_NANOS);
      long now = System.nanoTime();
      lost.slept(TICK_NANOS, now - began);
      try {
        if (Format.written() >= 5) {
          look(now, now - began - TICK_NANOS);
        }
      } catch (IsochronException e) {
        LOG.debug("The leader is not looked at this time: {}", e.getMessage());
      }
    }
  }

  private void look(long now, long overslept) {
    String name = log.leader();
    Leader leader = name == null || name.equals(log.name()) ? null : new Leader(name, log.term());
    long quiet = listenTo(leader, now, overslept);
    if (log.isLeader()) {
      announce();
      handOverIfSlow(now);
    } else if (leader != null) {
      if (quiet >= ASK_AFTER_NANOS) {
        askLeader(leader, now - quiet);
      }
      if (missesLeader) {
        standIfBest(leader);
      } else {
        pulses.clear();
      }
    }
  }

  /** Gives how long the leader has been silent while this process could have heard it. */
  private synchronized long listenTo(@Nullable Leader leader, long now, long overslept) {
    heardAt = Math.min(now, heardAt + Math.max(0, overslept));
    if (leader == null || !leader.equals(followed)) {
      followed = leader;
      hear(now);
    } else if (log.appendedAt() - heardAt > 0) {
      hear(log.appendedAt());
    }
    missesLeader = refusals >= REFUSALS || now - heardAt > silences.patience(now);
    return now - heardAt;
  }

  private synchronized void hear(long at) {
    heardAt = at;
    refusals = 0;
  }

  private void askLeader(Leader leader, long silentSince) {
    if (asked.add(leader.name)) {
      long began = System.nanoTime();
      Futures.when(
          call(leader.name),
          pulse -> answered(leader, pulse, silentSince),
          _ -> failed(leader, System.nanoTime() - began < LONGEST_SILENCE.toNanos() / 2));
    }
  }

  /** An answer that comes after an election shows that it was not needed. */
  private synchronized void answered(Leader leader, Pulse pulse, long silentSince) {
    long now = System.nanoTime();
    asked.remove(leader.name);
    silences.ended(
        Math.min(now - silentSince, LONGEST_SILENCE.toNanos()), !leader.equals(followed), now);
    if (leader.equals(followed) && pulse.leads()) {
      hear(now);
    }
  }

  private synchronized void failed(Leader leader, boolean atOnce) {
    asked.remove(leader.name);
    refusals += atOnce && leader.equals(followed) ? 1 : 0;
  }

  private CompletableFuture<Pulse> call(String member) {
    String address = log.voters().all().getOrDefault(member, "");
    return peers.network().call(address, MemberMethods.PULSE, Done.DONE, LONGEST_SILENCE);
  }

  /** Keeps {@link #pulses} fresh for the voters but these. */
  private void askOthers(Set<String> but) {
    for (String member : log.voters().all().keySet()) {
      if (!but.contains(member) && asked.add(member)) {
        CompletableFuture<Pulse> reply = call(member);
        Futures.when(reply, pulse -> pulses.put(member, pulse), _ -> pulses.remove(member));
        Futures.always(reply, () -> asked.remove(member));
      }
    }
  }

  private void standIfBest(Leader leader) {
    askOthers(Set.of(log.name(), leader.name));
    Map<String, Position> missing = new TreeMap<>(Map.of(log.name(), log.lastPosition()));
    pulses.forEach(
        (member, pulse) -> {
          if (pulse.term() == leader.term && pulse.missesLeaderAt() != null) {
            missing.put(member, pulse.missesLeaderAt());
          }
        });
    String best = Collections.max(missing.entrySet(), Map.Entry.comparingByValue()).getKey();
    if (stoodAfter < leader.term
        && best.equals(log.name())
        && log.voters().names().carries(missing::containsKey)) {
      LOG.warn("{} stands for election, since {} miss {}", best, missing.keySet(), leader.name);
      stoodAfter = leader.term;
      Futures.bestEffort(log.standInPlaceOf(leader.name), "standing for election");
    }
  }

  /** The nodes would otherwise wait out their calls to a frozen leader. */
  private void announce() {
    long term = log.term();
    if (announcedTerm < term && log.lead(term) != null) {
      announcedTerm = term;
      var leading = new CatalogMethods.Leading(log.name(), log.replica().clusterId());
      log.replica().state().nodes().values().stream()
          .sorted(Comparator.comparing(node -> !node.role().equals(Node.GATEWAY)))
          .forEach(node -> peers.tell(node.address(), CatalogMethods.ELECTED, leading));
    }
  }

  private void handOverIfSlow(long now) {
    int own = lost.leastPercent();
    if (own < SLOW_PERCENT || now - handedOverAt < rest.toNanos()) {
      pulses.clear();
      return;
    }
    askOthers(Set.of(log.name()));
    Map<String, Pulse> prompt = new TreeMap<>(pulses);
    prompt.values().removeIf(pulse -> 2 * pulse.lostPercent() > own);
    // The others must be a majority by themselves, or the next leader would wait for this one too.
    if (log.voters().names().carries(prompt::containsKey)) {
      Map<String, Long> held = log.followers();
      String next =
          Collections.max(prompt.keySet(), Comparator.comparing(it -> held.getOrDefault(it, 0L)));
      LOG.warn("{} cannot run {}% of the time, so it hands over to {}", log.name(), own, next);
      // A slowness that follows the lead must not keep it going round.
      boolean isAgain = now - handedOverAt < 2 * LONGEST_REST.toNanos();
      rest = isAgain ? Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST)) : LEAST_REST;
      handedOverAt = now;
      Futures.bestEffort(log.handOverTo(next), "handing over");
    }
  }
}
