package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.host.copy.DroppedHistory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's own record of each table's cold ranges. A recovery may lose the entries that listed
 * them, and then nothing else says which files have the versions that the copies dropped.
 */
public final class ArchivedRanges implements DroppedHistory {
  private static final Logger LOG = LoggerFactory.getLogger(ArchivedRanges.class);
  private static final FileKind KIND = new FileKind("ARCH");
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** The ranges hold every version that ended after {@code kept} and by {@code horizon}. */
  private record Archived(long kept, long horizon, List<ColdRange> ranges) {
    static Archived of(Table table) {
      return new Archived(table.history().kept(), table.horizon(), table.history().cold());
    }

    /** A floor may rise every two seconds, and what lies below it is never asked for. */
    boolean isMuchLike(Archived other) {
      return horizon == other.horizon && ranges.equals(other.ranges);
    }
  }

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Disk disk;
  private final ColdHistory cold;

  /** By file, what this run has written. */
  private final Map<String, Archived> written = new HashMap<>();

  private boolean isTidy;

  /** Takes a folder of its own. */
  public ArchivedRanges(Catalog catalog, Scheduler scheduler, Disk disk, ColdHistory cold) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.disk = disk;
    this.cold = cold;
  }

  /** From now on the record is the catalog's, and no longer says what was before this run. */
  public void follow() {
    RetryingTask.repeat(scheduler, "noting the cold ranges", BETWEEN_LOOKS, this::note);
  }

  private void note() {
    CatalogState state = catalog.state();
    if (!state.isCurrent(catalog.boot())) {
      return; // It may be a recovered state, and the next run needs what came before.
    }
    Map<String, Archived> now = new TreeMap<>();
    state.tables().values().stream()
        .filter(table -> table.horizon() > 0)
        .forEach(table -> now.put(Integer.toString(table.id()), Archived.of(table)));
    if (!isTidy || !now.keySet().containsAll(written.keySet())) {
      scheduler.run(
          Scheduler.Pool.SYNC,
          () -> disk.list().stream().filter(it -> !now.containsKey(it)).forEach(disk::delete));
      written.keySet().retainAll(now.keySet());
      isTidy = true;
    }
    now.forEach(
        (name, archived) -> {
          Archived earlier = written.get(name);
          if (earlier == null || !earlier.isMuchLike(archived)) {
            isTidy = false; // A write that fails leaves a file of another name.
            scheduler.run(Scheduler.Pool.SYNC, () -> file(name).write(archived));
            written.put(name, archived);
          }
        });
  }

  private SmallFile<Archived> file(String name) {
    return new SmallFile<>(disk, name, KIND, Codec.of(Archived.class));
  }

  private Optional<Archived> read(CopyId id) {
    try {
      return file(Integer.toString(id.table())).read();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("copy {} cannot take its archived versions back: {}", id, e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public long reach(CopyId id, long floor) {
    return read(id)
        .filter(it -> it.horizon >= floor)
        .map(it -> Math.min(it.kept, floor))
        .orElse(floor);
  }

  @Override
  public BatchCursor scan(CopyId id, Copy copy, Scan scan) {
    Archived archived =
        read(id).orElseThrow(() -> SqlState.DAMAGED.error("the record of its cold files is gone"));
    return cold.scanWith(archived.ranges, copy, id, scan);
  }

  @Override
  public void forget() {
    disk.list().forEach(disk::delete);
    disk.sync();
  }
}
