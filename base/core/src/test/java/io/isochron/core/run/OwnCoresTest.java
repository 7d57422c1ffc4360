package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two nodes of a pretended machine: one with a loop, and one with only bulk work. */
class OwnCoresTest {
  private static final long TICK = Duration.ofMillis(100).toNanos();
  private static final int LOOP = 1;
  private static final int WORKER = 2;

  private final Set<Integer> taken = new HashSet<>();
  private double unused = 0.9;
  private long now;

  private final class Node implements OwnCores.Loop, OwnCores.Claims, OwnCores.Threads {
    final Set<Integer> threads = new HashSet<>(Set.of(LOOP, WORKER));
    final Map<Integer, String> cores = new HashMap<>();
    final OwnCores watcher;

    /** Shares of a core: what the loop needs if it sleeps, and how long it waits for its own. */
    double load;

    double contest;
    CoreNeed.Times times = new CoreNeed.Times(0, 0, 0);
    long pollsUntil;

    Node(int machineCores, List<Integer> ranks) {
      BitSet all = new BitSet();
      all.set(0, machineCores);
      Map<Integer, OwnCores.Loop> loops = new HashMap<>();
      ranks.forEach(rank -> loops.put(rank, this));
      watcher = new OwnCores(all, loops, this, this, now);
    }

    void tick() {
      long worked = (long) (TICK * load / (polls() ? 2 : 1));
      long polled = polls() ? TICK - worked : 0;
      times =
          new CoreNeed.Times(
              times.ran() + worked + polled,
              times.waited() + (long) (TICK * contest),
              times.polled() + polled);
      watcher.tick(now);
    }

    boolean polls() {
      return pollsUntil > now;
    }

    @Override
    public int thread() {
      return LOOP;
    }

    @Override
    public long polledNanos() {
      return times.polled();
    }

    @Override
    public void pollFor(Duration span) {
      pollsUntil = now + span.toNanos();
    }

    @Override
    public boolean take(int core) {
      return taken.add(core);
    }

    @Override
    public void giveUp(int core) {
      taken.remove(core);
    }

    @Override
    public boolean isTaken(int core) {
      return taken.contains(core);
    }

    @Override
    public Set<Integer> ids() {
      return threads;
    }

    @Override
    public CoreNeed.Times timesOf(OwnCores.Loop loop) {
      return times;
    }

    @Override
    public void place(int thread, BitSet where) {
      cores.put(thread, where.toString());
    }

    @Override
    public double unusedShare() {
      return unused;
    }
  }

  private Node reader = new Node(6, List.of(1));
  private Node other = new Node(6, List.of());

  private void pass(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      now += TICK;
      reader.tick();
      other.tick();
    }
  }

  @Test
  void fewReadsMoveNoThread() {
    reader.load = 0.15;
    unused = 0;
    pass(5);

    assertThat(reader.cores).isEmpty();
    assertThat(other.cores).isEmpty();
    assertThat(reader.polls()).isFalse();
  }

  @Test
  void everyOtherThreadLeavesABusyLoopsCoreUntilItsReadsEnd() {
    reader.load = 0.3;
    pass(1);
    reader.threads.add(3);
    pass(1);

    String rest = "{0, 2, 3, 4, 5}";
    assertThat(reader.cores).isEqualTo(Map.of(LOOP, "{1}", WORKER, rest, 3, rest));
    assertThat(other.cores.values()).containsOnly(rest);

    reader.load = 0;
    pass(3);
    assertThat(reader.cores.values()).containsOnly("{0, 1, 2, 3, 4, 5}");
    assertThat(other.cores.values()).containsOnly("{0, 1, 2, 3, 4, 5}");
  }

  @Test
  void threadsThatCouldNotBeListedAsACoreWasGivenUpGetItBackLater() {
    reader.load = 0.3;
    pass(1);
    reader.threads.clear();
    other.threads.clear();
    reader.load = 0;
    pass(3);
    reader.threads.addAll(Set.of(LOOP, WORKER));
    other.threads.addAll(Set.of(LOOP, WORKER));
    pass(1);

    assertThat(reader.cores.values()).containsOnly("{0, 1, 2, 3, 4, 5}");
    assertThat(other.cores.values()).containsOnly("{0, 1, 2, 3, 4, 5}");
  }

  @Test
  void aLoopPollsInACrowdOrWhenNearlyFullAndPollingIsNotTakenForWork() {
    reader.load = 0.3;
    pass(5);
    assertThat(reader.polls()).isFalse();

    unused = 0.1;
    pass(10);
    assertThat(reader.polls()).isTrue();

    unused = 0.9;
    pass(3);
    assertThat(reader.polls()).isFalse();

    reader.load = 0.8;
    pass(10);
    assertThat(reader.polls()).isTrue();

    unused = 0;
    reader.load = 0;
    pass(3);
    assertThat(reader.polls()).isFalse();
    assertThat(taken).isEmpty();
  }

  @Test
  void briefBurstsOfOtherWorkAreNoCrowd() {
    reader.load = 0.3;
    for (int tick = 1; tick <= 100; tick++) {
      unused = tick % 10 == 0 ? 0 : 0.9;
      now += TICK;
      reader.tick();
      assertThat(reader.polls()).isFalse();
    }
  }

  @Test
  void aCoreThatAnotherProgramKeepsUsingIsGivenUpForEverLonger() {
    reader.load = 0.5;
    reader.contest = 0.5;
    int secondsHeld = 0;
    for (int second = 0; second < 1000; second++) {
      pass(1);
      secondsHeld += taken.size();
    }

    assertThat(secondsHeld).isBetween(1, 10);
  }

  @Test
  void aCoreThatAnotherClusterHasClaimedIsLeftToIt() {
    taken.add(1);
    reader.load = 0.9;
    pass(3);

    assertThat(reader.cores.values()).containsOnly("{0, 2, 3, 4, 5}");
    assertThat(reader.polls()).isFalse();
  }

  @Test
  void bulkWorkKeepsMostOfASmallMachine() {
    reader = new Node(4, List.of(1));
    other = new Node(2, List.of(0));
    reader.load = 0.9;
    other.load = 0.9;
    pass(3);

    assertThat(taken).isEmpty();
  }
}
