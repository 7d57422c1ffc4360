package io.isochron.executor.slice;

import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * One way to cut a plan into slices, which between them give each of its rows once.
 *
 * @param byShards the rows of the tables of which each slice scans shards of its own
 * @param byHash those of the tables that each slice scans whole, to pick its own rows
 * @param whole those of the tables of which each slice needs every row
 */
public record Cut(Function<Buckets, Plan> plan, double byShards, double byHash, double whole) {
  /** About how much of the work for a row is its scan, which the engine nodes share anyway. */
  private static final double SCAN_SHARE = 0.25;

  /** More slices must be expected to leave at most this much of the time. */
  private static final double WORTHWHILE = 0.85;

  /** A slice's range of the {@link Expr.InBuckets#COUNT} buckets. */
  public record Buckets(int from, int to) {}

  public Plan slice(int index, int count) {
    int all = Expr.InBuckets.COUNT;
    return plan.apply(new Buckets(all * index / count, all * (index + 1) / count));
  }

  public double rows() {
    return byShards + byHash + whole;
  }

  /** How many of so many gateways are worth using. */
  public int slicesFor(int gateways) {
    int count = Math.min(gateways, Expr.InBuckets.COUNT);
    while (count > 1 && time(count) > WORTHWHILE * time(count / 2)) {
      count = Math.ceilDiv(count, 2);
    }
    return count;
  }

  /** In the time for one row, with a machine for each slice. */
  double time(int slices) {
    double scans = byShards / slices + byHash + whole;
    double rest = (byShards + byHash) / slices + whole;
    return SCAN_SHARE * scans + (1 - SCAN_SHARE) * rest;
  }

  Cut under(UnaryOperator<Plan> parent) {
    return new Cut(plan.andThen(parent), byShards, byHash, whole);
  }

  Cut beside(Cut right, BinaryOperator<Plan> parent) {
    return new Cut(
        buckets -> parent.apply(plan.apply(buckets), right.plan.apply(buckets)),
        byShards + right.byShards,
        byHash + right.byHash,
        whole + right.whole);
  }
}
