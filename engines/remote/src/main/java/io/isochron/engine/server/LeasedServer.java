package io.isochron.engine.server;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A namespace for as long as the node holds its {@link Lease}. Once another has written there, the
 * node leaves all of it alone and goes to a new one, where its copies are found lost and rebuilt.
 *
 * <p>The server may be set back at any moment, and then take the other's rows. So each read gets
 * the token together with its rows, and each apply is followed by a look at it. A write that lands
 * between two looks shows whose it is by its {@link Store#signature}.
 */
final class LeasedServer implements Server {
  private static final long PATIENCE_SECONDS = 60;

  private final Lease lease;
  private final Supplier<Server> elsewhere;
  private final ReentrantLock lock = new ReentrantLock();

  /** The last is in use. The others may still have reads running. */
  private final List<Server> clients = new CopyOnWriteArrayList<>();

  /**
   * Deltas up to here were committed before the lease was last renewed, so any copy of the disk
   * that has the present token has them in its history too.
   */
  private volatile long covered;

  /** The latest delta that any copy has been given. */
  private final AtomicLong toCover = new AtomicLong();

  private final SharedStep looks = new SharedStep();
  private final SharedStep renewals = new SharedStep();

  /** {@code elsewhere} records a new namespace as the node's, and gives a client for it. */
  LeasedServer(Server first, Lease lease, Supplier<Server> elsewhere) {
    clients.add(first);
    this.lease = lease;
    this.elsewhere = elsewhere;
  }

  private Server current() {
    return clients.getLast();
  }

  /**
   * Runs a step of the lease, and moves on if that fails. False if the server is no longer ours.
   */
  private boolean keeps(Server server, BooleanSupplier step) {
    takeLock();
    try {
      if (server.equals(current()) && !step.getAsBoolean()) {
        clients.add(elsewhere.get());
        covered = 0;
      }
      return server.equals(current());
    } finally {
      lock.unlock();
    }
  }

  private void takeLock() {
    try {
      if (!lock.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        throw SqlState.NODE_UNREACHABLE.error(
            "its server does not answer the writes ahead of this");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SqlState.NODE_UNREACHABLE.error("the wait for its server was interrupted", e);
    }
  }

  /** A namespace in which the lease has just been renewed. */
  private Server renewed() {
    while (true) {
      Server server = current();
      if (keeps(server, renewal(server))) {
        return server;
      }
    }
  }

  /** A step that sees the lease renewed after this call, or else answers false. */
  private BooleanSupplier renewal(Server server) {
    return renewals.ask(
        () -> {
          long delta = toCover.get();
          boolean held = lease.renew(server);
          if (held) {
            covered = Math.max(covered, delta);
          }
          return held;
        });
  }

  /** As {@link ServerEngine#disownEarlierStates}. */
  void disownEarlierStates() {
    renewed();
    takeLock(); // A renewal beside it would have its new token forgotten.
    try {
      lease.forgetEarlierRuns();
    } finally {
      lock.unlock();
    }
  }

  /**
   * No copy of the disk that was made before now can take the namespace over, however idle this is.
   */
  void outdateSnapshots() {
    if (lease.wasEverTaken()) {
      renewed();
    }
  }

  @Override
  public void check() {
    current().check();
  }

  @Override
  public Duration gathering() {
    return current().gathering();
  }

  @Override
  public List<Generation> list() {
    return current().list();
  }

  @Override
  public Store create(Generation generation, Schema schema) {
    Server server = renewed();
    return new LeasedStore(server, server.create(generation, schema));
  }

  @Override
  public Store open(Generation generation) {
    Server server = current();
    return new LeasedStore(server, server.open(generation));
  }

  @Override
  public void drop(Generation generation) {
    renewed().drop(generation);
  }

  @Override
  public Optional<String> note() {
    return current().note();
  }

  @Override
  public void setNote(long number) {
    current().setNote(number);
  }

  @Override
  public String nameAsRead(String view) {
    return clients.getLast().nameAsRead(view);
  }

  /** None in a namespace that another has taken. */
  @Override
  public Optional<Views> views() {
    Server server = current();
    return server.views().filter(_ -> lease.isHeldIn(server));
  }

  @Override
  public void close() {
    clients.forEach(Server::close);
  }

  private final class LeasedStore implements Store {
    private final Server server;
    private final Store store;

    /** The floor that the last purge was for. */
    private long purged;

    /** Whether a read has met a token that is not the node's own. */
    private volatile boolean sawAnother;

    LeasedStore(Server server, Store store) {
      this.server = server;
      this.store = store.reportingWriter(this::saw).signingWith(lease::latest);
    }

    private void saw(@Nullable String token) {
      if (!lease.vouchesFor(token)) {
        sawAnother = true;
      }
    }

    private void require(BooleanSupplier step) {
      if (!keeps(server, step)) {
        throw SqlState.DAMAGED.error(
            "another copy of this node's disk may have written in its server");
      }
    }

    /** What was read beside another's token is refused, even if the node's own is back by now. */
    private <T extends @Nullable Object> T checked(T read) {
      if (!server.equals(current()) || sawAnother) {
        require(() -> lease.isHeldIn(server));
        throw Mark.moved();
      }
      return read;
    }

    @Override
    public Mark mark() {
      Mark mark = checked(store.mark());
      if (!store.signature().map(lease::mayHaveSigned).orElse(true)) {
        throw SqlState.DAMAGED.error("its server has a delta that this node has not written there");
      }
      return mark;
    }

    /** Leaves the server with a token that no disk has whose history lacks the delta. */
    private void cover(long delta) {
      toCover.accumulateAndGet(delta, Math::max);
      BooleanSupplier renews = renewal(server);
      BooleanSupplier isLatest =
          looks.ask(() -> server.equals(current()) && lease.isLatestIn(server));
      BooleanSupplier isCovered = () -> delta <= covered && isLatest.getAsBoolean();
      if (!server.equals(current()) || !isCovered.getAsBoolean()) {
        require(() -> isCovered.getAsBoolean() || renews.getAsBoolean());
      }
    }

    private void covering(long delta, Runnable write) {
      cover(delta);
      write.run();
      cover(delta);
    }

    @Override
    public void apply(long previous, long delta, Schema schema, BatchCursor changes) {
      covering(delta, () -> store.apply(previous, delta, schema, changes));
    }

    @Override
    public void applyAll(long previous, Schema schema, List<Copy.Delta> deltas) {
      covering(deltas.getLast().delta(), () -> store.applyAll(previous, schema, deltas));
    }

    @Override
    public @Nullable Layout layout() {
      return store.layout();
    }

    @Override
    public void fill(Snapshot snapshot, BatchCursor versions) {
      store.fill(snapshot, versions);
    }

    @Override
    public List<StoredRow> lookup(Mark needed, long delta, BytesVector keys) {
      return checked(store.lookup(needed, delta, keys));
    }

    @Override
    public BatchCursor scan(Mark needed, Scan scan) {
      BatchCursor versions = store.scan(needed, scan);
      BatchCursor each = () -> checked(versions.next());
      return each.onClose(versions::close);
    }

    @Override
    public Aggregation.@Nullable Totals aggregate(Mark needed, long delta, Aggregation wanted) {
      return checked(store.aggregate(needed, delta, wanted));
    }

    /** Each start purges again up to the old floor, which is no news and so takes no lease. */
    @Override
    public byte @Nullable [] purge(long floor, byte[] from) {
      if (floor > purged && floor > mark().floor()) {
        require(renewal(server));
      }
      purged = floor;
      return store.purge(floor, from);
    }
  }
}
