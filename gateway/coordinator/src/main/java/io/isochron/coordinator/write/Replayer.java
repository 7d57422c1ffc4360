package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.LogZones;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a stream of deltas to a cluster that follows it. A batch is saved once its end has been
 * accepted. Commits that the cluster has already are passed over. One thread at a time.
 */
public final class Replayer implements Consumer<StreamRecord>, AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Up to this size, a delta's rows travel in the catalog's log. */
  private static final int CARRIED_BYTES = 64 << 10;

  /** An entry of several deltas ends once it holds this much. */
  private static final int ENTRY_BYTES = 128 << 10;

  /** Stands for the work that every node has with a delta, however small. */
  private static final int COMMIT_BYTES = 200;

  private static final Codec<Commit> COMMITS = Codec.of(Commit.class);

  private final Writes writes;
  private StreamRecord.@Nullable Begin batch;

  /** The batch's rows by delta, until they turn out to be those of one large delta. */
  private final Map<Long, List<StreamRecord.Rows>> held = new HashMap<>();

  private long heldBytes;
  private @Nullable ReplayStage stage;
  private StreamRecord.@Nullable Checkpoint ahead;

  public Replayer(Writes writes) {
    this.writes = writes;
  }

  @Override
  public void accept(StreamRecord record) {
    switch (record) {
      case StreamRecord.Begin begin -> {
        close();
        batch = begin;
      }
      case StreamRecord.Rows rows -> add(rows);
      case StreamRecord.End _ -> {
        try {
          save(begun());
        } finally {
          close();
        }
      }
      case StreamRecord.Checkpoint checkpoint ->
          writes.run(
              new Command.OfSite(new SiteCommand.ReplayCheckpoint(checkpoint.newTo(state()))),
              PATIENCE);
    }
  }

  /** Saves a later checkpoint's counters together with the rows of the batches that follow. */
  public void takeCountersFrom(StreamRecord.Checkpoint later) {
    ahead = later;
  }

  private Map<Integer, Sequences.Counter> movedCounters() {
    CatalogState state = state();
    return ahead == null || state.formatVersion() < 4 ? Map.of() : ahead.countersMovedFrom(state);
  }

  /** Gives up the batch that has begun, if any. */
  @Override
  public void close() {
    if (stage != null) {
      stage.close();
    }
    stage = null;
    batch = null;
    held.clear();
    heldBytes = 0;
  }

  private CatalogState state() {
    return writes.peers().catalog().state();
  }

  private boolean has(StreamPosition place) {
    Site.Upstream upstream = state().site().upstream();
    return upstream != null && upstream.position().covers(place);
  }

  private StreamRecord.Begin begun() {
    if (batch == null) {
      throw SqlState.DAMAGED.error("the stream of deltas has a record outside any batch");
    }
    return batch;
  }

  private void add(StreamRecord.Rows rows) {
    StreamRecord.Begin begin = begun();
    boolean isAlone = begin.commits().size() == 1;
    if (stage != null) {
      stage.add(rows);
    } else if (!isAlone || !has(begin.to())) {
      held.computeIfAbsent(rows.delta(), _ -> new ArrayList<>()).add(rows);
      heldBytes += rows.packed().length;
      if (isAlone && heldBytes > CARRIED_BYTES) {
        stage = new ReplayStage(writes, begin.from(), begin.commits().getFirst(), begin.tables());
        requireNonNull(held.remove(rows.delta())).forEach(stage::add);
      }
    }
  }

  private void save(StreamRecord.Begin begin) {
    if (stage != null) {
      stage.commit(begin.purged(), movedCounters());
      return;
    }
    List<SiteCommand.Carried> entry = new ArrayList<>();
    long entryBytes = 0;
    StreamPosition saved = begin.from();
    StreamPosition at = saved;
    for (Commit commit : begin.commits()) {
      DeltaRecord delta = commit.delta();
      List<StreamRecord.Rows> rows =
          delta == null ? List.of() : held.getOrDefault(delta.delta(), List.of());
      boolean isCarried = canCarry(commit, rows);
      if (!entry.isEmpty() && (!isCarried || entryBytes >= ENTRY_BYTES)) {
        carry(saved, entry, begin);
        entryBytes = 0;
        saved = at;
      }
      StreamPosition next = commit.after(at);
      if (entry.isEmpty() && has(next)) {
        saved = next;
      } else if (isCarried) {
        entry.add(new SiteCommand.Carried(commit, rows.stream().map(Replayer::carried).toList()));
        entryBytes += COMMIT_BYTES + COMMITS.encode(commit).length + bytesOf(rows);
      } else {
        try (ReplayStage own = new ReplayStage(writes, at, commit, begin.tables())) {
          rows.forEach(own::add);
          own.commit(begin.purged(), movedCounters());
        }
        saved = next;
      }
      at = next;
    }
    if (!entry.isEmpty()) {
      carry(saved, entry, begin);
    }
  }

  /** Only a stage merges several chunks of a shard, or gives rows the columns of their delta. */
  private boolean canCarry(Commit commit, List<StreamRecord.Rows> rows) {
    return rows.isEmpty()
        || commit.isPlain()
            && bytesOf(rows) <= CARRIED_BYTES
            && rows.stream().map(it -> new CopyId(it.table(), it.shard())).distinct().count()
                == rows.size()
            && LogZones.mayCarryRows(state());
  }

  private static long bytesOf(List<StreamRecord.Rows> rows) {
    return rows.stream().mapToLong(it -> it.packed().length).sum();
  }

  private static Command.Rows carried(StreamRecord.Rows rows) {
    return new Command.Rows(rows.table(), rows.shard(), rows.changes(), rows.packed());
  }

  /** Saves some commits as one entry, and empties their list. */
  private void carry(
      StreamPosition from, List<SiteCommand.Carried> entry, StreamRecord.Begin begin) {
    Command replay =
        new Command.OfSite(
            new SiteCommand.Replay(from, List.copyOf(entry), begin.purged(), movedCounters()));
    var _ = writes.commit(begin.tables(), _ -> replay, PATIENCE);
    entry.clear();
  }
}
