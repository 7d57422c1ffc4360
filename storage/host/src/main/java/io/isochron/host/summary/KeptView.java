package io.isochron.host.summary;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.engine.fragment.Summarizer;
import io.isochron.host.copy.CopyHandle;
import io.isochron.nodeapi.Refusals;
import io.isochron.nodeapi.SummaryCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One definition of a materialized view, over this node's copies of its table. Thread-safe. */
final class KeptView {
  private static final Logger LOG = LoggerFactory.getLogger(KeptView.class);

  /** How long a view that had too many groups is left to scans before it is tried again. */
  private static final Duration REST = Duration.ofMinutes(1);

  /** A copy that lacks only small changes has applied them well within this. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(100);

  private static final Duration WAIT_WHILE_LAGGING = Duration.ofMillis(5);

  /** Roughly what a scan takes, on one core. */
  private static final long NANOS_A_VERSION = 40;

  /** Copies that are asked together apply their small changes together. */
  private static final int SHARDS_AT_ONCE = 64;

  /** With no reader waiting, summaries are made on one in this many of the query threads. */
  private static final int FOLLOWING_SHARE = 4;

  /** What a copy has for a read. */
  private sealed interface Outcome {}

  private record Kept(Summary summary) implements Outcome {}

  private enum Missing implements Outcome {
    REFUSED,
    UNKEPT
  }

  private final SummaryServices services;
  private final int table;
  private final SummaryCalls.Definition definition;
  private final Summarizer summarizer;

  /** The shards that had a failing row, which only a read tries again. */
  private final Set<Integer> failed = ConcurrentHashMap.newKeySet();

  /** For each shard, the versions in its last summary. */
  private final Map<Integer, Long> sizes = new ConcurrentHashMap<>();

  private final Map<Integer, ShardSummaries> byShard = new ConcurrentSkipListMap<>();
  private volatile NodeTotal total;
  private volatile Deadline rest;
  private boolean closed;

  /** Whether the last read found a copy behind, so that another engine has summaries by now. */
  private volatile boolean lags;

  KeptView(
      SummaryServices services,
      int table,
      SummaryCalls.Definition definition,
      Summarizer summarizer) {
    this.services = services;
    this.table = table;
    this.definition = definition;
    this.summarizer = summarizer;
    total = new NodeTotal(services, summarizer);
    rest = services.scheduler().deadline(Duration.ZERO);
  }

  /** {@code check} throws once the answer is no longer wanted. */
  SummaryCalls.Found read(SummaryCalls.Read request, Runnable check) {
    SummaryCalls.Target target = request.target();
    int[] shards = target.shards();
    Outcome[] outcomes = new Outcome[shards.length];
    List<Integer> lacking = new ArrayList<>();
    for (int i = 0; i < shards.length; i++) {
      Summary known = find(shards[i], target.needed()[i], target.delta());
      if (known == null) {
        lacking.add(i);
      } else {
        services.memory().noteUse(known);
        outcomes[i] = new Kept(known);
      }
    }
    Deadline applied =
        services.scheduler().deadline(Collections.min(List.of(request.maxWait(), worthWaiting())));
    Futures.inParallel(
        services.scheduler(),
        lacking,
        SHARDS_AT_ONCE,
        i -> {
          long needed = target.needed()[i];
          awaitApplied(new CopyId(table, shards[i]), needed, applied);
          outcomes[i] = make(shards[i], needed, target.delta(), check);
        });
    return answer(shards, List.of(outcomes), request.mostBytes());
  }

  /** About what it would cost an engine that keeps no summaries to answer instead. */
  private Duration worthWaiting() {
    if (lags) {
      return WAIT_WHILE_LAGGING;
    }
    return LEAST_WAIT.plusNanos(
        NANOS_A_VERSION * sizes.values().stream().mapToLong(it -> it).sum());
  }

