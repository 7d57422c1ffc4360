package io.isochron.executor.scan;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.KeyCodec;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.fragment.Layout;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a scan's rows by their keys, where its conditions name every key that they can have. */
final class KeyLookup {
  /** The most keys that lists for several key columns may multiply to; a scan serves more. */
  private static final long MAX_COMBINATIONS = 100_000;

  private static final int KEYS_AT_ONCE = 1024;

  /** The terms of an OR. Each has the values of every key column, in the key's order. */
  private final List<List<Restriction>> alternatives;

  private final KeyCodec keyCodec;
  private final int[] ids;
  private final Function<Batch, Rows> reader;

  private KeyLookup(List<List<Restriction>> alternatives, Layout layout, Sharding sharding) {
    this.alternatives = alternatives;
    keyCodec = layout.keyCodec();
    ids = ColumnIds.union(layout.ids(), ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO);
    reader = layout.reader(sharding);
  }

  static @Nullable KeyLookup of(List<Expr> conditions, Layout layout, Sharding sharding) {
    List<Restriction> common = equalities(conditions, layout);
    List<Restriction> whole = wholeKey(common, layout);
    if (whole != null) {
      return new KeyLookup(List.of(whole), layout, sharding);
    }
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Or(List<Expr> terms)) {
        List<List<Restriction>> alternatives = new ArrayList<>();
        for (Expr term : terms) {
          List<Restriction> all = equalities(Exprs.conjuncts(term), layout);
          all.addAll(common);
          Stream.ofNullable(wholeKey(all, layout)).forEach(alternatives::add);
        }
        if (alternatives.size() == terms.size()) {
          return new KeyLookup(alternatives, layout, sharding);
        }
      }
    }
    return null;
  }

  private static List<Restriction> equalities(List<Expr> conditions, Layout layout) {
    List<Restriction> found = new ArrayList<>();
    for (Expr condition : conditions) {
      Restriction restriction = Restriction.of(condition, layout.columns());
      if (restriction != null && restriction.comparison() == Comparison.EQUAL) {
        found.add(restriction);
      }
    }
    return found;
  }

  private static @Nullable List<Restriction> wholeKey(List<Restriction> equalities, Layout layout) {
    List<Restriction> key =
        layout.keyColumns().stream()
            .flatMap(
                column ->
                    equalities.stream()
                        .filter(it -> it.column().equals(column))
                        .min(Comparator.comparingLong(it -> it.count(MAX_COMBINATIONS)))
                        .stream())
            .toList();
    double combinations =
        key.stream().mapToDouble(it -> it.count(MAX_COMBINATIONS)).reduce(1, (a, b) -> a * b);
    return key.size() == layout.keyColumns().size()
            && (key.size() == 1 || combinations <= MAX_COMBINATIONS)
        ? key
        : null;
  }

  /** The rows of the keys that exist, in key order, as the layout's columns. */
  RowCursor open(OpenTable table, Evaluators evaluators, Memory memory, Runnable check) {
    BytesVector keys = keys(evaluators);
    Memory.Share share = memory.share("the rows of a list of keys");
    return new RowCursor() {
      private int done;
      private int atOnce = KEYS_AT_ONCE;

      @Override
      public @Nullable Rows next() {
        share.set(0);
        while (done < keys.size()) {
          check.run();
          int count = Math.min(atOnce, keys.size() - done);
          BytesVector some = new BytesVector(count);
          some.appendRange(keys, done, done + count);
          Batch batch;
          try {
            batch = fetch(table, some, share);
          } catch (IsochronException e) {
            if (e.state() != SqlState.OUT_OF_MEMORY || count == 1) {
              throw e;
            }
            atOnce = Math.max(1, count / 4); // Rows may be megabytes, which no one knows before.
            continue;
          }
          done += count;
          if (batch.rows() > 0) {
            return reader.apply(batch);
          }
        }
        return null;
      }

      @Override
      public void close() {
        share.close();
      }
    };
  }

  /** Whether its conditions name no list of keys. */
  boolean isOfOneKey() {
    return alternatives.size() == 1
        && alternatives.getFirst().stream().allMatch(it -> it.count(MAX_COMBINATIONS) == 1);
  }

  /** Distinct and ascending. */
  BytesVector keys(Evaluators evaluators) {
    BytesVector keys = combinations(alternatives.getFirst(), evaluators);
    for (List<Restriction> alternative : alternatives.subList(1, alternatives.size())) {
      BytesVector more = combinations(alternative, evaluators);
      keys.appendRange(more, 0, more.size());
    }
    if (keys.size() == 1 && keys.length(0) <= KeyCodec.MAX_KEY_BYTES) {
      return keys;
    }
    int[] order =
        IntStream.of(KeySort.order(keys))
            .filter(row -> keys.length(row) <= KeyCodec.MAX_KEY_BYTES)
            .toArray();
    return (BytesVector) keys.select(order, KeySort.keepLast(keys, order, 0, order.length));
  }

  private BytesVector combinations(List<Restriction> key, Evaluators evaluators) {
    Vector[] columns = new Vector[key.size()];
    int count = 1;
    for (int i = 0; i < columns.length; i++) {
      columns[i] = key.get(i).nearestValues(evaluators);
      count *= columns[i].size();
    }
    for (int i = 0, period = 1; columns.length > 1 && i < columns.length; i++) {
      int size = columns[i].size();
      int[] rows = new int[count];
      for (int row = 0; row < count; row++) {
        rows[row] = row / period % size;
      }
      columns[i] = columns[i].select(rows, count);
      period *= size;
    }
    return keyCodec.encode(columns);
  }

  /** The ids begin with SYS_FROM, KEY and SYS_TO. */
  private Batch fetch(OpenTable table, BytesVector keys, Memory.Share memory) {
    List<StoredRow> found = table.lookup(keys);
    long bytes = (long) Long.BYTES * ids.length * keys.size() + StoredRow.bytesOf(found);
    // The rows are held as they came, and in vectors that double as they grow.
    if (keys.size() == 1) {
      memory.setPastLimit(3 * bytes); // A query may always have one row, as it may in a scan.
    } else {
      memory.set(3 * bytes);
    }
    List<KeyedRow> rows = new ArrayList<>(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      if (found.get(row).exists()) {
        rows.add(new KeyedRow(keys.get(row), found.get(row)));
      }
    }
    return KeyedRow.batch(rows, ids);
  }
}
