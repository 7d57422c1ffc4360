package io.isochron.nodeapi;

import io.isochron.core.batch.KeyedRow;
import io.isochron.core.bytes.Since;
import io.isochron.core.schema.IndexKey;
import io.isochron.engine.Scan;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A read of a few rows from any number of one node's copies, in one message. It is served as a key
 * lookup is: from the moment of a commit, and without a scan's threads or memory.
 */
public final class RangeCalls {
  public static final Method<Lookup, Found> LOOKUP =
      Method.of("range-lookup", Lane.LOOKUP, Lookup.class, Found.class);

  /** How many of a node's serving copies of a table have yet to build one of its indexes. */
  public static final Method<IndexesOf, Integer> UNBUILT =
      Method.of("unbuilt-indexes", Lane.CONTROL, IndexesOf.class, Integer.class);

  /** How long the sender waits, beyond any wait for an apply. */
  public static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** How long a lookup by index waits for a large write to be applied. */
  public static final Duration APPLY_PATIENCE = Duration.ofSeconds(5);

  /** More rows or bytes than these are left to a scan. */
  public static final int MOST_ROWS = 1024;

  public static final int MOST_BYTES = 256 << 10;

  /** The rows to which an index gives a hash, or any of some more. Others may come with them. */
  public record ByIndex(IndexKey key, int hash, @Since(5) int @Nullable [] more) {
    public static ByIndex of(IndexKey key, int[] hashes) {
      return new ByIndex(
          key, hashes[0], hashes.length == 1 ? null : Arrays.copyOfRange(hashes, 1, hashes.length));
    }

    /** Distinct and ascending. */
    public int[] hashes() {
      return more == null
          ? new int[] {hash}
          : IntStream.concat(IntStream.of(hash), IntStream.of(more)).sorted().distinct().toArray();
    }
  }

  /**
   * The scan is of one delta, and ordered.
   *
   * @param needed for each of the shards, the change that its copy must have
   */
  public record Lookup(
      int table, Scan scan, @Nullable ByIndex index, int[] shards, long[] needed) {}

  /** A table's indexes, as of a catalog entry or later. */
  public record IndexesOf(int table, long entry) {}

  /** One shard's rows, in key order. */
  public record ShardRows(int shard, List<KeyedRow> rows) {}

  /**
   * The answer. A shard that is neither refused nor among the rows has none.
   *
   * @param refused the shards for which another copy must be asked
   * @param tooMany if so, the rest means nothing
   */
  public record Found(List<ShardRows> rows, List<Integer> refused, boolean tooMany) {
    public static final Found TOO_MANY = new Found(List.of(), List.of(), true);
  }

  private RangeCalls() {}
}