  /** The gateway may have heard of a commit before this node. */
  private void awaitApplied(CopyId id, long needed, Deadline deadline) {
    Catalog catalog = services.catalog();
    if (catalog.state().lastDelta() < needed) {
      catalog.hurry();
      catalog.changed().await(() -> catalog.state().lastDelta() >= needed, deadline);
    }
    boolean serves;
    try (CopyHandle copy = services.copies().tryAcquire(id)) {
      serves = copy != null;
    }
    if (serves && rest.hasPassed()) {
      services.copies().awaitApplied(id, needed, deadline);
    }
  }

  private SummaryCalls.Found answer(int[] shards, List<Outcome> outcomes, long mostBytes) {
    byte[] sum = total(outcomes);
    boolean fits = sum != null && sum.length <= mostBytes;
    List<Integer> refused = new ArrayList<>();
    List<Integer> unkept = new ArrayList<>();
    for (int i = 0; i < shards.length; i++) {
      if (outcomes.get(i) == Missing.REFUSED) {
        refused.add(shards[i]);
      } else if (outcomes.get(i) == Missing.UNKEPT || !fits) {
        unkept.add(shards[i]);
      }
    }
    lags = !refused.isEmpty();
    return new SummaryCalls.Found(true, fits ? sum : null, refused, unkept);
  }

  /** Null if none is kept, or they have too many groups between them. */
  private byte @Nullable [] total(List<Outcome> outcomes) {
    List<Summary> parts =
        outcomes.stream().filter(Kept.class::isInstance).map(it -> ((Kept) it).summary).toList();
    try {
      return parts.isEmpty() || !rest.hasPassed() ? null : total.of(parts);
    } catch (IsochronException e) {
      giveUp(e);
      return null;
    }
  }

  private @Nullable Summary find(int shard, long needed, long delta) {
    ShardSummaries known = byShard.get(shard);
    try (CopyHandle copy = services.copies().tryAcquire(new CopyId(table, shard))) {
      return known != null && copy != null && known.areOf(copy) ? known.find(needed, delta) : null;
    }
  }

  private Outcome make(int shard, long needed, long delta, Runnable check) {
    try (CopyHandle copy = services.copies().acquire(new CopyId(table, shard))) {
      ShardSummaries summaries = summariesOf(shard, copy);
      if (summaries == null) {
        return Missing.UNKEPT;
      } else if (copy.copy().applied() < needed) {
        return Missing.REFUSED;
      }
      long mostBytes = services.memory().bytesAView() / Math.max(1, byShard.size());
      Summary made = summaries.make(needed, delta, summation(shard, copy, check), mostBytes);
      if (made == null) {
        return Missing.UNKEPT;
      }
      failed.remove(shard);
      sizes.put(shard, Math.max(0, made.versions));
      return new Kept(made);
    } catch (IsochronException e) {
      LOG.debug("view {} has no summary of shard {}: {}", definition.view(), shard, e.state());
      if (e.state() == SqlState.LIMIT_EXCEEDED) {
        giveUp(e);
      } else if (e.state() != SqlState.UNAVAILABLE) {
        failed.add(shard);
      }
      return Refusals.isRefusal(e) ? Missing.REFUSED : Missing.UNKEPT;
    }
  }

  private Summation summation(int shard, CopyHandle copy, Runnable check) {
    return new Summation(services, definition, summarizer, copy, shard, check);
  }

  /** Null while the view is not kept. */
  private synchronized @Nullable ShardSummaries summariesOf(int shard, CopyHandle copy) {
    if (closed || !rest.hasPassed()) {
      return null;
    }
    ShardSummaries known = byShard.get(shard);
    if (known != null && !known.areOf(copy)) {
      discard(shard);
    }
    return byShard.computeIfAbsent(shard, _ -> new ShardSummaries(services.memory(), copy));
  }

