package io.isochron.nodeapi;

import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.util.Map;

/**
 * Requests that make whole rows of changes that name only some columns. They change nothing, and
 * may be repeated.
 */
public final class PatchCalls {
  /**
   * Gives some columns of some keys' rows. Only a copy that has applied the change needed answers.
   */
  public static final Method<Fill, Filled> FILL =
      Method.of("fill", Lane.BULK, Fill.class, Filled.class);

  /**
   * Finds the rows of a shard's stage that were filled from the committed table though the same
   * write had changed them before, and gives them as they should be.
   */
  public static final Method<Settle, Settled> SETTLE =
      Method.of("settle", Lane.BULK, Settle.class, Settled.class);

  /** Keys are settled in the order of a hash that lies below this. */
  public static final long HASHES = 1L << 47;

  /** The keys are a {@code PackedBatch}. */
  public record Fill(CopyId copy, long delta, long needed, int[] columns, byte[] keys) {}

  /**
   * A {@code PackedBatch} of the columns and SYS_FROM, which is 0 for an absent row. It may stop
   * short of the last keys.
   */
  public record Filled(byte[] rows) {}

  /**
   * Asks for the keys from a hash on.
   *
   * @param staged sums up the shard's chunks but for those of {@link DerivedStreams}
   * @param patches those of the shard's table, by stream
   * @param defaults a {@code PackedBatch} of one row, with every value column
   * @param required the columns in which a row that was filled with NULL must be reported too
   */
  public record Settle(
      long write,
      CopyId shard,
      Manifest staged,
      Map<Long, Patch> patches,
      Table.Columns columns,
      byte[] defaults,
      int[] required,
      long fromHash) {}

  /** A {@code PackedBatch} of changes, and the hash at which to go on. */
  public record Settled(byte[] rows, long nextHash) {}

  private PatchCalls() {}
}
