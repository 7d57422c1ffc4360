package io.isochron.executor.order;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowHashes;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.Pipeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * About how many rows a plan has, and how many distinct values in some keys. A large table is
 * judged by its first shard. So the figures depend on nothing but the rows, on any engine.
 */
public final class Statistics {
  private static final int SAMPLE_ROWS = 20_000;

  /** The rows, and the distinct values of each key that was asked about. */
  record Estimate(double rows, List<Double> distinct) {}

  private final Function<Plan, RowCursor> reader;

  /** The reader runs a plan as a part of the query. */
  public Statistics(Function<Plan, RowCursor> reader) {
    this.reader = reader;
  }

  /** Going by the first shard alone, which counts as having at least one. */
  public double rows(Pipeline table) {
    return (double) table.shardCount() * Math.max(1, count(table.inShards(0, 1)));
  }

  /** Of some expressions together, over the pipeline's output. */
  public double distinctValues(Pipeline table, List<Expr> key) {
    return of(table, List.of(key)).distinct.getFirst();
  }

  /** Each key is some expressions over the pipeline's output. */
  Estimate of(Pipeline table, List<List<Expr>> keys) {
    List<Expr> values = keys.stream().flatMap(List::stream).toList();
    Pipeline read = table.inShards(0, 1);
    List<Rows> sample = sample(read, values);
    // A table with fewer rows in a shard is about small enough to be the sample itself.
    boolean isOfOneShard = count(sample) >= SAMPLE_ROWS / table.shardCount();
    if (!isOfOneShard) {
      read = table;
      sample = sample(read, values);
    }
    double rows = count(sample) < SAMPLE_ROWS ? count(sample) : count(read);
    List<Double> distinct = new ArrayList<>();
    int from = 0;
    for (List<Expr> key : keys) {
      // Where the key decides the shard, each shard has values of its own.
      boolean isLocal = isOfOneShard && table.sharesShard(key, table, key);
      double among = isOfOneShard && !isLocal ? table.shardCount() * rows : rows;
      distinct.add((isLocal ? table.shardCount() : 1) * distinct(sample, from, key, among));
      from += key.size();
    }
    return new Estimate(isOfOneShard ? table.shardCount() * rows : rows, distinct);
  }

  /** Of the first rows in key order. */
  private List<Rows> sample(Pipeline table, List<Expr> values) {
    Expr most = Expr.Literal.of(DataType.BIGINT, SAMPLE_ROWS);
    List<Rows> batches = new ArrayList<>();
    reader
        .apply(new Plan.Limit(new Plan.Project(table.toPlan(), values), null, most))
        .drain(rows -> batches.add(hashes(rows, values)));
    return batches;
  }

  /** Keeping only a hash of each value bounds the sample's memory. */
  private static Rows hashes(Rows rows, List<Expr> values) {
    Vector[] hashes = new Vector[values.size()];
    for (int i = 0; i < hashes.length; i++) {
      List<DataType> type = List.of(values.get(i).type());
      hashes[i] = new LongVector(RowHashes.of(rows.pick(i), type), rows.count());
    }
    return new Rows(rows.count(), hashes);
  }

  private static long count(List<Rows> sample) {
    return sample.stream().mapToLong(Rows::count).sum();
  }

  private long count(Pipeline table) {
    AggregateCall count = Functions.aggregate("count", List.of(), false, Expr.Literal.TRUE);
    try (RowCursor rows =
        reader.apply(new Plan.Aggregate(table.toPlan(), List.of(), List.of(count)))) {
      return ((LongVector) requireNonNull(rows.next()).column(0)).get(0);
    }
  }

  /** Haas and Stokes's estimate, from how many of the sample's values come only once. */
  private static double distinct(List<Rows> sample, int from, List<Expr> key, double among) {
    KeyTable seen = new KeyTable(Collections.nCopies(key.size(), DataType.BIGINT));
    int[] counts = new int[SAMPLE_ROWS];
    for (Rows rows : sample) {
      for (int number : seen.add(rows.columnRange(from, from + key.size()))) {
        counts[number]++;
      }
    }
    double n = count(sample);
    double once = IntStream.of(counts).filter(count -> count == 1).count();
    return n == 0 ? 1 : n * seen.size() / (n - once + once * n / among);
  }
}
