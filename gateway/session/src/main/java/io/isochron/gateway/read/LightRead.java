package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.error.IsochronException;
import io.isochron.executor.LightQuery;
import io.isochron.executor.context.FewRows;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** One run of a {@link LightQuery} on the event loop: its rows are fetched, and then it runs. */
final class LightRead extends EarlyRead<Optional<List<KeyedRow>>> {
  private final FewRows wanted;
  private final boolean showsDelta;

  private LightRead(
      SessionState session, TableName name, LightQuery query, LightQuery.Input input) {
    long[] arguments = input.arguments();
    super(
        session,
        name,
        query.table(),
        arguments.length == 0 ? OptionalLong.empty() : OptionalLong.of(arguments[0]));
    wanted = input.rows();
    showsDelta = query.callsSession();
  }

  /** Answers a plan that may no longer hold, or passes it to {@code general}. */
  static CompletableFuture<Result> run(
      SessionState session,
      CompiledPlan plan,
      Parameters parameters,
      Supplier<CompletableFuture<Result>> general) {
    LightQuery query = plan.light();
    if (query == null) {
      return general.get();
    }
    long began = session.cluster().scheduler().nanoTime();
    LightQuery.Input input;
    try {
      input = query.input(new RowsAtHand(session, parameters, 0, List.of()));
    } catch (IsochronException forTheGeneralPath) {
      input = null;
    }
    Table known = session.cluster().catalog().state().tables().get(query.table().id());
    if (input == null || known == null || !way(session, known, input.rows()).isPossible()) {
      return general.get();
    }
    return new LightRead(session, plan.soleName(), query, input)
        .run()
        .thenCompose(
            found -> {
              Optional<List<KeyedRow>> rows = found.flatMap(Found::rows);
              if (rows.isEmpty()) {
                return general.get();
              }
              long delta = found.get().statementDelta();
              List<RowSource.Block> blocks = new ArrayList<>(1);
              try {
                plan.query()
                    .run(new RowsAtHand(session, parameters, delta, rows.get()))
                    .drain(some -> blocks.add(new RowSource.Block(some.count(), some.columns())));
              } catch (IsochronException forTheGeneralPath) {
                // Only there do the rows before a failing one reach the client.
                return general.get();
              }
              KeyLookup.noteRead(session, delta, began);
              return completedFuture(new Result.Rows(plan.columns(), RowSource.of(blocks)));
            });
  }

  @Override
  CompletableFuture<Optional<List<KeyedRow>>> lookUp(Table table, long delta) {
    return way(session, table, wanted).cachedAt(delta);
  }

  /** On a table that takes small writes, some shard has changed during most reads. */
  @Override
  CompletableFuture<Optional<List<KeyedRow>>> amend(
      CompletableFuture<Optional<List<KeyedRow>>> guess,
      long guessedDelta,
      Table table,
      long delta) {
    IntPredicate hasChanged = shard -> table.shards().get(shard).lastChange() > guessedDelta;
    List<Integer> changed = wanted.shards().stream().filter(hasChanged::test).toList();
    if (2 * changed.size() > wanted.shards().size()) {
      return lookUp(table, delta);
    }
    CompletableFuture<Optional<List<KeyedRow>>> newer =
        way(session, table, wanted.in(changed)).at(delta, _ -> {});
    return guess
        .exceptionally(_ -> Optional.empty())
        .thenCompose(
            older ->
                older.isEmpty()
                    ? lookUp(table, delta)
                    : newer.thenApply(
                        found -> found.map(rows -> replace(older.get(), hasChanged, rows, table))));
  }

  /** Both lists are in order of shard and then key, and so is the result. */
  private static List<KeyedRow> replace(
      List<KeyedRow> older, IntPredicate shards, List<KeyedRow> newer, Table table) {
    ToIntFunction<KeyedRow> shardOf = row -> table.sharding().of(row.key());
    List<KeyedRow> rows = new ArrayList<>(older);
    rows.removeIf(row -> shards.test(shardOf.applyAsInt(row)));
    rows.addAll(newer);
    rows.sort(Comparator.comparingInt(shardOf));
    return rows;
  }

  private static FewRowsRead way(SessionState session, Table table, FewRows wanted) {
    return new FewRowsRead(
        session.cluster().reads(), table, wanted, session.settings().readOptions());
  }

  @Override
  boolean showsDelta() {
    return showsDelta;
  }

  @Override
  long lastChange(Table table) {
    long last = 0;
    for (int shard : wanted.shards()) {
      last = Math.max(last, table.shards().get(shard).lastChange());
    }
    return last;
  }
}
