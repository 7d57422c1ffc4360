package io.isochron.core.run;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps bulk work out of the way of lookups, which Java's own priorities do not do on Linux. A
 * lookup wakes five threads in turn, and each would wait out another's time slice on a busy core.
 *
 * <p>So bulk threads are nicer, or in the {@link IdleClass}, and stay off the first few cores.
 * Every node on a machine spares the same ones. Elsewhere than on Linux, and where the system
 * refuses, nothing changes.
 */
public final class Processors {
  /** With fewer cores than this, none can be spared. */
  private static final int FEWEST_TO_SPLIT = 8;

  /** A machine with this many is likely to run every node of a read, and so spares more. */
  private static final int MANY = 16;

  /** The cores that this process was given. */
  private static final BitSet ALL = Linux.IS_RUNNING ? Linux.affinity() : new BitSet();

  private static final BitSet BULK = (BitSet) ALL.clone();
  private static final boolean IS_SPLIT = ALL.cardinality() >= FEWEST_TO_SPLIT;
  private static final @Nullable IdleClass IDLE_CLASS;

  static {
    int cores = ALL.cardinality();
    BitSet spared = new BitSet();
    ALL.stream()
        .limit(!IS_SPLIT ? 0 : cores < MANY ? cores / 4 : cores * 3 / 8)
        .forEach(spared::set);
    BULK.andNot(spared);
    IDLE_CLASS = IS_SPLIT ? IdleClass.start(spared) : null;
  }

  private Processors() {}

  /**
   * Confines every thread so far, the collector's and the compilers' too, and those that they
   * start.
   */
  public static void confineProcess() {
    if (IS_SPLIT) {
      Linux.threadIds().forEach(thread -> Linux.setAffinity(thread, BULK));
    }
  }

  /** Lets the calling thread, which a client waits for, run on any core. */
  public static void favourThisThread() {
    if (IS_SPLIT) {
      Linux.setAffinity(Linux.CALLER, ALL);
    }
  }

  /** Keeps the calling thread off the spared cores. */
  static void confineThisThread() {
    if (IS_SPLIT) {
      Linux.setAffinity(Linux.CALLER, BULK);
    }
  }

  /** Confines the calling thread and has it give way. Its niceness is from 1 to 19. */
  static void demoteThisThread(int niceness) {
    confineThisThread();
    if (Linux.IS_RUNNING) {
      Linux.setNiceness(niceness);
    }
  }

  /** As {@link #demoteThisThread}, and has it give way to those threads too if it safely can. */
  static void sidelineThisThread(int niceness) {
    demoteThisThread(niceness);
    if (IDLE_CLASS != null) {
      IDLE_CLASS.join();
    }
  }
}
