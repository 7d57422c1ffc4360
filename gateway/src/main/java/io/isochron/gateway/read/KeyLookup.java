package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.executor.plan.TableRef;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.PointRead;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One read of one row by its key, which never blocks and so can stay on the event loop.
 *
 * <p>It looks the key up at the delta that the gateway already knows while it asks the catalog for
 * the latest, so that the two round trips overlap. It looks again only if the key's shard turns out
 * to have changed. Whatever is out of the ordinary, errors too, is left to the general path.
 */
public final class KeyLookup {
  /** The row as it stood at the statement's delta. */
  private record Found(long statementDelta, StoredRow row) {}

  private static final CompletableFuture<Optional<Found>> DECLINED =
      completedFuture(Optional.empty());

  private final SessionState session;
  private final PointRead read;
  private final Vector[] keyParts;
  private final byte[] key;
  private final ReadOptions options;
  private final @Nullable Long fixedDelta;
  private final OptionalLong namedDelta;
  private final long began;

  private KeyLookup(
      SessionState session, PointRead read, Parameters parameters, Vector[] keyParts) {
    this.session = session;
    this.read = read;
    this.keyParts = keyParts;
    key = read.encode(keyParts);
    options = session.settings().readOptions();
    fixedDelta = session.fixedDelta();
    namedDelta = read.delta(parameters::get);
    began = session.cluster().scheduler().nanoTime();
  }

  /** Answers a plan that may no longer hold, or passes it to {@code general}. */
  public static CompletableFuture<Result> run(
      SessionState session,
      CompiledPlan plan,
      Parameters parameters,
      Supplier<CompletableFuture<Result>> general) {
    PointRead read = plan.pointRead();
    Vector[] keyParts = read == null ? null : read.keyParts(parameters::get);
    if (read == null || keyParts == null) {
      return general.get();
    }
    KeyLookup lookup = new KeyLookup(session, read, parameters, keyParts);
    return session
        .cancellation()
        .race(lookup.find())
        .thenCompose(
            found ->
                found.isEmpty()
                    ? general.get()
                    : completedFuture(new Result.Rows(plan.columns(), lookup.answer(found.get()))));
  }

  private CompletableFuture<Optional<Found>> find() {
    CatalogState known = session.cluster().catalog().state();
    Table guessed = tableIn(known);
    if (guessed == null) {
      return DECLINED;
    }
    CompletableFuture<CatalogState> fresh = session.cluster().fresh(session.settings());
    long guessedDelta = tableDelta(known);
    CompletableFuture<StoredRow> guess = lookUp(guessed, guessedDelta);
    return fresh.thenCompose(
        state -> {
          Table table = tableIn(state);
          if (table == null) {
            return DECLINED;
          }
          long delta = tableDelta(state);
          boolean stands =
              delta == guessedDelta
                  || table.shards().get(Shards.of(key)).lastChange() <= guessedDelta;
          if (!stands || guessedDelta < table.floor() || !table.copies().equals(guessed.copies())) {
            return found(state, lookUp(table, delta));
          }
          // An older guess can be refused where the delta is not, as when a truncation overtakes
          // it.
          return found(
              state,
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

  private CompletableFuture<StoredRow> lookUp(Table table, long delta) {
    return session.cluster().reads().lookup(table, delta, key, options);
  }

  private CompletableFuture<Optional<Found>> found(
      CatalogState state, CompletableFuture<StoredRow> row) {
    return row.thenApply(stored -> Optional.of(new Found(statementDelta(state), stored)));
  }

  private long statementDelta(CatalogState state) {
    return fixedDelta == null ? state.lastDelta() : fixedDelta;
  }

  private long tableDelta(CatalogState state) {
    return namedDelta.orElse(statementDelta(state));
  }

  /** The table that was planned for, if the user can read it with the same name and columns. */
  private @Nullable Table tableIn(CatalogState state) {
    TableRef planned = read.table();
    Table table = state.tables().get(planned.id());
    long delta = tableDelta(state);
    return table != null
            && session.identity().mayRead(state, table.id())
            && Math.max(delta, statementDelta(state)) <= state.lastDelta()
            && delta >= table.floor()
            && table.existsAt(delta)
            && table.name().equals(planned.name())
            && table.schemaAt(delta).equals(planned.schema())
        ? table
        : null;
  }

  private RowSource answer(Found found) {
    session.noteRead(found.statementDelta);
    session.cluster().traffic().pointReads().add(session.cluster().scheduler().nanoTime() - began);
    if (!found.row.exists()) {
      return RowSource.of(0);
    }
    List<PointRead.Output> outputs = read.outputs();
    int[] ids = read.valueIds();
    Vector[] values = Batch.newVectors(ids, 1);
    RowCodec.decode(new ByteSource(found.row.values()), ids, values);
    Vector[] columns = new Vector[outputs.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] =
          switch (outputs.get(i)) {
            case PointRead.Value value -> values[Arrays.binarySearch(ids, value.id())];
            case PointRead.KeyPart part -> keyParts[part.position()];
            case PointRead.Delta.READ_DELTA -> LongVector.filled(found.statementDelta, 1);
            case PointRead.Delta.SYS_FROM -> LongVector.filled(found.row.sysFrom(), 1);
          };
    }
    return RowSource.of(1, columns);
  }
}
