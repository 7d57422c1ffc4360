package io.isochron.coordinator.write;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.core.batch.Batch;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.protocol.HealthCalls;
import io.isochron.protocol.Peers;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's writes. Thread-safe; its calls block.
 *
 * <p>Only a commit, a command given to {@link #run} and the end of a joined stream can fail with
 * {@code OUTCOME_UNKNOWN}. After any other error, nothing was saved.
 */
public final class Writes {
  private final Peers peers;
  private final Couriers couriers;
  private final Leases leases;

  /**
   * Starts coordinating, and answering the pings by which the cluster knows this gateway is alive.
   *
   * @param bufferBytes the memory that all streams together may use for rows on their way out
   */
  public Writes(Catalog catalog, Network network, Scheduler scheduler, long bufferBytes) {
    peers = new Peers(catalog, network, scheduler);
    couriers = new Couriers(peers, bufferBytes);
    leases = new Leases(catalog, scheduler);
    HealthCalls.answerPings(network, catalog);
  }

  /** Opens a write. On return, the catalog's state shows the schemas of the claimed tables. */
  public Write open(String user, Command.Claim claim, Duration maxWait) {
    long id = leases.take(new Command.Open(user, claim), maxWait);
    return new Write(this, id, user, claim, maxWait);
  }

  Write open(Command.OpenLate late, Duration maxWait) {
    return new Write(
        this, leases.take(late, maxWait), late.open().user(), late.open().claim(), maxWait);
  }

  /** Begins one statement's write to a table as it is at a delta, and tells nobody yet. */
  public BriefWrite brief(
      String user, int table, long since, @Nullable String label, Duration maxWait) {
    return new BriefWrite(this, user, table, since, label, maxWait);
  }

  /** Opens one statement's stream into a shared write, which any gateway may be coordinating. */
  public ChangeStream join(
      long write, String user, int table, @Nullable Long readDelta, Duration maxWait) {
    return openStream(write, user, table, readDelta, maxWait);
  }

  JoinedStream openStream(
      long write, String user, int table, @Nullable Long readDelta, Duration maxWait) {
    return new JoinedStream(
        this,
        write,
        leases.take(new Command.OpenStream(write, user, List.of(table), readDelta), maxWait),
        maxWait);
  }

  /** Readies changes for a stream, on the thread that made them. The caller may reuse its batch. */
  public ShardedBatch shard(Batch changes) {
    return ShardedBatch.of(changes, couriers.batches);
  }

  /** Rolls back any gateway's write. Returns false if it was not open. */
  public boolean cancel(long write, Duration maxWait) {
    try {
      run(new Command.Abort(write), maxWait);
      return true;
    } catch (IsochronException e) {
      if (e.state() == SqlState.ROLLED_BACK) {
        return false;
      }
      throw e;
    }
  }

  /** Runs a command that is a whole write by itself, such as CREATE TABLE. */
  public Accepted run(Command command, Duration maxWait) {
    return leases.submit(command, maxWait);
  }

  Peers peers() {
    return peers;
  }

  Couriers couriers() {
    return couriers;
  }

  Leases leases() {
    return leases;
  }
}
