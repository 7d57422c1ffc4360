package io.isochron.core.run;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives each busy event loop a core to itself, and keeps this process's other threads off the cores
 * that any node of the machine has claimed. While the machine is crowded such a loop polls.
 *
 * <p>On a virtual machine, to wake a thread costs the waker 14 µs, and both run slowly afterwards.
 * See journal/cores-of-their-own.md.
 */
public final class OwnCores {
  private static final Duration TICK = Duration.ofMillis(100);

  /** For a process with no loop that could claim a core. */
  private static final Duration SLOW_TICK = Duration.ofMillis(300);

  /** With more of the other cores' time in use, a loop that sleeps is slow to wake. */
  private static final double CROWDED = 0.6;

  /** So one busy tick, as of a collection, is no crowd, and three are. */
  private static final double WEIGHT_OF_A_TICK = 0.35;

  /** An event loop that can poll. Any thread may call it. */
  public interface Loop {
    /** Its thread's id in the system; 0 if that is not known. */
    int thread();

    /** For how long it has polled and found nothing to do. */
    long polledNanos();

    /** Keeps it from sleeping for so long from now, once it is next awake. */
    void pollFor(Duration span);
  }

  /** The claims of all the machine's nodes. */
  interface Claims {
    boolean take(int core);

    void giveUp(int core);

    boolean isTaken(int core);
  }

  /** What it needs to know of the process's threads, and to do with them. */
  interface Threads {
    Set<Integer> ids();

    CoreNeed.Times timesOf(Loop loop);

    void place(int thread, BitSet cores);

    /** The share of the time that nothing has used since the last call, on the shared cores. */
    double unusedShare();
  }

  private static final class Seat {
    final Loop loop;
    final int core;
    final CoreNeed need;
    boolean isTaken;

    Seat(Loop loop, int core, CoreNeed need) {
      this.loop = loop;
      this.core = core;
      this.need = need;
    }
  }

  private final BitSet all;
  private final List<Integer> claimable;
  private final Claims claims;
  private final Threads threads;
  private final List<Seat> seats = new ArrayList<>();
  private final Map<Integer, BitSet> placed = new HashMap<>();
  private BitSet rest;
  private double usedShare;

  /** Whether the threads could not be listed last time, as when the process is out of files. */
  private boolean owesPlacing;

  /** {@code loops} gives each loop's rank among those of the machine. Later ones may get none. */
  OwnCores(BitSet all, Map<Integer, Loop> loops, Claims claims, Threads threads, long now) {
    this.all = all;
    this.claims = claims;
    this.threads = threads;
    claimable = claimableOf(all);
    rest = all;
    loops.forEach(
        (rank, loop) -> {
          if (rank < claimable.size()) {
            seats.add(
                new Seat(loop, claimable.get(rank), new CoreNeed(threads.timesOf(loop), now)));
          }
        });
  }

  /** Bulk work always keeps well over half. */
  private static List<Integer> claimableOf(BitSet all) {
    return all.stream().limit(3L * all.cardinality() / 8).boxed().toList();
  }

  static void start(BitSet all, Map<Integer, Loop> loops) throws IOException {
    BitSet shared = (BitSet) all.clone();
    claimableOf(all).forEach(shared::clear);
    Claims claims = new CoreLocks(BootFolder.in(BootFolder.USUAL_PLACE));
    OwnCores watcher = new OwnCores(all, loops, claims, new OwnThreads(shared), System.nanoTime());
    Runnable watch =
        () -> {
          while (true) {
            LockSupport.parkNanos((watcher.seats.isEmpty() ? SLOW_TICK : TICK).toNanos());
            watcher.tick(System.nanoTime());
          }
        };
    Thread.ofPlatform().daemon().name("own-cores").start(watch);
  }

  void tick(long now) {
    boolean hasChanged = false;
    double used = hasCore() ? 1 - threads.unusedShare() : 0;
    usedShare += WEIGHT_OF_A_TICK * (used - usedShare);
    boolean isCrowded = usedShare > CROWDED;
    for (Seat seat : seats) {
      seat.need.measure(threads.timesOf(seat.loop), seat.isTaken, isCrowded, now);
      if (seat.need.wantsCore() && !seat.isTaken && claims.take(seat.core)) {
        seat.isTaken = true;
        hasChanged = true;
      } else if (!seat.need.wantsCore() && seat.isTaken) {
        claims.giveUp(seat.core);
        seat.isTaken = false;
        hasChanged = true;
      }
      if (seat.isTaken && seat.need.wantsToPoll()) {
        seat.loop.pollFor(SLOW_TICK);
      }
    }
    BitSet unclaimed = (BitSet) all.clone();
    claimable.stream().filter(claims::isTaken).forEach(unclaimed::clear);
    // A new thread has its starter's cores, which may be a loop's one.
    if (hasChanged || owesPlacing || hasCore() || !unclaimed.equals(rest)) {
      rest = unclaimed;
      placeThreads();
      placeThreads(); // This pass finds those that were started during the first.
    }
  }

  private boolean hasCore() {
    return seats.stream().anyMatch(seat -> seat.isTaken);
  }

  private void placeThreads() {
    Set<Integer> ids = threads.ids();
    owesPlacing = ids.isEmpty();
    placed.keySet().retainAll(ids);
    for (int thread : ids) {
      BitSet cores = coresOf(thread);
      if (!cores.equals(placed.put(thread, cores))) {
        threads.place(thread, cores);
      }
    }
  }

  private BitSet coresOf(int thread) {
    for (Seat seat : seats) {
      if (seat.isTaken && seat.loop.thread() == thread) {
        BitSet own = new BitSet();
        own.set(seat.core);
        return own;
      }
    }
    return rest;
  }
}
