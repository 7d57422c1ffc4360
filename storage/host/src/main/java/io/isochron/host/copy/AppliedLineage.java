package io.isochron.host.copy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Lineage} of the deltas that this node's copies and its redo log may hold. It reaches
 * the disk before they do, which costs a sync for each term of the catalog. Thread-safe.
 */
public final class AppliedLineage {
  private static final Logger LOG = LoggerFactory.getLogger(AppliedLineage.class);
  private static final FileKind KIND = new FileKind("LINE");
  private static final FileKind COUNT_KIND = new FileKind("RECO");

  /**
   * What the file holds.
   *
   * @param recoveries all that the node has followed, even those that a later one gave up
   */
  private record Followed(Lineage lineage, Set<Long> recoveries) {}

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final SmallFile<Followed> file;
  private final OptionalLong kept;
  private final ReentrantLock writing = new ReentrantLock();

  private volatile Followed stored;

  /**
   * Compares the disk with the catalog. A recovery ends every run, so once a start is enough.
   *
   * @throws IsochronException if the catalog lacks deltas that no recovery has given up
   */
  public AppliedLineage(Catalog catalog, Scheduler scheduler, Disk disk) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    file = new SmallFile<>(disk, "lineage", KIND, Codec.of(Followed.class));
    Lineage now = ofThisRun();
    stored = read(file).orElseGet(() -> ofFormat1(disk, now));
    boolean recovered = !stored.recoveries.containsAll(now.recoveries());
    Lineage.Stretch lacking = stored.lineage.firstNotIn(now);
    if (lacking != null && !recovered) {
      throw SqlState.BAD_CONFIGURATION.error(
          ("the catalog lacks entries after delta %d that this node has followed, so it has started"
                  + " from old disks; start it from newer ones; or, to give those entries up, stop"
                  + " a majority of its members and run `cluster recover`")
              .formatted(lacking.afterDelta()));
    }
    kept = recovered ? OptionalLong.of(stored.lineage.lastSharedDelta(now)) : OptionalLong.empty();
  }

  /** Format 1 counted the recoveries that a node had followed. */
  private static Followed ofFormat1(Disk disk, Lineage now) {
    int count =
        read(new SmallFile<>(disk, "recoveries", COUNT_KIND, Codec.of(Integer.class))).orElse(0);
    List<Lineage.Stretch> counted =
        now.stretches().stream().takeWhile(it -> it.term() == 0).limit(count).toList();
    if (counted.size() < count) {
      throw SqlState.BAD_CONFIGURATION.error(
          "this node followed a recovery by an earlier release that the catalog does not know, so"
              + " nothing says which of its deltas are the catalog's; recover from a member's folder"
              + " that is newer than that, or empty this node's data folder");
    }
    Lineage lineage = new Lineage(counted);
    return new Followed(lineage, lineage.recoveries());
  }

  private static <T> Optional<T> read(SmallFile<T> from) {
    try {
      return from.read();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("copies will be checked against every recovery: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * After a recovery that is new to this node, the last of its deltas that is the catalog's too.
   */
  public OptionalLong kept() {
    return kept;
  }

  /**
   * Blocks until copies may take the deltas of any state that the node has seen so far. No delta
   * after {@link #kept} may be left on its disk.
   */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  void extend() {
    if (ofThisRun() != stored.lineage) {
      Locks.holding(writing, () -> store(ofThisRun()));
    }
  }

  private void store(Lineage now) {
    Set<Long> recoveries = new TreeSet<>(stored.recoveries);
    recoveries.addAll(now.recoveries());
    Followed next = new Followed(now, recoveries);
    if (!next.equals(stored)) {
      scheduler.run(Scheduler.Pool.SYNC, () -> file.write(next));
    }
    stored = next;
  }

  /** A run may see the recovery that ends it, and must leave that to the next. */
  private Lineage ofThisRun() {
    CatalogState state = catalog.state();
    if (!state.isCurrent(catalog.boot())) {
      throw SqlState.NODE_UNREACHABLE.error("this run of the node has ended");
    }
    return state.lineage();
  }
}
