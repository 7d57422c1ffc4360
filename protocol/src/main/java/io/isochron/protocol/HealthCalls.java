package io.isochron.protocol;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Boot;
import io.isochron.core.run.Done;
import io.isochron.engine.CopyId;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Requests about how nodes and copies are doing. Their answers are soft state, kept in no log. */
public final class HealthCalls {
  /** Answered by gateways and catalog members. */
  public static final Method<Done, Boot> PING =
      Method.of("ping", Lane.CONTROL, Done.class, Boot.class);

  public static final Method<Done, Report> REPORT =
      Method.of("report", Lane.CONTROL, Done.class, Report.class);

  public static final Method<Done, Sizes> SIZES =
      Method.of("sizes", Lane.CONTROL, Done.class, Sizes.class);

  /** Answers once each copy on the node has applied a delta, or with UNAVAILABLE after a second. */
  public static final Method<AwaitApplied, Done> AWAIT_APPLIED =
      Method.of("await-applied", Lane.CONTROL, AwaitApplied.class, Done.class);

  /** Stops a copy from serving until it has been rebuilt. */
  public static final Method<Fence, Done> FENCE =
      Method.of("fence", Lane.CONTROL, Fence.class, Done.class);

  /**
   * What an engine node holds.
   *
   * @param index it had followed the catalog at least this far
   * @param crowded its committed stages have outgrown their budget
   */
  public record Report(Boot boot, long index, boolean crowded, Map<CopyId, CopyReport> copies) {}

  /** About how many bytes each of a node's copies takes. */
  public record Sizes(Map<CopyId, Long> bytes) {}

  /** How far one copy has got. Both deltas are 0 unless it is serving. */
  public record CopyReport(Condition condition, long applied, long durable) {}

  public enum Condition {
    /** Being opened, so what it holds is not known yet. */
    OPENING,
    SERVING,
    /** Too far behind to catch up from stages. */
    REBUILDING,
    /** Damaged, or in disagreement with the other copies. */
    FENCED
  }

  /** Waits for the copies that the node has as of a catalog index. */
  public record AwaitApplied(long index, long delta) {}

  public record Fence(CopyId copy, String reason) {}

  private HealthCalls() {}

  public static void answerPings(Network network, Catalog catalog) {
    network.serve(PING, _ -> CompletableFuture.completedFuture(catalog.boot()));
  }
}
