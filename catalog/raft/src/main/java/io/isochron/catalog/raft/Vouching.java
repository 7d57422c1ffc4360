package io.isochron.catalog.raft;

import io.isochron.catalog.raft.MemberMethods.NewRun;
import io.isochron.catalog.raft.MemberMethods.Told;
import io.isochron.catalog.raft.RunMemory.Run;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Which run of each other voter was the last, as far as this member can tell. One that restarts may
 * go by its {@link RunMemory} only on that word, as it may have run elsewhere since. Thread-safe.
 *
 * <p>A run is only ever learned by asking, since a message that told of one might come late.
 */
final class Vouching {
  private static final Duration ASK_EVERY = Duration.ofMillis(500);

  /** It lasts for one run of this member's Raft, and until the voters next change. */
  private record Heard(Run run, RatisLog log, long lastChange) {}

  private final Peers peers;
  private final Supplier<Optional<RatisLog>> running;

  // Guarded by this.
  private final Map<String, Heard> heard = new HashMap<>();
  private final Map<String, Long> newRuns = new HashMap<>();

  Vouching(Peers peers, Supplier<Optional<RatisLog>> running) {
    this.peers = peers;
    this.running = running;
  }

  /** Keeps asking in the background until the log is closed. */
  void watch(RatisLog log) {
    peers
        .scheduler()
        .start(
            () -> {
              for (; !log.isStopped(); peers.scheduler().sleep(ASK_EVERY)) {
                for (String voter : log.voters().all().keySet()) {
                  peers.scheduler().start(() -> ask(log, voter));
                }
              }
            });
  }

  synchronized Map<String, Run> lastRuns(RatisLog log) {
    Map<String, Run> runs = new TreeMap<>();
    heard.forEach(
        (member, it) -> {
          if (it.log.equals(log) && it.lastChange == log.lastChangeOfVoters()) {
            runs.put(member, it.run);
          }
        });
    return runs;
  }

  /** Stops vouching for a member's earlier runs, and has some others do so. Blocks. */
  Told hear(String self, NewRun news) {
    synchronized (this) {
      heard.remove(news.member());
      newRuns.merge(news.member(), 1L, Long::sum);
    }
    running.get().ifPresent(log -> ask(log, news.member()));
    Set<String> told = tell(news.passOnTo(), new NewRun(news.member(), List.of()));
    told.add(self);
    return new Told(told);
  }

  /**
   * Tells the others of this member's new run. Blocks.
   *
   * @throws io.isochron.core.error.IsochronException if too few have heard
   */
  void announce(String self, Gate.Verdict.Start start) {
    Voters voters = start.image().describe().voters();
    Set<String> told = tell(start.answering(), new NewRun(self, List.of()));
    Map<String, String> untold = new TreeMap<>(voters.all());
    untold.remove(self);
    // Under the same memory, those that are left may go on vouching for the run before.
    BooleanSupplier isEnough =
        () ->
            start.isVouchedFor()
                ? voters.names().carries(it -> it.equals(self) || told.contains(it))
                : told.containsAll(untold.keySet())
                    || !voters.names().carries(it -> it.equals(self) || !told.contains(it));
    if (!isEnough.getAsBoolean()) {
      untold.keySet().removeAll(told);
      told.addAll(tell(start.answering(), new NewRun(self, List.copyOf(untold.values()))));
    }
    if (!isEnough.getAsBoolean()) {
      throw SqlState.UNAVAILABLE.error("%s to hear that it starts".formatted(untold.keySet()));
    }
  }

  /** The members that no longer vouch for earlier runs of the one in the news. Blocks. */
  private Set<String> tell(Collection<String> addresses, NewRun news) {
    Set<String> told = new TreeSet<>();
    peers.tellOfRun(addresses, news).forEach(it -> told.addAll(it.members()));
    return told;
  }

  private void ask(RatisLog log, String member) {
    long lastChange = log.lastChangeOfVoters();
    long before = newRunsOf(member);
    String address = log.voters().all().get(member);
    if (address == null || member.equals(log.name())) {
      return;
    }
    for (MemberStatus status : peers.askAll(List.of(address), MemberMethods.STATUS).values()) {
      synchronized (this) {
        if (status.run() != null && status.name().equals(member) && newRunsOf(member) == before) {
          heard.put(member, new Heard(status.run(), log, lastChange));
        }
      }
    }
  }

  private synchronized long newRunsOf(String member) {
    return newRuns.getOrDefault(member, 0L);
  }
}
