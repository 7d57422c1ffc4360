package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.Catalog.Latest;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.executor.plan.TableRef;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.ReadFloor;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Settings;
import io.isochron.nodeapi.Peers;
import io.isochron.sql.statement.TableName;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read of one table that never blocks, and so can stay on the event loop.
 *
 * <p>Unless the latest delta is proven at once, or need not be, it reads at the delta that the
 * gateway already knows while it asks the catalog for the latest, so that the two round trips
 * overlap. It reads again only if its shards turn out to have changed. Whatever is out of the
 * ordinary, errors too, is left to the general path.
 */
abstract class EarlyRead<T> {
  /** What was read, and the statement's delta. */
  record Found<T>(long statementDelta, T rows) {
    <R> Found<R> with(R others) {
      return new Found<>(statementDelta, others);
    }
  }

  /**
   * The table of a query.
   *
   * @param showsDelta whether it calls {@code read_delta()}, which a lease on one table does not
   *     keep the latest
   */
  record Target(TableName written, TableRef planned, OptionalLong namedDelta, boolean showsDelta) {}

  final SessionState session;
  private final TableName written;
  private final TableRef planned;
  private final @Nullable Long fixedDelta;
  private final OptionalLong namedDelta;
  private final boolean showsDelta;

  EarlyRead(SessionState session, Target target) {
    this.session = session;
    written = target.written;
    planned = target.planned;
    namedDelta = target.namedDelta;
    showsDelta = target.showsDelta;
    fixedDelta = session.fixedDelta();
  }

  abstract CompletableFuture<T> lookUp(Table table, long delta);

  /** The same, given the answer at an earlier delta, which still holds for the unchanged shards. */
  CompletableFuture<T> amend(
      CompletableFuture<T> guess, long guessedDelta, Table table, long delta) {
    return lookUp(table, delta);
  }

  /** The last change to any shard that it reads. */
  abstract long lastChange(Table table);

  /** Nothing, if the general path must answer. */
  final CompletableFuture<Optional<Found<T>>> run() {
    if (session.advisoryLocks().holdsAny()) {
      return completedFuture(Optional.empty()); // No proof here shows that it still has them.
    }
    Settings settings = session.settings();
    if (!session.readFloor().hasMinDelta(settings)
        || (fixedDelta != null && ReadFloor.isBelowMinDelta(settings, fixedDelta))) {
      return completedFuture(Optional.empty());
    }
    CatalogState atHand = namedDelta.isEmpty() ? session.readFloor().unproven(settings) : null;
    if (atHand == null && !hasOpenWrite()) {
      atHand = session.cluster().catalog().freshNow();
    }
    if (atHand == null && namedDelta.isEmpty() && !showsDelta) {
      CatalogState leased = session.readFloor().leased(planned.id(), settings);
      atHand = leased != null && session.syncsNext() ? leased : null;
    }
    CompletableFuture<Optional<Found<T>>> found = atHand == null ? guessAndProve() : at(atHand);
    return found.isDone() ? found : session.cancellation().race(found);
  }

  private CompletableFuture<Optional<Found<T>>> at(CatalogState state) {
    Table table = tableIn(state);
    return table == null
        ? completedFuture(Optional.empty())
        : found(Latest.of(state), lookUp(table, tableDelta(state)));
  }

  private boolean hasOpenWrite() {
    return session.settings().write() != null || session.transaction().holdsWrite();
  }

  private CompletableFuture<Optional<Found<T>>> guessAndProve() {
    CatalogState known = session.cluster().catalog().state();
    Table guessed = tableIn(known);
    if (guessed == null) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Latest>> fresh = fresh();
    long guessedDelta = tableDelta(known);
    CompletableFuture<T> guess = lookUp(guessed, guessedDelta);
    return fresh.thenCompose(
        proven -> {
          Latest latest = proven.orElse(null);
          Table table = latest == null ? null : tableIn(latest.state());
          if (latest == null || table == null) {
            return completedFuture(Optional.empty());
          }

          long delta = tableDelta(latest.state());
          if (guessedDelta < table.floor() || !table.copies().equals(guessed.copies())) {
            return found(latest, lookUp(table, delta));
          }
          if (delta != guessedDelta && lastChange(table) > guessedDelta) {
            return found(latest, amend(guess, guessedDelta, table, delta));
          }
          // An older guess can be refused where the delta is not, as when a truncation overtakes
          // it.
          return found(
              latest,
              delta == guessedDelta
                  ? guess
                  : guess.exceptionallyCompose(
                      failure ->
                          Futures.unwrap(failure) instanceof IsochronException error
                                  && error.state() == SqlState.HISTORY_GONE
                              ? lookUp(table, delta)
                              : guess));
        });
  }

  /** The general path can read a delta that is named without a majority of the catalog. */
  private CompletableFuture<Optional<Latest>> fresh() {
    Cluster cluster = session.cluster();
    Settings settings = session.settings();
    if (hasOpenWrite()) {
      return cluster.fresh(settings).thenApply(state -> Optional.of(Latest.of(state)));
    } else if (namedDelta.isPresent() || fixedDelta != null) {
      return cluster.freshIfQuick(settings).thenApply(state -> state.map(Latest::of));
    } else if (session.transaction().isExplicit()) {
      return cluster.freshForReads(settings).thenApply(state -> Optional.of(Latest.of(state)));
    }
    return cluster.freshForTable(planned.id(), settings).thenApply(Optional::of);
  }

  private CompletableFuture<Optional<Found<T>>> found(Latest latest, CompletableFuture<T> rows) {
    long delta = fixedDelta == null ? latest.delta() : fixedDelta;
    CompletableFuture<Optional<Found<T>>> found =
        rows.thenApply(stored -> Optional.of(new Found<>(delta, stored)));
    // Ahead of the feed it reads at an older delta than its own, which a truncation can overtake.
    return latest.delta() == latest.state().lastDelta()
        ? found
        : found.exceptionallyCompose(
            failure ->
                Peers.is(SqlState.HISTORY_GONE, failure)
                    ? completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private long statementDelta(CatalogState state) {
    return fixedDelta == null ? state.lastDelta() : fixedDelta;
  }

  private long tableDelta(CatalogState state) {
    return namedDelta.orElse(statementDelta(state));
  }

  /** The table that was planned for, if the user can read it with the same name and columns. */
  private @Nullable Table tableIn(CatalogState state) {
    Table table = state.tables().get(planned.id());
    long delta = tableDelta(state);
    return table != null
            && !session.definitions().mayBePending()
            && !session.transaction().mustTellOfRead()
            && session.identity().mayRead(state, table.id())
            && !session.transaction().hasChanged(table.id(), session.settings(), state)
            && Math.max(delta, statementDelta(state)) <= state.lastDelta()
            && state.gaps().hiding(delta).isEmpty()
            && state.gaps().hiding(statementDelta(state)).isEmpty()
            && delta >= table.floor()
            && table.existsAt(delta)
            && table.nameAt(delta).equals(planned.name())
            && session.searchPath().stillMeans(state, written, planned.name(), delta)
            && table.schemaAt(delta).equals(planned.schema())
        ? table
        : null;
  }
}
