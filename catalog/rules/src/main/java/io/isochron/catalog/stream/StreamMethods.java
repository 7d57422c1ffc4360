package io.isochron.catalog.stream;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.core.run.Done;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The requests by which a cluster's stream of deltas is read and applied. All may be repeated. */
public final class StreamMethods {
  /** Any catalog member gives the next batches, with where their rows are. */
  public static final Method<Next, Page> NEXT =
      Method.of("stream.next", Lane.BULK, Next.class, Page.class);

  /** Any engine node works some of a shard's changes out from its versions. */
  public static final Method<Span, SpanRows> ROWS =
      Method.of("stream.rows", Lane.BULK, Span.class, SpanRows.class);

  /** A gateway of a cluster that follows applies some records. */
  public static final Method<Delivery, Done> APPLY =
      Method.of("stream.apply", Lane.BULK, Delivery.class, Done.class);

  /**
   * Asks for what follows a place.
   *
   * @param waits whether to wait a moment if nothing does
   */
  public record Next(StreamPosition from, int mostDeltas, boolean waits) {}

  /**
   * Some batches, in order.
   *
   * @param era that of the nodes which may be asked for their rows
   * @param version the cluster's
   * @param nodes all of them, or only the catalog's members if there is no batch
   */
  public record Page(
      List<Planned> batches,
      StreamRecord.Checkpoint checkpoint,
      long era,
      int version,
      Map<String, Node> nodes) {
    /** For the start of each batch, counters that are past every number in its rows. */
    public Map<StreamPosition, StreamRecord.Checkpoint> checkpointsBeforeBatches() {
      Map<StreamPosition, StreamRecord.Checkpoint> byStart = new HashMap<>();
      StreamRecord.Checkpoint then = checkpoint;
      for (Planned batch : batches.reversed()) {
        for (Commit commit : batch.begin().commits().reversed()) {
          var former = commit.formerCounters();
          then = former.isEmpty() ? then : then.withCounters(former);
        }
        byStart.put(batch.begin().from(), then);
      }
      return byStart;
    }
  }

  public record Planned(StreamRecord.Begin begin, List<ShardSource> shards) {}

  /**
   * Where a batch's changes to one shard are.
   *
   * @param pending all of them; null if some may have been released, and are only in the engines
   */
  public record ShardSource(Span span, List<String> holders, @Nullable List<Change> pending) {}

  /** A shard's changes after one delta and up to another, from a key on. */
  public record Span(int table, int shard, long after, long through, byte[] key) {}

  /**
   * The changes to the first keys of a span.
   *
   * @param rest what to ask for next, if anything
   */
  public record SpanRows(List<StreamRecord.Rows> rows, @Nullable Span rest) {}

  /**
   * Some records of one sender.
   *
   * @param sequence counts its deliveries from 0
   */
  public record Delivery(UUID sender, long sequence, List<StreamRecord> records) {}

  private StreamMethods() {}
}
