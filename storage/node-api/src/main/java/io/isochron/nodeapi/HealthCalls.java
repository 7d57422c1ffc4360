package io.isochron.nodeapi;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Shard;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Requests about how nodes and copies are doing. Their answers are soft state, kept in no log. */
public final class HealthCalls {
  /** Answered by every node, on the thread that reads the request. */
  public static final Method<Done, Boot> PING =
      Method.of("ping", Lane.CONTROL, Done.class, Boot.class);

  public static final Method<Done, Report> REPORT =
      Method.of("report", Lane.CONTROL, Done.class, Report.class);

  /** A report of what has changed since the one with a number, or 0. From version 5 on. */
  public static final Method<Long, News> NEWS =
      Method.of("news", Lane.CONTROL, Long.class, News.class);

  /** Answered by gateways, from version 5 on. */
  public static final Method<Done, InTheWay> IN_THE_WAY =
      Method.of("in-the-way", Lane.CONTROL, Done.class, InTheWay.class);

  /**
   * A report for people. A busy node lets small changes gather, which is no trouble, so it first
   * takes a moment to apply those up to a delta.
   */
  public static final Method<AwaitApplied, Report> STATUS =
      Method.of("status-report", Lane.CONTROL, AwaitApplied.class, Report.class);

  public static final Method<Done, Sizes> SIZES =
      Method.of("sizes", Lane.CONTROL, Done.class, Sizes.class);

  /** The delta from which a serving copy has every version itself. An empty one refuses. */
  public static final Method<CopyId, Long> HISTORY_FLOOR =
      Method.of("history-floor", Lane.CONTROL, CopyId.class, Long.class);

  /** Answers once each copy on the node has applied a delta, or with UNAVAILABLE after a second. */
  public static final Method<AwaitApplied, Done> AWAIT_APPLIED =
      Method.of("await-applied", Lane.CONTROL, AwaitApplied.class, Done.class);

  /** The same for just some of its copies, from version 5 on. */
  public static final Method<AwaitCopies, Done> AWAIT_COPIES =
      Method.of("await-copies", Lane.CONTROL, AwaitCopies.class, Done.class);

  /** The same, but it answers as soon as any of them has, with all that have. */
  public static final Method<AwaitCopies, Applied> AWAIT_ANY_COPY =
      Method.of("await-any-copy", Lane.CONTROL, AwaitCopies.class, Applied.class);

  /** Whether an engine node's tries at sweeping or scrubbing the cold store are failing. */
  public static final Method<Done, Boolean> FAILS_COLD_STORE =
      Method.of("fails-cold-store", Lane.CONTROL, Done.class, Boolean.class);

  /** Whether an engine node sees a file of this name in the cold store. */
  public static final Method<String, Boolean> SEES_COLD_FILE =
      Method.of("sees-cold-file", Lane.CONTROL, String.class, Boolean.class);

  /** Stops a copy that others contradict from serving until it is rebuilt. Its files are kept. */
  public static final Method<Fence, Done> FENCE =
      Method.of("fence", Lane.CONTROL, Fence.class, Done.class);

  /**
   * What an engine node holds.
   *
   * @param index it had followed the catalog at least this far
   * @param crowded its committed stages have outgrown their budget
   * @param holdUp the error or the cap that keeps its copies from applying faster, if any
   * @param shortage what its engine lacks to serve at its usual speed, if anything
   * @param disk null if its copies are on a server's disk
   * @param refusal why it takes no new stage, if it does not and the cluster's version can say so
   */
  public record Report(
      Boot boot,
      long index,
      boolean crowded,
      Map<CopyId, CopyReport> copies,
      @Nullable String holdUp,
      @Nullable String shortage,
      @Nullable DiskOutlook disk,
      @Since(4) @Nullable String refusal) {
    public Report withCopies(Map<CopyId, CopyReport> others) {
      return new Report(boot, index, crowded, others, holdUp, shortage, disk, refusal);
    }
  }

  /**
   * A numbered report.
   *
   * @param isWhole whether it has every copy, and not just those that have changed
   */
  @Since(5)
  public record News(long number, boolean isWhole, Report report) {}

