package io.isochron.nodeapi;

import io.isochron.engine.Scan;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Requests about materialized views. A node waits at most {@link #PATIENCE} for its work, so that a
 * busy node is told from a dead one. The sender repeats its request until the reply is done.
 */
public final class SummaryCalls {
  /** One summary of any number of a node's copies. The node keeps the view from then on. */
  public static final Method<Read, Found> READ =
      Method.of("read-summary", Lane.BULK, Read.class, Found.class);

  /** Compares what a node keeps of a table's views with its rows, and discards what differs. */
  public static final Method<Target, Checked> CHECK =
      Method.of("check-summaries", Lane.BULK, Target.class, Checked.class);

  public static final Duration PATIENCE = ReadCalls.PAGE_PATIENCE;

  /**
   * Some shards of a table at a delta.
   *
   * @param request a random number, the same in each repeat of a request
   * @param needed for each of the shards, the change that its copy must have
   */
  public record Target(long request, int table, long delta, int[] shards, long[] needed) {}

  /**
   * All that decides a summary, beside the rows. Equal definitions share their summaries.
   *
   * @param scan at delta 0
   */
  public record Definition(String view, Scan scan, Program.Fragment program) {}

  /** The wait is the longest for a copy that has yet to apply its change. */
  public record Read(Target target, Definition definition, Duration maxWait, long mostBytes) {}

  /**
   * The summary of all shards but those in the two lists.
   *
   * @param summary null if that leaves none
   * @param refused those for which another copy may be asked
   * @param unkept those that must be scanned, as they have too many groups or a row that fails
   */
  public record Found(
      boolean done, byte @Nullable [] summary, List<Integer> refused, List<Integer> unkept) {
    public static final Found WORKING = new Found(false, null, List.of(), List.of());
  }

  /** For each view that had wrong summaries, their shards. */
  public record Checked(boolean done, Map<String, List<Integer>> wrong) {
    public static final Checked WORKING = new Checked(false, Map.of());
  }

  private SummaryCalls() {}
}
