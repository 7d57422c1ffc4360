package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NotedHistory;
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
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's own record of each table's cold ranges. A recovery may lose the entries that listed
 * them, and then nothing else says which files have the versions that the copies dropped, or have
 * taken the place of those that the kept state lists.
 */
public final class ArchivedRanges implements DroppedHistory {
  private static final Logger LOG = LoggerFactory.getLogger(ArchivedRanges.class);
  private static final String FOLDER = "archived";
  private static final FileKind KIND = new FileKind("ARCH");
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Disk disk;
  private final ColdHistory cold;

  /** By file, what this run has written. */
  private final Map<String, NotedHistory> written = new HashMap<>();

  private boolean isTidy;

  /** Takes the host's folder. */
  public ArchivedRanges(Catalog catalog, Scheduler scheduler, Disk host, ColdHistory cold) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    disk = host.folder(FOLDER);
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
    Map<String, NotedHistory> now = new TreeMap<>();
    state.tables().values().stream()
        .filter(table -> table.horizon() > 0 || table.history().epoch() > 0)
        .forEach(table -> now.put(Integer.toString(table.id()), NotedHistory.of(state, table)));
    if (!isTidy || !now.keySet().containsAll(written.keySet())) {
      scheduler.run(
          Scheduler.Pool.SYNC,
          () -> disk.list().stream().filter(it -> !now.containsKey(it)).forEach(disk::delete));
      written.keySet().retainAll(now.keySet());
      isTidy = true;
    }
    now.forEach(
        (name, archived) -> {
          NotedHistory earlier = written.get(name);
          if (earlier == null || !areMuchAlike(earlier, archived)) {
            isTidy = false; // A write that fails leaves a file of another name.
            scheduler.run(Scheduler.Pool.SYNC, () -> file(disk, name).write(archived));
            written.put(name, archived);
          }
        });
  }

  /** A floor may rise every two seconds, and what lies below it is never asked for. */
  private static boolean areMuchAlike(NotedHistory one, NotedHistory other) {
    return one.epoch() == other.epoch() && one.ranges().equals(other.ranges());
  }

  private static SmallFile<NotedHistory> file(Disk folder, String name) {
    return new SmallFile<>(folder, name, KIND, Codec.of(NotedHistory.class));
  }

  /** The notes in a host's folder. Blocks, and needs no catalog. */
  public static NotedHistory.All readAll(Disk host) {
    Disk folder = host.folder(FOLDER);
    Map<Integer, NotedHistory> tables = new TreeMap<>();
    folder.list().stream()
        .filter(name -> name.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .forEach(table -> read(folder, table).ifPresent(note -> tables.put(table, note)));
    return new NotedHistory.All(tables);
  }

  private static Optional<NotedHistory> read(Disk folder, int table) {
    try {
      return file(folder, Integer.toString(table)).read();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("the note of the cold files of table {} is of no use: {}", table, e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public long reach(CopyId id, long floor) {
    return read(disk, id.table())
        .filter(it -> it.horizon() >= floor)
        .map(it -> Math.min(it.kept(), floor))
        .orElse(floor);
  }

  @Override
  public BatchCursor scan(CopyId id, Copy copy, Scan scan) {
    NotedHistory archived =
        read(disk, id.table())
            .orElseThrow(() -> SqlState.DAMAGED.error("the record of its cold files is gone"));
    return cold.scanWith(archived.ranges(), copy, id, scan);
  }

  @Override
  public void forget() {
    disk.list().forEach(disk::delete);
    disk.sync();
  }
}