  /** The open writes that a gateway's sessions have just waited for, or been refused by. */
  @Since(5)
  public record InTheWay(List<Long> writes) {}

  /**
   * How soon an engine node's disk will be too full for a write.
   *
   * @param copyBytes what its copies take
   * @param freeBytes what is left until writes are refused
   * @param watchedSeconds the time over which the rate was taken
   * @param bytesADay how fast the disk fills, whoever writes to it; null if it is too soon to tell
   * @param advice what would help, if it fills
   */
  public record DiskOutlook(
      long copyBytes,
      long freeBytes,
      long watchedSeconds,
      @Nullable Long bytesADay,
      @Nullable String advice) {
    /**
     * Whether it is full, or will be within a week. One load can dominate the first hour of a
     * watch, so until then only two hours count as soon.
     */
    public boolean isAboutToFill() {
      Double days = daysLeft();
      return freeBytes == 0
          || (days != null
              && days < (watchedSeconds >= Duration.ofHours(1).toSeconds() ? 7 : 2.0 / 24));
    }

    /** Null unless the disk fills. */
    public @Nullable Double daysLeft() {
      return bytesADay == null || bytesADay <= 0
          ? null
          : Math.floor(100.0 * freeBytes / bytesADay) / 100;
    }
  }

  /**
   * What a node holds, and its room for more.
   *
   * @param bytes about what each copy takes, but for those that are yet to be built
   * @param freeBytes the disk that more copies could use
   * @param memory null unless its engine keeps rows in memory
   */
  public record Sizes(Map<CopyId, Long> bytes, long freeBytes, Engine.@Nullable Memory memory) {}

  /** How far one copy has got. Both deltas are 0 unless it applies deltas. */
  public record CopyReport(Condition condition, long applied, long durable) {
    /** Whether it serves, and lacks nothing but changes whose stages are still kept. */
    public boolean isWhole(Shard shard) {
      return condition == Condition.SERVING && applied >= shard.released();
    }
  }

  public enum Condition {
    /** Being opened, so what it holds is not known yet. */
    OPENING,
    SERVING,
    /** New, or behind the retained history. */
    REBUILDING,
    /** Damaged, or in disagreement with the other copies. */
    FENCED,
    /**
     * Serves the latest deltas, and has yet to be compared with its kin and to fetch its history.
     */
    @Since(5)
    LATEST_ONLY;

    /** Whether such a copy follows the deltas. */
    public boolean applies() {
      return this == SERVING || this == LATEST_ONLY;
    }
  }

  /** Waits for the copies that the node has as of a catalog index. */
  public record AwaitApplied(long index, long delta) {}

  /**
   * Waits for some copies that the node has as of a catalog index.
   *
   * @param shards for each table, a bit for each shard
   */
  @Since(5)
  public record AwaitCopies(long index, long delta, Map<Integer, byte[]> shards) {
    public static AwaitCopies of(long index, long delta, Map<Integer, BitSet> shards) {
      Map<Integer, byte[]> packed = new TreeMap<>();
      shards.forEach((table, bits) -> packed.put(table, bits.toByteArray()));
      return new AwaitCopies(index, delta, packed);
    }

    public Stream<CopyId> copies() {
      return shards.entrySet().stream()
          .flatMap(
              it ->
                  BitSet.valueOf(it.getValue()).stream()
                      .mapToObj(shard -> new CopyId(it.getKey(), shard)));
    }
  }

  @Since(5)
  public record Applied(List<CopyId> copies) {}

  public record Fence(CopyId copy, String reason) {}

  private HealthCalls() {}

  public static void answerPings(Network network, Catalog catalog) {
    answerPings(network, catalog, Optional::empty);
  }

  /** A node that cannot do its work refuses, and so counts as down everywhere. */
  public static void answerPings(
      Network network, Catalog catalog, Supplier<Optional<String>> unfitness) {
    network.serve(
        PING,
        _ ->
            unfitness
                .get()
                .map(why -> CompletableFuture.<Boot>failedFuture(SqlState.UNAVAILABLE.error(why)))
                .orElseGet(() -> CompletableFuture.completedFuture(catalog.boot())));
  }
}
