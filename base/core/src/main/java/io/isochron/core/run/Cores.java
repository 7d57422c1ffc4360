package io.isochron.core.run;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Where a node's threads run, and which give way. A lookup wakes several threads in turn, and on a
 * core that it shares with bulk work each may wait out a time slice of milliseconds. So the first
 * few cores are spared for lookups, and every node on a machine spares the same ones.
 *
 * <p>Only {@link #idleBulkWork} needs a privilege. Elsewhere than on Linux, and where the system
 * refuses, nothing changes.
 */
public final class Cores {
  /** Leaves every thread where the system puts it. */
  public static final Cores UNMANAGED = new Cores(new BitSet(), 0, false, false);

  /** What a thread does. */
  public enum Duty {
    /** Work that a point read waits for. */
    LOOKUP,
    /** Timers and the catalog's feed, which point reads wait for in some nodes. */
    CONTROL,
    /** Moving rows, in short steps that other machines wait for. */
    TRANSFER,
    /** Other statements, and waiting for disks. */
    ORDINARY,
    QUERY,
    WRITE,
    BACKGROUND
  }

  /** A thread with the shorter time slice takes the core when it wakes. This is Linux's least. */
  private static final long SHORT_SLICE_NANOS = 100_000;

  /**
   * Work that can wait asks for a long one, and so a late deadline. Any thread that wakes on its
   * core then goes first, even another program's, where it would often wait for the next tick.
   */
  private static final long LONG_SLICE_NANOS = 20_000_000;

  private static final String COMPILERS = "C[12] .*";

  /** The JVM's threads that a safepoint waits for, and those that watch over the others. */
  private static final String NEVER_IDLE =
      "VM .*|RuntimeWorker.*|ZDriver.*|ZDirector|Signal Dispatch|lull-collector|idle-class|carrier-watch|own-cores";

  private static final String CARRIERS = "ForkJoinPool.*|VirtualThread.*";

  /** The threads that were placed for lookups or control. */
  private final Set<Integer> prompt = ConcurrentHashMap.newKeySet();

  private final BitSet spared = new BitSet();
  private final BitSet all;
  private final BitSet bulk;
  private final boolean ranksThreads;
  private final boolean answersFirst;

  private Cores(BitSet all, int spare, boolean ranksThreads, boolean answersFirst) {
    all.stream().limit(Math.clamp(all.cardinality() - 1, 0, spare)).forEach(spared::set);
    this.all = all;
    bulk = (BitSet) all.clone();
    bulk.andNot(spared);
    this.ranksThreads = ranksThreads;
    this.answersFirst = answersFirst;
  }

  /**
   * Spares some of the cores that the calling thread may use, but never all.
   *
   * @param answersFirst whether point reads go through this process while all is well
   */
  public static Cores sparing(int spare, boolean answersFirst) {
    return Linux.IS_RUNNING ? new Cores(Linux.affinity(), spare, true, answersFirst) : UNMANAGED;
  }

  /** How many cores the calling thread may run on, whatever share of their time it may have. */
  public static int allowed() {
    return Linux.IS_RUNNING ? Linux.affinity().cardinality() : 0;
  }

  /** Those that this process's first thread may run on; none if that is not known. */
  public static BitSet ofProcess() {
    return Linux.IS_RUNNING ? Linux.affinityOf((int) ProcessHandle.current().pid()) : new BitSet();
  }

  /** Whether the machine's threads want over half of the calling thread's cores just now. */
  static boolean areMostlyBusy() {
    return Linux.IS_RUNNING && Linux.runnableThreads() - 1 > allowed() / 2;
  }

  public int sparedCount() {
    return spared.cardinality();
  }

  /** The numbers of the spared cores, with commas between. */
  public String sparedList() {
    return spared.stream().mapToObj(String::valueOf).collect(Collectors.joining(","));
  }

  /** Keeps this program off the cores of a {@link #sparedList}, unless it may use no others. */
  public static void keepOff(String list) {
    BitSet rest = without(list, Linux.IS_RUNNING ? Linux.affinity() : new BitSet());
    // The second pass finds the threads that were started during the first.
    for (int pass = 0; pass < 2 && !rest.isEmpty(); pass++) {
      new OwnThreads(rest).ids().forEach(thread -> Linux.setAffinity(thread, rest));
    }
  }

  static BitSet without(String list, BitSet cores) {
    List<String> numbers = List.of(list.split(",", -1));
    BitSet rest = new BitSet();
    cores.stream().filter(core -> !numbers.contains(String.valueOf(core))).forEach(rest::set);
    return rest;
  }

  /**
   * Moves the threads so far, and with them those that they start, to the cores for a duty. But
   * compilers and collectors are bulk work: on the spared cores, they would push readers off those.
   */
  public void placeProcess(Duty duty) {
    if (spared.isEmpty()) {
      return;
    }
    OwnThreads threads = new OwnThreads(bulk);
    threads
        .ids()
        .forEach(
            thread -> {
              String name = threads.nameOf(thread);
              if (name.matches("ZWorker.*|ZDriver.*") && answersFirst) {
                Linux.setAffinity(thread, bulk);
                Linux.setShare(thread, 0, LONG_SLICE_NANOS);
              } else if (name.matches("RuntimeWorker.*|VM Thread")) {
                Linux.setAffinity(thread, of(Duty.CONTROL));
              } else {
                Linux.setAffinity(
                    thread, of(name.matches(COMPILERS + "|Z.*") ? Duty.ORDINARY : duty));
              }
            });
  }

  /** Whether {@link #idleBulkWork} would succeed. Finding out starts a process. */
  public static boolean mayIdleBulkWork() {
    return Linux.IS_RUNNING && IdleClass.isAllowed();
  }

  /**
   * From now on, bulk work has a core only while nothing else wants it. Returns false if the
   * process lacks the right to undo that, without which another program could starve it.
   *
   * @param onlyCompilers for a process whose other threads all work in short steps that others wait
   *     for
   */
  public boolean idleBulkWork(boolean onlyCompilers, Consumer<String> log) {
    return ranksThreads
        && IdleClass.start(
            bulk,
            (thread, name) ->
                onlyCompilers
                    ? name.matches(COMPILERS)
                    : !prompt.contains(thread) && !name.matches(NEVER_IDLE + "|" + CARRIERS),
            log);
  }

  /**
   * From now on keeps off the cores that the machine's busy event loops claim, and lets this
   * process's own claim one each. Where cores are spared for good, nothing changes.
   *
   * @param loops by their rank among all the loops of the machine
   * @throws IOException if the machine's nodes have no memory to share their claims in
   */
  public void giveToBusyLoops(Map<Integer, OwnCores.Loop> loops) throws IOException {
    if (ranksThreads && spared.isEmpty()) {
      OwnCores.start(all, loops);
    }
  }

  /** The calling thread's id in the system; 0 if that is not known. */
  public static int callingThread() {
    return OwnThreads.caller();
  }

  /** Lookups that sleep are not held to the spared cores, which may be too few or busy. */
  private BitSet of(Duty duty) {
    return duty == Duty.LOOKUP || (duty == Duty.CONTROL && answersFirst) ? all : bulk;
  }

  /**
   * Places the calling thread. A thread inherits its starter's niceness and can never lower it, so
   * those that must be prompt have to be started ahead of need.
   */
  public void place(Duty duty) {
    if (!spared.isEmpty()) {
      Linux.setAffinity(Linux.CALLER, of(duty));
    }
    if (ranksThreads) {
      if (duty == Duty.LOOKUP || duty == Duty.CONTROL) {
        prompt.add(OwnThreads.caller());
      }
      Linux.setShare(Linux.CALLER, niceness(duty), sliceNanos(duty));
    }
  }

  /**
   * The same cores, for threads that never give way. One that talks to a database server would wait
   * for a core at every round trip, with that server's connections and locks in its hands.
   */
  public Cores unranked() {
    return new Cores(all, spared.cardinality(), false, answersFirst);
  }

  private static long sliceNanos(Duty duty) {
    return switch (duty) {
      case LOOKUP, CONTROL, TRANSFER -> SHORT_SLICE_NANOS;
      case ORDINARY -> 0;
      case QUERY, WRITE, BACKGROUND -> LONG_SLICE_NANOS;
    };
  }

  /**
   * A safepoint stops lookups until every thread of their process has reached it, which a thread
   * cannot do while it waits for a core. So other processes' bulk work gives way to this one's.
   */
  private int niceness(Duty duty) {
    return switch (duty) {
      case LOOKUP, CONTROL, TRANSFER, ORDINARY -> 0;
      case QUERY -> 5;
      case WRITE -> answersFirst ? 0 : 10;
      case BACKGROUND -> answersFirst ? 5 : 19;
    };
  }

  @Override
  public String toString() {
    return spared.isEmpty()
        ? "no cores spared for lookups"
        : "cores %s spared for lookups".formatted(sparedList());
  }
}
