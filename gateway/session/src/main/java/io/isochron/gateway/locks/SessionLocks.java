package io.isochron.gateway.locks;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Catalog.Scope;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.AdvisoryLock;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.Client;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One session's advisory locks. The catalog knows each once, and this counts how often it was
 * taken. One thread at a time. Taking and releasing block.
 */
public final class SessionLocks {
  private static final Duration LONG_WAIT = Duration.ofHours(1);

  /** A lock in one of its modes. */
  public record Mode(AdvisoryLock.Key key, boolean shared) {}

  private static final class Held {
    private static final long NOT_BY_TRANSACTION = -1;

    final long id;

    /** How many more unlocks it takes. */
    long bySession;

    /** The savepoint under which the transaction took it, or 0 for none. */
    long sinceSavepoint = NOT_BY_TRANSACTION;

    Held(long id) {
      this.id = id;
    }

    boolean isUnused() {
      return bySession == 0 && sinceSavepoint == NOT_BY_TRANSACTION;
    }
  }

  private final SessionState session;
  private final Client client;
  private final Map<Mode, Held> held = new LinkedHashMap<>();

  public SessionLocks(SessionState session, Client client) {
    this.session = session;
    this.client = client;
  }

  /** Returns false if another session holds the lock, and this one is not to wait. */
  public boolean lock(Mode mode, boolean forTransaction, boolean waits) {
    Held lock = held.get(mode);
    if (lock != null) {
      confirm();
    } else {
      OptionalLong id = acquire(mode, waits);
      if (id.isEmpty()) {
        return false;
      }
      lock = new Held(id.getAsLong());
      held.put(mode, lock);
    }
    if (!forTransaction) {
      lock.bySession++;
    } else if (lock.sinceSavepoint == Held.NOT_BY_TRANSACTION) {
      lock.sinceSavepoint = session.latestSavepoint();
    }
    return true;
  }

  private OptionalLong acquire(Mode mode, boolean waits) {
    long id;
    try {
      id =
          gateway()
              .request(
                  new Command.TakeAdvisoryLock(mode.key, mode.shared, client.processId(), waits),
                  session.cluster().deadline(session.settings()),
                  () -> client.terminate(lost()));
    } catch (IsochronException e) {
      if (e.state() == SqlState.TABLE_BUSY) {
        return OptionalLong.empty();
      }
      throw e;
    }
    try {
      session.limits().awaitLock(() -> awaitGrant(id));
      return OptionalLong.of(id);
    } catch (RuntimeException e) {
      gateway().release(List.of(id));
      throw e;
    }
  }

  private void awaitGrant(long id) {
    Catalog catalog = session.cluster().catalog();
    BooleanSupplier settled =
        () -> {
          AdvisoryLock lock = catalog.state().sessions().locks().get(id);
          return lock == null || lock.granted();
        };
    Duration timeout = session.settings().lockTimeout();
    while (!settled.getAsBoolean()) {
      CompletableFuture<Boolean> wait =
          catalog
              .changed()
              .when(
                  settled,
                  session.cluster().scheduler().deadline(timeout.isZero() ? LONG_WAIT : timeout));
      try {
        if (!session.cancellation().await(wait) && !timeout.isZero()) {
          throw SqlState.TABLE_BUSY.error("canceling statement due to lock timeout");
        }
      } finally {
        wait.complete(false);
      }
    }
    if (!catalog.state().sessions().locks().containsKey(id)) {
      throw lost();
    }
  }

  /** Returns false unless the session itself, as against its transaction, had taken the lock. */
  public boolean unlock(Mode mode) {
    Held lock = held.get(mode);
    if (lock == null || lock.bySession == 0) {
      return false;
    }
    confirm();
    lock.bySession--;
    releaseUnused();
    return true;
  }

  /** Leaves only the transaction's locks. */
  public void unlockAll() {
    held.values().forEach(lock -> lock.bySession = 0);
    releaseUnused();
  }

  /** Releases what the transaction has taken since a savepoint, or for 0 since it began. */
  public void releaseSince(long savepoint) {
    if (holdsAny()) {
      held.values().stream()
          .filter(lock -> lock.sinceSavepoint >= savepoint)
          .forEach(lock -> lock.sinceSavepoint = Held.NOT_BY_TRANSACTION);
      releaseUnused();
    }
  }

  private void releaseUnused() {
    List<Long> ids = held.values().stream().filter(Held::isUnused).map(it -> it.id).toList();
    held.values().removeIf(Held::isUnused);
    gateway().release(ids);
  }

  public boolean holdsAny() {
    return !held.isEmpty();
  }

  /** Whether the end of the transaction has any to release. */
  public boolean endWithTransaction() {
    return holdsAny()
        && held.values().stream().anyMatch(it -> it.sinceSavepoint != Held.NOT_BY_TRANSACTION);
  }

  /** Fails unless the cluster still has every lock of this session. It does not block. */
  public CompletableFuture<Done> confirmed() {
    Cluster cluster = session.cluster();
    Settings settings = session.settings();
    // Without a majority a state has all that any gateway knows. A proof for tables can miss a
    // loss.
    CompletableFuture<CatalogState> latest =
        cluster
            .provenForPast(settings)
            .thenCompose(
                found ->
                    found.scope() == Scope.TABLES
                        ? cluster.fresh(settings)
                        : CompletableFuture.completedFuture(found.state()));
    return session
        .cancellation()
        .race(latest)
        .thenApply(
            state -> {
              requireHeld(state);
              return Done.DONE;
            });
  }

  /** For an answer about a lock, which may have been lost since its statement began. */
  private void confirm() {
    Futures.join(confirmed());
  }

  /** Refuses if a state has taken a lock away, so that the client cannot act as if it had it. */
  public void requireHeld(CatalogState state) {
    if (holdsAny()
        && !held.values().stream().allMatch(it -> state.sessions().locks().containsKey(it.id))) {
      throw lost();
    }
  }

  private GatewayLocks gateway() {
    return session.cluster().connections().advisoryLocks();
  }

  private static IsochronException lost() {
    return SqlState.TERMINATED.error(
        "terminating connection because the cluster lost touch with its gateway, and released its advisory locks");
  }
}
