package io.isochron.gateway.traffic;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One gateway's counters since it started, and its last few minutes by the second. Thread-safe. */
public final class Traffic {
  private static final int SECONDS_KEPT = 300;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Method<Done, Recent> RECENT =
      Method.of("traffic", Lane.CONTROL, Done.class, Recent.class);

  /** What a gateway did in the second that ended {@code at}. The quantiles are null if no read. */
  public record Second(
      String gateway,
      Instant at,
      long pointReads,
      @Nullable Long p50Micros,
      @Nullable Long p99Micros,
      long rowsReceived) {}

  /** Oldest first. */
  public record Recent(List<Second> seconds) {}

  private final Peers peers;
  private final Network network;
  private final Latencies pointReads = new Latencies();
  private final LongAdder rowsReceived = new LongAdder();
  private final LongAdder runsTogether = new LongAdder();
  private final LongAdder sessions = new LongAdder();
  private final Map<SqlState, LongAdder> errors = new ConcurrentHashMap<>();
  private volatile Recent recent = new Recent(List.of());

  public Traffic(Catalog catalog, Network network, Scheduler scheduler) {
    this.network = network;
    peers = new Peers(catalog, network, scheduler);
  }

  /** Begins to keep the seconds, and to give them to other gateways. */
  public void start() {
    network.serve(RECENT, _ -> CompletableFuture.completedFuture(recent));
    peers.scheduler().start(this::sample);
  }

  /** Reads of one row by its key, each from its start in the gateway to its answer. */
  public Latencies pointReads() {
    return pointReads;
  }

  /** Changed rows taken from clients, whether or not their write commits. */
  public LongAdder rowsReceived() {
    return rowsReceived;
  }

  /** Statements that have run as one change with others. */
  public LongAdder runsTogether() {
    return runsTogether;
  }

  /** The sessions that are open. */
  public LongAdder sessions() {
    return sessions;
  }

  public void countError(SqlState state) {
    errors.computeIfAbsent(state, _ -> new LongAdder()).increment();
  }

  /** How many errors of this kind have gone to clients. */
  public long errors(SqlState state) {
    LongAdder count = errors.get(state);
    return count == null ? 0 : count.sum();
  }

  /** The seconds of every gateway that answers. Blocks. */
  public List<Second> ofAllGateways(CatalogState state) {
    return state.nodes().values().stream()
        .filter(node -> node.role().equals(Node.GATEWAY) && node.up())
        .map(node -> peers.call(node, RECENT, Done.DONE, TIMEOUT))
        .map(reply -> reply.exceptionally(_ -> new Recent(List.of())))
        .toList()
        .stream()
        .flatMap(reply -> Futures.join(reply).seconds().stream())
        .toList();
  }

  private void sample() {
    Scheduler scheduler = peers.scheduler();
    Deque<Second> seconds = new ArrayDeque<>();
    Latencies.Counts readsBefore = pointReads.counts();
    long rowsBefore = 0;
    while (true) {
      // On the clock's own seconds, so that those of several gateways add up.
      Instant now = scheduler.now();
      Instant end = now.plusMillis(1500).truncatedTo(ChronoUnit.SECONDS);
      scheduler.sleep(Duration.between(now, end));
      Latencies.Counts reads = pointReads.counts();
      long rows = rowsReceived.sum();
      seconds.add(second(end, reads.since(readsBefore), rows - rowsBefore));
      if (seconds.size() > SECONDS_KEPT) {
        seconds.remove();
      }
      recent = new Recent(List.copyOf(seconds));
      readsBefore = reads;
      rowsBefore = rows;
    }
  }

  private Second second(Instant end, Latencies.Counts reads, long rows) {
    boolean any = reads.total() > 0;
    return new Second(
        peers.catalog().boot().node(),
        end,
        reads.total(),
        any ? Long.valueOf(reads.nanosAt(0.5) / 1000) : null,
        any ? Long.valueOf(reads.nanosAt(0.99) / 1000) : null,
        rows);
  }
}
