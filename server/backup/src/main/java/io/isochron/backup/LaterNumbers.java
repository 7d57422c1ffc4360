package io.isochron.backup;

import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where backups show each sequence to have stood after the delta that is restored. No skip allows
 * for a far {@code setval} or {@code RESTART}, so the restore goes on from beyond those.
 */
final class LaterNumbers {
  private static final Logger LOG = LoggerFactory.getLogger(LaterNumbers.class);

  /** Both by a counter's id. */
  private final Map<Integer, LongSummaryStatistics> numbers = new HashMap<>();

  private final Map<Integer, Integer> sequences = new HashMap<>();

  /** Reads what a place has of a cluster from a delta on, as far as that is whole. It blocks. */
  void read(BackupLocation place, UUID cluster, long delta) {
    unlessDamaged(
        () -> {
          Chain chain = new Chain(place);
          if (!chain.start().cluster().equals(cluster)) {
            return;
          }
          if (chain.start().delta() >= delta) {
            Sequences all = chain.base().state().sequences();
            note(all.byName(), all.counters());
          }
          for (IncrementFile file : Chain.incrementsIn(place)) {
            if (file.to().delta() >= delta) {
              unlessDamaged(() -> chain.open(file).forEach(place, it -> note(it, delta)));
            }
          }
        });
  }

  private static void unlessDamaged(Runnable reading) {
    try {
      reading.run();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.debug("A later backup tells nothing of its sequences: {}", e.getMessage());
    }
  }

  private void note(StreamRecord record, long delta) {
    if (record instanceof StreamRecord.Checkpoint checkpoint) {
      note(Map.of(), checkpoint.counters());
    } else if (record instanceof StreamRecord.Begin begin) {
      for (Commit commit : begin.commits()) {
        if (commit.definitions().length > 0 && commit.after(begin.from()).delta() >= delta) {
          Redefinition change = Redefinition.ofCompressed(commit.definitions());
          note(change.edits().sequences(), change.formerCounters());
        }
      }
    }
  }

  private void note(Map<String, Sequence> defined, Map<Integer, Sequences.Counter> counters) {
    defined.values().forEach(it -> sequences.put(it.counter(), it.id()));
    counters.forEach(
        (id, it) ->
            numbers.computeIfAbsent(id, _ -> new LongSummaryStatistics()).accept(it.last()));
  }

  /** A state's counters that have gone further, each as far as it went within its bounds. */
  Map<Integer, Sequences.Counter> furthest(CatalogState state) {
    state.sequences().byName().values().forEach(it -> sequences.put(it.counter(), it.id()));
    Map<Integer, LongSummaryStatistics> bySequence = new HashMap<>();
    numbers.forEach(
        (counter, seen) ->
            bySequence
                .computeIfAbsent(
                    sequences.getOrDefault(counter, 0), _ -> new LongSummaryStatistics())
                .combine(seen));
    Map<Integer, Sequences.Counter> moved = new TreeMap<>();
    for (Sequence sequence : state.sequences().byName().values()) {
      Sequence.Options options = sequence.options();
      Sequences.Counter old = state.sequences().counterOf(sequence);
      LongSummaryStatistics seen = bySequence.get(sequence.id());
      if (seen != null && !options.cycles() && !old.isInDoubt()) {
        long to =
            Math.clamp(
                options.increment() > 0 ? seen.getMax() : seen.getMin(),
                options.min(),
                options.max());
        if (options.increment() > 0 ? to > old.last() : to < old.last()) {
          moved.put(sequence.counter(), old.at(to, true));
        }
      }
    }
    return moved;
  }
}
