package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.StagedChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The write that stages one delta of another cluster, whose rows come packed. One thread at a time.
 */
final class ReplayStage implements AutoCloseable {
  private static final int FLUSH_BYTES = 4 << 20;
  private static final int FLUSHES_IN_FLIGHT = 4;

  private final Writes writes;
  private final StreamPosition from;
  private final Commit commit;
  private final long write;
  private final Map<CopyId, Manifest> manifests = new TreeMap<>();
  private final Deque<CompletableFuture<Done>> inFlight = new ArrayDeque<>();
  private List<StagedChunk> gathered = new ArrayList<>();
  private long gatheredBytes;
  private int sequence;

  ReplayStage(Writes writes, StreamPosition from, Commit commit, List<Integer> tables) {
    this.writes = writes;
    this.from = from;
    this.commit = commit;
    write =
        writes
            .leases()
            .take(
                new Command.OfSite(new SiteCommand.OpenReplay(from, commit, tables)),
                Replayer.PATIENCE);
  }

  /** Blocks while earlier rows drain. */
  void add(StreamRecord.Rows rows) {
    StagedChunk chunk =
        new StagedChunk(
            new CopyId(rows.table(), rows.shard()),
            new StagedChunk.Place(0, sequence++),
            rows.changes(),
            rows.unpackedBytes(),
            rows.packed());
    manifests.merge(chunk.shard(), chunk.manifest(), Manifest::plus);
    gathered.add(chunk);
    gatheredBytes += rows.packed().length;
    if (gatheredBytes >= FLUSH_BYTES) {
      flush();
    }
  }

  private void flush() {
    if (inFlight.size() == FLUSHES_IN_FLIGHT) {
      Futures.join(inFlight.element()); // One that has failed stays, and so fails the commit too.
      inFlight.remove();
    }
    ChunkDelivery delivery = new ChunkDelivery(writes.peers(), writes.couriers(), write, gathered);
    inFlight.add(
        writes
            .peers()
            .scheduler()
            .spawn(Futures.asSupplier(() -> delivery.deliver(Replayer.PATIENCE))));
    gathered = new ArrayList<>();
    gatheredBytes = 0;
  }

  void commit(List<Integer> purged, Map<Integer, Sequences.Counter> counters) {
    if (!gathered.isEmpty()) {
      flush();
    }
    inFlight.forEach(Futures::join);
    List<Staged> staged = Write.staged(manifests);
    Sealing sealing =
        new Sealing(writes.peers(), write, staged).passingOver(writes.couriers().silentNodes());
    var _ =
        writes.commit(
            staged.stream().map(Staged::table).distinct().toList(),
            deadline ->
                new Command.OfSite(
                    new SiteCommand.CommitReplay(
                        from,
                        commit,
                        purged,
                        new Command.Commit(write, staged, sealing.gather(deadline), null),
                        counters)),
            Replayer.PATIENCE);
  }

  /** Rolls the write back, unless it has committed. */
  @Override
  public void close() {
    writes.leases().drop(write);
    writes.leases().abort(write);
  }
}
