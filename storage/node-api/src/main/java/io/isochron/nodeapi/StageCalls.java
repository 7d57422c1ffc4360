package io.isochron.nodeapi;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.Staged;
import io.isochron.core.batch.KeyRange;
import io.isochron.engine.CopyId;
import io.isochron.rpc.Lane;
import io.isochron.rpc.LendsArrays;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Requests that move a write's rows onto engine nodes' disks. All may be repeated. */
public final class StageCalls {
  /** A fetch takes a round trip, so it asks for more at once than a gateway sends. */
  public static final int FETCH_BYTES = 1 << 20;

  /** A message of chunks ends once it holds this much. */
  public static final int MESSAGE_BYTES = 256 << 10;

  /** Stores chunks, not yet durably. */
  public static final Method<Chunks, Stored> STAGE =
      Method.of("stage", Lane.BULK, Chunks.class, Stored.class);

  /**
   * Makes shards' stages whole, from peers if need be, and durable. Answers within {@link
   * #SEAL_PATIENCE} with those that are, and carries on with the rest.
   */
  public static final Method<Seal, Sealed> SEAL =
      Method.of("seal", Lane.CONTROL, Seal.class, Sealed.class);

  /** Stores the only chunk that a small write has for each of some shards, and seals those. */
  public static final Method<Chunks, Sealed> STAGE_AND_SEAL =
      Method.of("stage-and-seal", Lane.CONTROL, Chunks.class, Sealed.class);

  public static final Duration SEAL_PATIENCE = Duration.ofSeconds(1);

  /** Gives some of a shard's chunks that the caller lacks; none if the node has no more. */
  public static final Method<Fetch, Chunks> FETCH =
      Method.of("fetch", Lane.BULK, Fetch.class, Chunks.class);

  /** Gives the first changes to some keys in each chunk that the node has of an open write. */
  public static final Method<Peek, Findings> PEEK =
      Method.of("peek", Lane.BULK, Peek.class, Findings.class);

  /**
   * Asks for the changes in a range of a shard's keys.
   *
   * @param staged only for the streams that it discards
   * @param before the first stream to leave out
   * @param columns ascending, with KEY
   * @param keys if not null, only these, which ascend
   */
  public record Peek(
      long write,
      CopyId shard,
      Manifest staged,
      long before,
      int[] columns,
      KeyRange range,
      @Nullable List<byte[]> keys) {}

  /** The findings are whole below {@code end}, or to the range's own end if that is null. */
  public record Findings(List<Finding> chunks, byte @Nullable [] end) {}

  /** The changes in one chunk, as a {@code PackedBatch}; no bytes if there are none. */
  public record Finding(StagedChunk.Place place, Manifest manifest, byte[] rows) {}

  public record Chunks(long write, List<StagedChunk> chunks) implements LendsArrays {}

  /** The gateway is to count the chunks as still on their way for a pause, which slows it. */
  public record Stored(int pauseMillis) {}

  /**
   * The shards that a node is to seal.
   *
   * @param silent nodes that have left the gateway's chunks unanswered, and so are not waited for
   */
  public record Seal(long write, List<Staged> shards, Set<String> silent) {}

  public record Sealed(Boot sealer, List<CopyId> shards) {}

  /** Asks for chunks that count towards a manifest. */
  public record Fetch(
      long write, CopyId shard, Manifest wanted, Set<StagedChunk.Place> held, int mostBytes) {
    public Fetch(long write, CopyId shard, Manifest wanted, Set<StagedChunk.Place> held) {
      this(write, shard, wanted, held, FETCH_BYTES);
    }
  }

  private StageCalls() {}
}