  /**
   * Brings the summaries of some shards up to what their copies have applied. Returns whether any
   * copy has more of the table's changes to apply.
   */
  boolean follow(Table known, List<Integer> shards, LongPredicate suits, Runnable check) {
    Map<Integer, Outcome> latest = new ConcurrentSkipListMap<>();
    List<Map.Entry<Integer, Long>> behind = new ArrayList<>();
    boolean moreComes = false;
    for (int shard : rest.hasPassed() ? shards : List.<Integer>of()) {
      try (CopyHandle copy = services.copies().tryAcquire(new CopyId(table, shard))) {
        long applied = copy == null ? 0 : copy.copy().applied();
        moreComes |= applied < known.shards().get(shard).lastChange();
        Summary kept = find(shard, applied, Long.MAX_VALUE);
        if (kept != null) {
          latest.put(shard, new Kept(kept));
        } else if (copy != null && !failed.contains(shard) && suits.test(applied)) {
          behind.add(Map.entry(shard, applied));
        }
      }
    }
    Futures.inParallel(
        services.scheduler(),
        behind,
        Math.ceilDiv(services.threads(), FOLLOWING_SHARE),
        it -> latest.put(it.getKey(), make(it.getKey(), it.getValue(), it.getValue(), check)));
    if (!behind.isEmpty()) {
      var _ = total(List.copyOf(latest.values()));
    }
    return moreComes;
  }

  /** The shards whose summaries differ from a scan's. Those are discarded, and so made again. */
  List<Integer> verify(SummaryCalls.Target target, Runnable check) {
    Set<Integer> wrong = new ConcurrentSkipListSet<>();
    int[] shards = target.shards();
    Futures.inParallel(
        services.scheduler(),
        IntStream.range(0, shards.length)
            .filter(i -> byShard.containsKey(shards[i]))
            .boxed()
            .toList(),
        services.threads(),
        i -> {
          if (make(shards[i], target.needed()[i], target.delta(), check) instanceof Kept kept
              && differs(kept.summary, shards[i], target.delta(), check)) {
            LOG.error("view {} had a wrong summary of shard {}", definition.view(), shards[i]);
            wrong.add(shards[i]);
          }
        });
    if (!wrong.isEmpty()) {
      discardAll();
    }
    return List.copyOf(wrong);
  }

  /** A summary whose copy is behind cannot be checked, and will be read again once it is not. */
  void requireApplied(SummaryCalls.Target target) {
    for (int i = 0; i < target.shards().length; i++) {
      int shard = target.shards()[i];
      try (CopyHandle copy = services.copies().tryAcquire(new CopyId(table, shard))) {
        if (copy != null
            && byShard.containsKey(shard)
            && copy.copy().applied() < target.needed()[i]) {
          throw SqlState.UNAVAILABLE.error("its copy of shard %d is behind".formatted(shard));
        }
      }
    }
  }

  private boolean differs(Summary kept, int shard, long delta, Runnable check) {
    try (CopyHandle copy = services.copies().tryAcquire(new CopyId(table, shard))) {
      ShardSummaries known = byShard.get(shard);
      return copy != null
          && known != null
          && known.areOf(copy)
          && delta >= copy.copy().historyFloor()
          && services.inTurn(
              () ->
                  !summarizer.agree(kept.bytes, summation(shard, copy, check).byScan(delta).bytes));
    }
  }

  /** Forgets the shards that have moved away. */
  void keepOnly(Set<Integer> placed) {
    byShard.keySet().stream().filter(it -> !placed.contains(it)).forEach(this::discard);
  }

  private synchronized void giveUp(IsochronException why) {
    if (rest.hasPassed()) {
      LOG.info("view {} is answered by its query: {}", definition.view(), why.getMessage());
      rest = services.scheduler().deadline(REST);
      discardAll();
    }
  }

  synchronized void close() {
    closed = true;
    discardAll();
  }

  private synchronized void discardAll() {
    keepOnly(Set.of());
    total.discard();
    if (!closed) {
      total = new NodeTotal(services, summarizer);
    }
  }

  private synchronized void discard(int shard) {
    sizes.remove(shard);
    Optional.ofNullable(byShard.remove(shard)).ifPresent(ShardSummaries::discard);
  }
}
