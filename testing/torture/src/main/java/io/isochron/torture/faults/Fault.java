package io.isochron.torture.faults;

import java.util.List;

/** The kinds of fault in a random run. */
public enum Fault {
  KILL,
  KILL_LEADER,
  PAUSE,
  PAUSE_LEADER,
  /** For long enough that its writes are rolled back and others take its tables. */
  PAUSE_GATEWAY,
  PARTITION,
  ISOLATE_LEADER,
  ONE_WAY_PARTITION,
  RESET_CONNECTIONS,
  WIPE_ENGINE,
  WIPE_CATALOG,
  ROLL_BACK_ENGINE,
  /** While a second member is behind, and the third, which alone has every commit, is cut off. */
  ROLL_BACK_CATALOG,
  FLIP_ENGINE_BITS,
  FLIP_CATALOG_BITS,
  /** A node is added, and another of its role removed, dead or alive. */
  REPLACE_ENGINE,
  REPLACE_CATALOG,
  RESTART_ALL,
  /** Between two nodes alone, one of which is the leader half the time. */
  CUT_LINK;

  /**
   * Those that harm no disk and need no answer from the cluster, so may strike on top of another.
   */
  static final List<Fault> PASSING =
      List.of(KILL, PAUSE, PARTITION, ONE_WAY_PARTITION, RESET_CONNECTIONS);
}
