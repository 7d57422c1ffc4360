package io.isochron.host.follow;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdClaims;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.wire.Followed;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Locks;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on this node's disk how far it has {@link Followed} the catalog. The {@link Lineage} of a
 * delta reaches the disk before the delta does, and so does the index of a deletion. Those two are
 * in two files, since without them a recovered cluster could trust none of the copies. Thread-safe.
 */
public final class FollowedLog {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedLog.class);
  private static final FileKind KIND = new FileKind("LINE");
  private static final FileKind COUNT_KIND = new FileKind("RECO");
  private static final String LATEST = "followed";

  /** The second file, which is not rewritten just for a new delta. */
  private static final String SPARE = "lineage";

  /** What format 2 kept for its recoveries. */
  private static final List<String> OBSOLETE = List.of("swept", "archived");

  private static final Duration BETWEEN_NOTES = Duration.ofMillis(250);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Disk disk;
  private final OptionalLong kept;
  private final AtomicLong deletedBy = new AtomicLong();
  private final ReentrantLock writing = new ReentrantLock();

  private volatile Followed stored;

  /** Guarded by writing. */
  private boolean hasSpare;

  /**
   * Compares the disk with the catalog. A recovery ends every run, so once a start is enough.
   *
   * @throws IsochronException if the catalog lacks entries that no recovery has given up
   */
  public FollowedLog(Catalog catalog, Scheduler scheduler, Disk disk) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.disk = disk;
    CatalogState now = ofThisRun();
    stored = read(disk).orElseGet(() -> ofFormat1(disk, now.lineage()));
    if (stored.isTooFarFrom(now.lineage())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the catalog goes on from a log that is thousands of elections older than the one that this"
              + " node followed, so nothing says which of its deltas are the catalog's; recover from a"
              + " newer folder, or empty this node's data folder");
    }
    boolean recovered = !stored.knowsRecoveriesOf(now);
    long shared = stored.lastDeltaSharedWith(now);
    if (!recovered
        && (stored.lineage().firstNotIn(now.lineage()) != null
            || shared < stored.lastDelta()
            || stored.hasDeletedBeyond(now))) {
      throw SqlState.BAD_CONFIGURATION.error(
          ("the catalog lacks entries after delta %d that this node has followed, so it has started"
                  + " from old disks; start it from newer ones; or, to give those entries up, stop"
                  + " a majority of its members and run `cluster recover`")
              .formatted(shared));
    }
    kept =
        recovered
            ? OptionalLong.of(stored.lineage().lastSharedDelta(now.lineage()))
            : OptionalLong.empty();
    OBSOLETE.forEach(disk::delete);
  }

  /** What a host's folder says, if anything. Blocks, and needs no catalog. */
  public static Optional<Followed> read(Disk disk) {
    return ifIntact(file(disk, LATEST)).or(() -> ifIntact(file(disk, SPARE)));
  }

  private static SmallFile<Followed> file(Disk disk, String name) {
    return new SmallFile<>(disk, name, KIND, Codec.of(Followed.class));
  }

  /** Format 1 counted the recoveries that a node had followed. */
  private static Followed ofFormat1(Disk disk, Lineage now) {
    int count =
        ifIntact(new SmallFile<>(disk, "recoveries", COUNT_KIND, Codec.of(Integer.class)))
            .orElse(0);
    List<Lineage.Stretch> counted =
        now.stretches().stream().takeWhile(it -> it.term() == 0).limit(count).toList();
    if (counted.size() < count) {
      throw SqlState.BAD_CONFIGURATION.error(
          "this node followed a recovery by an earlier release that the catalog does not know, so"
              + " nothing says which of its deltas are the catalog's; recover from a member's folder"
              + " that is newer than that, or empty this node's data folder");
    }
    return Followed.of(new Lineage(counted));
  }

  private static <T> Optional<T> ifIntact(SmallFile<T> file) {
    try {
      return file.read();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("a damaged file will be written again: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * After a recovery that is new to this node, the last of its deltas that is the catalog's too.
   */
  public OptionalLong kept() {
    return kept;
  }

  /** From now on the disk keeps up by itself. No delta after {@link #kept} may be left on it. */
  public void start() {
    RetryingTask.repeat(scheduler, "noting how far the log is followed", BETWEEN_NOTES, this::note);
  }

  /**
   * Blocks until copies may take the deltas of any state that the node has seen so far. No delta
   * after {@link #kept} may be left on its disk.
   */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  public void extend() {
    if (ofThisRun().lineage() != stored.lineage()) {
      note();
    }
  }

  /** Blocks until the disk shows that a delta has committed, unless it is full. */
  public void confirm(long delta) {
    if (stored.lastDelta() < delta) {
      noteUnlessFull();
    }
  }

  /** The cluster's claims on the cold store, even those whose entries are lost. */
  public ColdClaims coldClaims() {
    return stored.coldClaims();
  }

  /**
   * Blocks until the disk has the lineage, and shows that data is deleted by the state of an index.
   * A full disk has to be given room first, and shows it a moment later.
   */
  void noteDeletion(long index) {
    deletedBy.accumulateAndGet(index, Math::max);
    if (stored.deletedBy() < index || !stored.lineage().equals(ofThisRun().lineage())) {
      noteUnlessFull();
    }
  }

  /** Blocks until the disk has all that the node has heard of, unless it is full. */
  public void noteUnlessFull() {
    try {
      note();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DISK_FULL) {
        throw e;
      }
      LOG.debug("how far the log is followed will be noted later: {}", e.getMessage());
    }
  }

  private void note() {
    Locks.holding(
        writing,
        () -> {
          Followed next = stored.upTo(ofThisRun()).havingDeletedBy(deletedBy.get());
          boolean both =
              !hasSpare
                  || next.deletedBy() != stored.deletedBy()
                  || !next.lineage().equals(stored.lineage());
          if (both || !next.equals(stored)) {
            scheduler.run(Scheduler.Pool.SYNC, () -> write(next, both));
          }
          hasSpare = true;
          stored = next;
        });
  }

  private void write(Followed next, boolean both) {
    file(disk, LATEST).write(next);
    if (both) {
      file(disk, SPARE).write(next);
    }
  }

  /** A run may see the recovery that ends it, and must leave that to the next. */
  private CatalogState ofThisRun() {
    CatalogState state = catalog.state();
    if (!state.isCurrent(catalog.boot())) {
      throw SqlState.NODE_UNREACHABLE.error("this run of the node has ended");
    }
    return state;
  }
}
