package io.isochron.catalog.raft;

import static java.util.stream.Collectors.toSet;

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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which run of each other voter was the last, as far as this member can tell. One that restarts may
 * go by its {@link RunMemory} only on that word, as it may have run elsewhere since. Thread-safe.
 *
 * <p>A run is only ever learned by asking, since a message that told of one might come late.
 */
final class Vouching {
  private static final Duration ASK_EVERY = Duration.ofMillis(500);
  private static final int MOST_TRIES = 3;

  /** With the mark that it left here as it stopped, if it did. */
  public record LastRun(Run run, RunMemory.@Nullable Mark left) {}

  /** It lasts for one run of this member's Raft, and until the voters next change. */
  private record Heard(LastRun last, RatisLog log, long lastChange) {}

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

  synchronized Map<String, LastRun> lastRuns(RatisLog log) {
    Map<String, LastRun> runs = new TreeMap<>();
    heard.forEach(
        (member, it) -> {
          if (it.log.equals(log) && it.lastChange == log.lastChangeOfVoters()) {
            runs.put(member, it.last);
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
    Witness witness = start.witness();
    Set<String> told = new TreeSet<>();
    Map<String, String> untold = new TreeMap<>(voters.all());
    untold.remove(self);
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      List<String> passOnTo = tries == 0 ? List.of() : List.copyOf(untold.values());
      told.addAll(tell(start.answering(), new NewRun(self, passOnTo)));
      untold.keySet().removeAll(told);
      // After a witness, the others can vouch only for this same memory, or for one that is void.
      if (witness != null
          ? told.containsAll(witness.vouchers())
          : untold.isEmpty() || !couldVouch(untold.keySet(), self, voters)) {
        return;
      }
    }
    throw SqlState.UNAVAILABLE.error("%s to hear that it starts".formatted(untold.keySet()));
  }

  /** During a change of voters, a majority of either half will do once that has ended. */
  private static boolean couldVouch(Set<String> others, String self, Voters voters) {
    Set<String> withSelf = new TreeSet<>(others);
    withSelf.add(self);
    return voters.couldCommitAlone(withSelf);
  }

  /** The members that no longer vouch for earlier runs of the one in the news. Blocks. */
  private Set<String> tell(Collection<String> addresses, NewRun news) {
    Set<String> told = new TreeSet<>();
    // Each asks a question before it answers, and another if it passes the news on.
    Duration timeout = Peers.QUESTION.multipliedBy(news.passOnTo().isEmpty() ? 2 : 4);
    peers
        .askAll(addresses, MemberMethods.NEW_RUN, news, timeout)
        .values()
        .forEach(it -> told.addAll(it.members()));
    return told;
  }

  /**
   * The addresses of the members that vouch for a run, if they are a majority only with it. A mark
   * is left with no others, so that no second set of them can hand it back. Blocks.
   */
  Set<String> keepersFor(RatisLog log, Run run) {
    Voters voters = log.voters();
    Map<String, MemberStatus> others = new TreeMap<>();
    // A survivor that is only slow is worth a wait.
    for (int tries = 0; tries < MOST_TRIES && 2 * others.size() <= voters.all().size(); tries++) {
      others.putAll(peers.askAll(voters.all().values(), MemberMethods.STATUS));
    }
    others.values().removeIf(it -> it.name().equals(log.name()));
    Set<String> answering = others.values().stream().map(MemberStatus::name).collect(toSet());
    boolean allVouch =
        others.values().stream()
            .allMatch(it -> new LastRun(run, null).equals(it.lastRuns().get(log.name())));
    return allVouch
            && voters.former().isEmpty()
            && !voters.names().carries(answering::contains)
            && voters.names().carries(it -> it.equals(log.name()) || answering.contains(it))
        ? others.keySet()
        : Set.of();
  }

  synchronized void keep(MemberMethods.Parting parting) {
    Run run = parting.mark().run();
    heard.computeIfPresent(
        parting.member(),
        (_, it) ->
            it.last.run().equals(run)
                ? new Heard(new LastRun(run, parting.mark()), it.log, it.lastChange)
                : it);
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
          Heard old = heard.get(member);
          boolean isKnown =
              old != null && old.last.left() != null && old.last.run().equals(status.run());
          if (!isKnown) {
            heard.put(member, new Heard(new LastRun(status.run(), null), log, lastChange));
          }
        }
      }
    }
  }

  private synchronized long newRunsOf(String member) {
    return newRuns.getOrDefault(member, 0L);
  }
}
