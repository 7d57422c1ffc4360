package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Table;
import io.isochron.core.batch.KeyedRow;
import io.isochron.executor.context.FewRows;
import io.isochron.gateway.session.SessionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;

/** Fetches a few rows on the event loop. It gives no list if they turn out to need a scan. */
final class LightRead extends EarlyRead<Optional<List<KeyedRow>>> {
  private final FewRows wanted;

  private LightRead(SessionState session, Target target, FewRows wanted) {
    super(session, target);
    this.wanted = wanted;
  }

  static CompletableFuture<Optional<Found<List<KeyedRow>>>> run(
      SessionState session, Target target, FewRows wanted) {
    Table known = session.cluster().catalog().state().tables().get(target.planned().id());
    if (known == null || !way(session, known, wanted).isPossible()) {
      return completedFuture(Optional.empty());
    }
    return new LightRead(session, target, wanted)
        .run()
        .thenApply(found -> found.flatMap(it -> it.rows().map(it::with)));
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
  long lastChange(Table table) {
    long last = 0;
    for (int shard : wanted.shards()) {
      last = Math.max(last, table.shards().get(shard).lastChange());
    }
    return last;
  }
}
