package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.Format;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A stream that the catalog knows of, so that its write cannot commit without all of it. */
final class JoinedStream implements ChangeStream {
  private final Writes writes;
  private final long write;
  private final long id;
  private final Duration maxWait;
  private final Stager stager;

  /** As it was when this stream had just opened. */
  private final CatalogState atStart;

  private Map<Long, Patch> patches = Map.of();
  private @Nullable PatchStream patching;
  private boolean isConditional;
  private boolean ended;
  private boolean isUndoable;

  /** What the catalog has added to the write's sums for it. */
  private List<Staged> closedWith = List.of();

  JoinedStream(Writes writes, long write, long id, Duration maxWait) {
    this.writes = writes;
    this.write = write;
    this.id = id;
    this.maxWait = maxWait;
    atStart = writes.peers().catalog().state();
    stager = writes.stager(write, id, 0, true, maxWait);
  }

  @Override
  public void add(int table, ShardedBatch changes) {
    stager.add(table, changes);
  }

  @Override
  public StagedRows staged(Table table, Function<Table, WholeRows> rules) {
    OpenWrite open = Write.requireOpen(atStart, write);
    StagedChanges.Streams closed =
        new StagedChanges.Streams(
            open.staged(),
            open.patches(),
            atStart.index() + 1,
            open.streams().keySet(),
            new FormerDefaults(write));
    return new StagedChanges(writes, write, closed, table, rules, maxWait);
  }

  @Override
  public PatchStream patch(Patch patch) {
    patches = Map.of(id, patch);
    patching = new PatchStream(writes, write, id, patch.table(), isConditional, maxWait);
    return patching;
  }

  @Override
  public void generatesKeys(int table) {
    if (Format.written() >= 4) {
      patches = Map.of(id, new Patch(table, List.of(), true));
    }
  }

  @Override
  public void heedNewerBy() {
    isConditional = true;
  }

  @Override
  public void endRound(Batch superseded, long leftOut) {
    requireNonNull(patching).endRound(superseded);
    Patch patch = requireNonNull(patches.get(id));
    patches =
        Map.of(id, new Patch(patch.table(), patch.kept(), false, true, patch.leftOut() + leftOut));
  }

  @Override
  public long order() {
    return id;
  }

  @Override
  public void finish() {
    try {
      finish(Write.sum(stager.drain(), patching == null ? List.of() : patching.drain()), patches);
    } finally {
      fail();
    }
  }

  /** Ends the stream as having staged these chunks. */
  void finish(List<Staged> staged, Map<Long, Patch> partial) {
    try {
      writes.run(new Command.CloseStream(write, id, staged, partial), maxWait);
      closedWith = staged;
      end();
    } finally {
      isUndoable = false; // The catalog may or may not have counted its chunks.
      fail();
    }
  }

  /** A failure is to leave it open, so that the write cannot commit until it is withdrawn. */
  void makeUndoable() {
    isUndoable = true;
  }

  /** Returns what takes it out of the write's sums. It must then be told to {@link #end}. */
  List<Staged> withdraw() {
    Set<CopyId> touched = stager.discardFrom(Long.MIN_VALUE);
    if (patching != null) {
      touched.addAll(patching.discard());
    }
    Manifest discarding = Manifest.discarding(List.of(new Manifest.StreamRange(id, id)));
    return Write.sum(
        touched.stream().map(it -> new Staged(it.table(), it.shard(), discarding)).toList(),
        closedWith.stream()
            .map(it -> new Staged(it.table(), it.shard(), it.manifest().negated()))
            .toList());
  }

  @Override
  public void fail() {
    if (!ended && !isUndoable) {
      end();
      writes.couriers().withdraw(write, id);
      writes.leases().abandon(write, id);
    }
  }

  void end() {
    ended = true;
    stager.close();
    if (patching != null) {
      patching.close();
    }
    writes.leases().drop(PartStreams.openedAt(write, id));
  }
}
