package io.isochron.host.summary;

import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.fragment.Fragments;
import io.isochron.host.copy.Copies;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.SummaryCalls;
import io.isochron.rpc.Network;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Answers reads and checks of materialized views. */
public final class SummaryServer {
  /** The kept summaries may take one part in this many of what scans may. */
  private static final int KEPT_SHARE = 4;

  private static final long MOST_GROUP_BYTES = 16 << 20;

  /** A turn holds the added and the subtracted groups, and then packs them. */
  private static final int COPIES_A_TURN = 3;

  private final Scheduler scheduler;
  private final KeptViews views;

  public SummaryServer(
      Peers peers, Copies copies, Fragments fragments, MemoryBudget node, long scanBytes) {
    scheduler = peers.scheduler().forRequests();
    long groupBytes = Math.min(MOST_GROUP_BYTES, scanBytes / 32);
    int turns = Math.clamp(scanBytes / 2 / (COPIES_A_TURN * groupBytes), 1, 1024);
    views =
        new KeptViews(
            new SummaryServices(
                peers.catalog(),
                scheduler,
                copies,
                new SummaryMemory(node, scanBytes / KEPT_SHARE),
                node.part(scanBytes / 2),
                new Semaphore(turns, true),
                groupBytes),
            fragments);
  }

  public void serve(Network network) {
    PolledWork<SummaryCalls.Found> reads = new PolledWork<>(scheduler, SummaryCalls.Found.WORKING);
    network.serve(
        SummaryCalls.READ,
        read ->
            scheduler.spawn(() -> reads.poll(read.target().request(), check -> read(read, check))));
    PolledWork<SummaryCalls.Checked> checks =
        new PolledWork<>(scheduler, SummaryCalls.Checked.WORKING);
    network.serve(
        SummaryCalls.CHECK,
        target ->
            scheduler.spawn(
                () ->
                    checks.poll(
                        target.request(),
                        check -> new SummaryCalls.Checked(true, views.verify(target, check)))));
  }

  private SummaryCalls.Found read(SummaryCalls.Read read, Runnable check) {
    KeptView view = views.forRead(read);
    return view != null
        ? view.read(read, check)
        : new SummaryCalls.Found(
            true, null, List.of(), IntStream.of(read.target().shards()).boxed().toList());
  }
}
