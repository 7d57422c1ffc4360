package io.isochron.coordinator.history;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.ColdRoom;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.StoredListings;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a table's horizon. Thread-safe; its calls block.
 *
 * <p>No row passes through it, and it keeps nothing: a move has no effect until its last entry is
 * in the catalog. So it may die at any step, and two may work on one table at once.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final Duration GLANCE = Duration.ofMillis(100);
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(5);

  /**
   * A long move is recorded in steps, so that a crash does not lose it all. But each step reads
   * past the versions that it leaves, so steps grow with the cluster, and with what has been moved.
   */
  private static final long LEAST_STEP_ROWS = 50_000_000;

  private static final long STEP_ROWS_A_NODE = LEAST_STEP_ROWS / 8;

  /** The weight of the files that one entry of the catalog lists. */
  private static final long ENTRY_WEIGHT = 1 << 20;

  private static final int DELTAS_A_CALL = 4096;

  private final Peers peers;
  private final StoredListings listings;
  private final Catalog catalog;
  private final SharedMoves shared;

  public Archiver(Catalog catalog, Network network, Scheduler scheduler) {
    this(new Peers(catalog, network, scheduler));
  }

  Archiver(Peers peers) {
    this.peers = peers;
    listings = new StoredListings(peers);
    catalog = peers.catalog();
    shared = new SharedMoves(peers.scheduler());
  }

  /** As {@link #archive}, for a statement, which may be one of several tries. */
  public void archiveOnRequest(int table, long horizon, Pace pace) {
    if (table(table).history().oldestHot() < horizon) {
      shared.run(table, horizon, pace, it -> archive(table, horizon, it));
    }
  }

  /** Returns once the table's oldest hot delta is at least {@code horizon}, which has committed. */
  public void archive(int table, long horizon, Pace pace) {
    long wanted = Math.max(LEAST_STEP_ROWS, STEP_ROWS_A_NODE * Pace.engineNodes(catalog.state()));
    for (Table now = table(table); now.history().oldestHot() < horizon; now = table(table)) {
      awaitRoom(pace);
      ColdRoom.of(catalog.state()).requireSome();
      Step step = nextStep(now, horizon, Math.min(wanted, Step.MOST_ROWS));
      move(now, step, pace);
      wanted += step.rows();
    }
  }

  Program.Size weigh(Table table, Step step, Pace pace) {
    return new Move(peers, table, step, pace).weigh();
  }

  /** Moves can fill the list of cold files faster than its records leave for listings. */
  private void awaitRoom(Pace pace) {
    Deadline deadline = peers.scheduler().deadline(pace.maxWait().plus(CATALOG_PATIENCE));
    while (ColdRoom.isAboutToClear(catalog.state())
        && !deadline.hasPassed()
        && !pace.cancelled().getAsBoolean()) {
      peers.scheduler().sleep(GLANCE);
    }
  }

  /**
   * The files in one of a table's listings, as the scrub has marked them. Empty if the table no
   * longer has it.
   */
  public Optional<List<ColdFile>> filesIn(int table, ColdListing listing, Duration maxWait) {
    try {
      return Optional.of(listing.withMarks(listings.read(listing, _ -> true, maxWait)));
    } catch (IsochronException e) {
      if (e.state() == SqlState.DAMAGED) {
        Table now = Futures.join(catalog.fresh(CATALOG_PATIENCE)).tables().get(table);
        if (now == null
            || now.history().listings().noneMatch(it -> it.name().equals(listing.name()))) {
          return Optional.empty();
        }
      }
      throw e;
    }
  }

  /**
   * Exports a step's versions, hot or cold, and records the files. Returns without having done so
   * if another move has ended meanwhile, or the range has been truncated.
   */
  void move(Table table, Step step, Pace pace) {
    long epoch = step.epochIn(table.history());
    try {
      ColdRange range = new Move(peers, table, step, pace).export();
      if (step.through() > table.horizon()) {
        awaitRoom(pace);
      }
      long move = peers.scheduler().random().nextLong();
      entries(new Command.Archive(table.id(), epoch, range), move).forEach(this::submit);
      LOG.info("{} is in {} cold files", step.describe(table), range.files().size());
    } catch (IsochronException e) {
      LOG.warn("{} has not moved: {}", step.describe(table), e.getMessage());
      Futures.join(catalog.fresh(CATALOG_PATIENCE));
      if (table(table.id()).history().epochLike(epoch) == epoch) {
        submit(new Command.EndEpoch(table.id(), epoch));
        if (!step.isOvertaken(table.history(), table(table.id()).history())) {
          throw e;
        }
      }
    }
  }

  /** A move's record, in as many entries as it needs. One delta may end any number of versions. */
  static List<Command> entries(Command.Archive whole, long move) {
    List<ColdFile> files = whole.range().files();
    long heaviest = files.stream().mapToLong(ColdFile::weight).max().orElse(1);
    int each = (int) (ENTRY_WEIGHT / heaviest);
    if (files.size() <= each) {
      return List.of(whole);
    }
    List<Command> parts = new ArrayList<>();
    for (int from = 0; from < files.size(); from += each) {
      int to = Math.min(files.size(), from + each);
      ColdRange some = whole.range().withFiles(files.subList(from, to));
      Command.Archive part = new Command.Archive(whole.table(), whole.epoch(), some);
      parts.add(new Command.ArchivePart(part, move, from, to == files.size()));
    }
    return parts;
  }

  private Step nextStep(Table table, long horizon, long wantedRows) {
    return step(
        table,
        table.history().keptHot(),
        horizon,
        wantedRows,
        from ->
            catalog.deltas(
                from,
                (int) Math.min(DELTAS_A_CALL, horizon - from),
                peers.scheduler().deadline(CATALOG_PATIENCE)));
  }

  /** Up to the first delta by which so many rows have changed, or else to the horizon. */
  static Step step(
      Table table,
      long after,
      long horizon,
      long wantedRows,
      LongFunction<List<DeltaRecord>> someDeltasAfter) {
    long rows = 0;
    for (long seen = Math.max(after, table.createdAt());
        seen < Math.min(horizon, table.lastDelta()); ) {
      for (DeltaRecord delta : someDeltasAfter.apply(seen)) {
        if (delta.delta() > horizon) {
          return new Step(after, horizon, rows); // Some numbers before it were skipped.
        }
        seen = delta.delta();
        rows += delta.tables().contains(table.name()) ? delta.rowCount() : 0;
        if (rows >= wantedRows) {
          return new Step(after, seen, rows);
        }
      }
    }
    return new Step(after, horizon, rows);
  }

  Table table(int id) {
    Table table = catalog.state().tables().get(id);
    if (table == null) {
      throw SqlState.UNDEFINED_TABLE.error("the table was purged while its history was moving");
    }
    return table;
  }

  void submit(Command command) {
    catalog.submit(command, peers.scheduler().deadline(CATALOG_PATIENCE));
  }
}
