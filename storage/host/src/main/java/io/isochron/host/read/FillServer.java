package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Scheduler;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.nodeapi.PatchCalls;
import io.isochron.rpc.Network;
import java.util.ArrayList;
import java.util.List;

/** Answers {@link PatchCalls#FILL}, on the threads of writes so that no key lookup waits for it. */
public final class FillServer {
  private static final int REPLY_BYTES = 1 << 20;
  private static final int FIRST_STEP_KEYS = 4;

  /** The whole rows that are at hand at once should take about this much. */
  private static final int STEP_BYTES = 1 << 20;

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
      List<Batch> steps = new ArrayList<>();
      long wholeBytes = 1;
      long replyBytes = 0;
      for (int done = 0; done < keys.rows() && replyBytes < REPLY_BYTES; ) {
        // Steps grow only as far as the rows so far show to fit, since one row may be megabytes.
        long count =
            Math.max(FIRST_STEP_KEYS, Math.min(8L * done, (long) STEP_BYTES * done / wholeBytes));
        int end = (int) Math.min(keys.rows(), done + count);
        // The write holds the table, so its rows are the same at any later delta.
        List<StoredRow> rows =
            lookUp(
                handle,
                Math.max(request.delta(), handle.copy().historyFloor()),
                keys.slice(done, end).keys(),
                request.columns());
        for (StoredRow row : rows) {
          wholeBytes += row.values().length;
        }
        steps.add(StoredRow.toBatch(rows, request.columns()));
        replyBytes += steps.getLast().byteSize();
        done += rows.size();
      }
      return new PatchCalls.Filled(PackedBatch.pack(Batch.concat(steps)));
    }
  }

  private static List<StoredRow> lookUp(
      CopyHandle handle, long delta, BytesVector keys, int[] columns) {
    try {
      List<StoredRow> rows = handle.copy().lookup(delta, keys, columns);
      handle.requireHistory(delta);
      return rows;
    } catch (IsochronException e) {
      throw handle.screen(e);
    }
  }
}
