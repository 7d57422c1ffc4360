package io.isochron.catalog.stream;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.LastIds;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Since;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One item of the stream of deltas. The stream is a series of batches, each a {@link Begin}, any
 * number of {@link Rows} and an {@link End}, with a {@link Checkpoint} between some of them.
 */
public sealed interface StreamRecord {
  /**
   * Begins a batch: one commit of any size, or several plain ones whose rows fit in memory.
   *
   * @param tables those that the batch may have rows for
   * @param purged tables whose rows were destroyed before they could be read. Each vanishes with
   *     the first commit that changed its rows.
   */
  record Begin(
      StreamPosition from, List<Commit> commits, List<Integer> tables, List<Integer> purged)
      implements StreamRecord {
    /** The place after the batch's end. */
    public StreamPosition to() {
      StreamPosition position = from;
      for (Commit commit : commits) {
        position = commit.after(position);
      }
      return position;
    }
  }

  /**
   * Some of a delta's changes to a shard. Of two changes to a key, the later in the stream wins.
   *
   * @param packed a {@code PackedBatch} of changes, in key order, with no key twice
   */
  record Rows(long delta, int table, int shard, int changes, int unpackedBytes, byte[] packed)
      implements StreamRecord {}

  /** Says that the batch is whole. */
  record End() implements StreamRecord {}

  /**
   * What changes with neither a delta nor an event, as it stood at the source.
   *
   * @param head where the source stood, which may be beyond the batches so far
   * @param counters those of the sequences, by id
   * @param floors by table, for those that have one
   * @param consumers those of tables; one of the whole cluster belongs to its site
   * @param doubts the times at which its stamps may mislead
   */
  record Checkpoint(
      StreamPosition head,
      Map<Integer, Sequences.Counter> counters,
      Map<Integer, Long> floors,
      List<NamedConsumer> consumers,
      List<ClockDoubts.Span> doubts,
      @Since(4) LastIds lastIds)
      implements StreamRecord {
    public static Checkpoint of(CatalogState state) {
      Map<Integer, Long> floors = new TreeMap<>();
      for (Table table : state.tables().values()) {
        if (table.floor() > 0) {
          floors.put(table.id(), table.floor());
        }
      }
      return new Checkpoint(
          StreamPosition.of(state),
          state.sequences().counters(),
          floors,
          state.consumers().values().stream().filter(it -> !it.isOfCluster()).toList(),
          state.clocks().allSpans(),
          state.lastIds());
    }

    /** With these counters in place of its own of the same ids. */
    public Checkpoint withCounters(Map<Integer, Sequences.Counter> others) {
      Map<Integer, Sequences.Counter> all = new TreeMap<>(counters);
      all.putAll(others);
      return new Checkpoint(head, all, floors, consumers, doubts, lastIds);
    }

    /** One that vouches for no later time than this. */
    public Checkpoint notAfter(Instant time) {
      var capped = new StreamPosition(head.cluster(), head.delta(), head.event(), time);
      return time.isBefore(head.stampedAt())
          ? new Checkpoint(capped, counters, floors, consumers, doubts, lastIds)
          : this;
    }

    /** Its own values of the counters that a state has, where they differ. */
    public Map<Integer, Sequences.Counter> countersMovedFrom(CatalogState state) {
      Map<Integer, Sequences.Counter> moved = without(counters, state.sequences().counters());
      moved.keySet().retainAll(state.sequences().counters().keySet());
      return moved;
    }

    /** Without what a state has already. */
    public Checkpoint newTo(CatalogState state) {
      Checkpoint known = of(state);
      return new Checkpoint(
          head,
          without(counters, known.counters),
          without(floors, known.floors),
          consumers,
          doubts,
          lastIds);
    }

    private static <V> Map<Integer, V> without(Map<Integer, V> all, Map<Integer, V> known) {
      Map<Integer, V> rest = new TreeMap<>(all);
      known.forEach(rest::remove);
      return rest;
    }
  }
}
