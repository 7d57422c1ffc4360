package io.isochron.coordinator.history;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.protocol.Peers;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a table's horizon. Thread-safe; its calls block.
 *
 * <p>No row passes through it, and it keeps nothing: a move has no effect until its one entry is in
 * the catalog. So it may die at any step, and two may work on one table at once.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(5);

  /** A long move is recorded in steps of about this many changes, so a crash loses only one. */
  private static final long STEP_ROWS = 50_000_000;

  private static final int DELTAS_A_CALL = 4096;

  /**
   * How hard a move may work.
   *
   * @param shardsAtOnce each keeps one thread of one engine node busy
   * @param rests after each shard, wait this many times as long as it took
   * @param maxWait how long to wait for a copy that can serve
   * @param cancelled ends the move with {@code CANCELLED}
   */
  public record Pace(int shardsAtOnce, int rests, Duration maxWait, BooleanSupplier cancelled) {}

  private final Peers peers;
  private final Catalog catalog;

  public Archiver(Catalog catalog, Network network, Scheduler scheduler) {
    this(new Peers(catalog, network, scheduler));
  }

  Archiver(Peers peers) {
    this.peers = peers;
    catalog = peers.catalog();
  }

  /** Returns once the table's oldest hot delta is at least {@code horizon}, which has committed. */
  public void archive(int table, long horizon, Pace pace) {
    for (Table now = table(table); now.history().oldestHot() < horizon; now = table(table)) {
      long after = now.history().oldestHot();
      move(now, after, stepEnd(now, after, horizon), pace);
    }
  }

  /**
   * Exports the versions with {@code after < sys_to <= through}, hot or cold, and records the
   * files. Returns without having done so if another move has ended meanwhile, or the range has
   * been truncated.
   */
  void move(Table table, long after, long through, Pace pace) {
    long epoch = table.history().epoch();
    try {
      List<ColdFile> files = new Move(peers, table, after, through, pace).export();
      submit(new Command.Archive(table.id(), epoch, new ColdRange(after, through, files)));
      LOG.info(
          "the history of table {} from delta {} to {} is in {} cold files",
          table.id(),
          after,
          through,
          files.size());
    } catch (IsochronException e) {
      Futures.join(catalog.fresh(CATALOG_PATIENCE));
      if (table(table.id()).history().epoch() == epoch) {
        submit(new Command.EndEpoch(table.id(), epoch));
        if (table(table.id()).floor() < through) {
          throw e;
        }
      }
      LOG.info("a move of table {} is out of date: {}", table.id(), e.getMessage());
    }
  }

  private long stepEnd(Table table, long after, long horizon) {
    return stepEnd(
        table,
        after,
        horizon,
        from ->
            catalog.deltas(
                from,
                (int) Math.min(DELTAS_A_CALL, horizon - from),
                peers.scheduler().deadline(CATALOG_PATIENCE)));
  }

  /** The first delta by which a step's rows have changed, or else the horizon. */
  static long stepEnd(
      Table table, long after, long horizon, LongFunction<List<DeltaRecord>> someDeltasAfter) {
    long rows = 0;
    for (long seen = Math.max(after, table.createdAt());
        seen < Math.min(horizon, table.lastDelta()); ) {
      for (DeltaRecord delta : someDeltasAfter.apply(seen)) {
        seen = delta.delta();
        rows += delta.tables().contains(table.name()) ? delta.rowCount() : 0;
        if (rows >= STEP_ROWS) {
          return seen;
        }
      }
    }
    return horizon;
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
