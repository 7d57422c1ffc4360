package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Scheduler;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.nodeapi.PatchCalls;
import io.isochron.rpc.Network;

/** Answers {@link PatchCalls#FILL}, on the threads of writes so that no key lookup waits for it. */
public final class FillServer {
  private static final int REPLY_BYTES = 1 << 20;

  private final Scheduler scheduler;
  private final Copies copies;

  public FillServer(Scheduler scheduler, Copies copies) {
    this.scheduler = scheduler.forRequests();
    this.copies = copies;
  }

  public void serve(Network network) {
    network.serve(
        PatchCalls.FILL, request -> scheduler.compute(Scheduler.Pool.WRITE, () -> fill(request)));
  }

  private PatchCalls.Filled fill(PatchCalls.Fill request) {
    try (CopyHandle handle = copies.acquire(request.copy())) {
      if (handle.copy().applied() < request.needed()) {
        throw SqlState.UNAVAILABLE.error("its copy has not applied delta " + request.needed());
      }
      Batch keys = PackedBatch.wrap(new ByteSource(request.keys())).unpack();
      // The write holds the table, so its rows are the same at any later delta.
      long delta = Math.max(request.delta(), handle.copy().historyFloor());
      try {
        Batch rows = handle.copy().gather(delta, keys.keys(), request.columns(), REPLY_BYTES);
        handle.requireHistory(delta);
        return new PatchCalls.Filled(PackedBatch.pack(rows));
      } catch (IsochronException e) {
        throw handle.screen(e);
      }
    }
  }
}
