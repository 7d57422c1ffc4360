package io.isochron.host.copy;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.protocol.HealthCalls;
import io.isochron.protocol.Peers;
import io.isochron.protocol.Route;
import io.isochron.protocol.VersionScan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces copies with snapshots of their peers, in whatever engine, history included.
 *
 * <p>The snapshot is taken at the shard's last released change: every healthy copy has applied
 * that, and the stage of every later change is still to be had.
 */
public final class Rebuilds {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilds.class);
  private static final FileKind FENCE = new FileKind("FENC", 1);
  private static final Duration SOURCE_WAIT = Duration.ofSeconds(5);

  private final Peers peers;
  private final Engine engine;
  private final Seeds seeds;
  private final Semaphore turns;

  /**
   * A mark for each fenced copy. One that disagrees with its peers would open without complaint.
   */
  private final Disk fences;

  public Rebuilds(Peers peers, Engine engine, Disk fences, Seeds seeds, int atOnce) {
    this.peers = peers;
    this.engine = engine;
    this.fences = fences;
    this.seeds = seeds;
    turns = new Semaphore(atOnce);
  }

  boolean wasFenced(CopyId id) {
    return fences.list().contains(id.toString());
  }

  /** Keeps a copy from being opened again until it has been rebuilt. */
  void fence(CopyId id) {
    peers.scheduler().run(Scheduler.Pool.SYNC, () -> mark(id));
  }

  /** Only the mark's name counts, so one that a crash or a full disk cut short is as good. */
  private void mark(CopyId id) {
    if (!wasFenced(id)) {
      try (BlockWriter mark = new BlockWriter(fences, id.toString(), FENCE)) {
        mark.finish(Codec.of(CopyId.class).encode(id));
      }
    }
    fences.sync();
  }

  /** Waits for its turn, and only then looks at the table, which may have moved on meanwhile. */
  Copy rebuild(CopyId id, HealthCalls.Condition reason, Supplier<@Nullable Table> placed) {
    if (reason == HealthCalls.Condition.FENCED) {
      fence(id);
    }
    turns.acquireUninterruptibly();
    try {
      Table table = placed.get();
      if (table == null) {
        throw SqlState.UNAVAILABLE.error("it has been moved elsewhere");
      }
      long delta = table.shards().get(id.shard()).released();
      Snapshot snapshot = new Snapshot(delta, table.droppable(id.shard()), table.schemaAt(delta));
      try (BatchCursor versions =
          delta == 0 ? BatchCursor.of(List.of()) : versions(id, table, snapshot)) {
        Copy copy =
            peers
                .scheduler()
                .call(Scheduler.Pool.WRITE, () -> engine.restore(id, snapshot, versions));
        peers.scheduler().run(Scheduler.Pool.SYNC, () -> unmark(id));
        LOG.info("copy {} is rebuilt as of delta {}", id, delta);
        return copy;
      } catch (IsochronException e) {
        boolean unreadable =
            e.state() == SqlState.DAMAGED || e.state() == SqlState.BAD_CONFIGURATION;
        if (unreadable && seeds.discard(id)) {
          LOG.error("copy {} will be built from its peers: {}", id, e.getMessage());
        }
        throw e;
      }
    } finally {
      turns.release();
    }
  }

  /** Removes all trace of a copy. */
  void drop(CopyId id) {
    engine.drop(id);
    unmark(id);
  }

  private void unmark(CopyId id) {
    seeds.discard(id);
    if (wasFenced(id)) {
      fences.delete(id.toString());
      fences.sync();
    }
  }

  private BatchCursor versions(CopyId id, Table table, Snapshot snapshot) {
    BatchCursor seeded = seeds.versions(id, snapshot);
    if (seeded != null) {
      return seeded;
    }
    String self = peers.catalog().boot().node();
    Route route =
        new Route(
            id, snapshot.delta(), node -> !node.name().equals(self), Route.FOR_RANGES, SOURCE_WAIT);
    Scan scan = Scan.history(snapshot.historyFloor(), snapshot.delta(), table.everyValueId());
    return VersionScan.open(peers, route, scan);
  }
}
