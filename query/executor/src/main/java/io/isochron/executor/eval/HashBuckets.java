package io.isochron.executor.eval;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.RowHashes;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.List;

/** Evaluates an {@link Expr.InBuckets}. */
final class HashBuckets {
  private static final Sharding AS_KEYS = Sharding.byWholeKey(Expr.InBuckets.COUNT);

  private HashBuckets() {}

  static Evaluator test(Expr.InBuckets in, Evaluator operand) {
    List<DataType> type = List.of(in.operand().type());
    KeyCodec codec = in.asKey() ? new KeyCodec(type) : null;
    return rows -> {
      Vector values = operand.evaluate(rows);
      long[] buckets = codec == null ? byHash(values, type) : asKeys(values, codec);
      for (int row = 0; row < buckets.length; row++) {
        buckets[row] = buckets[row] >= in.from() && buckets[row] < in.to() ? 1 : 0;
      }
      return new LongVector(buckets, buckets.length);
    };
  }

  /** Partitions and hash tables go by the same hash, and need all its bits to vary in a bucket. */
  private static long[] byHash(Vector values, List<DataType> type) {
    long[] hashes = RowHashes.of(new Rows(values.size(), values), type);
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = Math.unsignedMultiplyHigh(RowHashes.again(hashes[row]), Expr.InBuckets.COUNT);
    }
    return hashes;
  }

  private static long[] asKeys(Vector values, KeyCodec codec) {
    Selection present = new Selection(values.size()).keep(row -> !values.isNull(row));
    BytesVector keys = codec.encode(present.of(values));
    long[] buckets = new long[values.size()];
    for (int at = 0; at < present.size(); at++) {
      buckets[present.get(at)] = AS_KEYS.of(keys, at);
    }
    return buckets;
  }
}
