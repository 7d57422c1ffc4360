package io.isochron.catalog.member;

import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequences.Counter;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Finds the counters that were dropped or set back after an event. A reader of the stream that
 * stops there needs them as they were, since the latest may be behind its rows. Thread-safe.
 */
final class LostCounters {
  private static final Duration KEPT_FOR = Duration.ofMinutes(10);
  private static final int ENTRIES_A_READ = 64;
  private static final int READS_A_CALL = 512;

  /** What one entry lost, and the last id that had been given out by then. */
  private record Loss(Map<Integer, Counter> counters, int lastId) {}

  /** By event, all the losses after one event and through another. */
  private record Stretch(long after, long through, PSortedMap<Long, Loss> losses, Instant usedAt) {}

  private final History history;

  /** So that a reader who is far behind does not have the history read again for each page. */
  private volatile @Nullable Stretch kept;

  LostCounters(History history) {
    this.history = history;
  }

  /** Each counter that may have existed at an event, as it stood before its next loss. */
  Map<Integer, Counter> after(long event, CatalogState state) {
    Stretch known = kept;
    if (known != null && known.usedAt().plus(KEPT_FOR).isBefore(state.stampedAt())) {
      kept = null;
    }
    long last = state.audit().lastEvent();
    if (event >= last || state.formatVersion() < 4) {
      return Map.of();
    }
    if (known == null || event < known.after() || event > known.through()) {
      known = new Stretch(event, event, TreePMap.empty(), state.stampedAt());
    }
    known = extend(known, state);
    kept = known;
    if (known.through() < last) {
      throw SqlState.NODE_UNREACHABLE.error("this catalog member is still reading its history");
    }
    TreeMap<Integer, Counter> found = new TreeMap<>();
    int lastId = Integer.MAX_VALUE;
    for (Loss loss : known.losses().subMap(event, false, last, true).values()) {
      lastId = Math.min(lastId, loss.lastId());
      loss.counters().forEach(found::putIfAbsent);
      found.tailMap(lastId, false).clear();
    }
    return found;
  }

  private Stretch extend(Stretch known, CatalogState state) {
    long last = state.audit().lastEvent();
    long through = known.through();
    PSortedMap<Long, Loss> losses = known.losses();
    for (int reads = 0; reads < READS_A_CALL && through < last; reads++) {
      SortedMap<Long, byte[]> entries = history.definitionsAfter(through, ENTRIES_A_READ);
      for (var entry : entries.entrySet()) {
        Redefinition change = Redefinition.ofStored(entry.getValue());
        if (!change.formerCounters().isEmpty()) {
          Loss loss = new Loss(Map.copyOf(change.formerCounters()), change.lastSequenceId());
          losses = losses.plus(entry.getKey(), loss);
        }
      }
      through = entries.isEmpty() ? last : entries.lastKey();
    }
    return new Stretch(known.after(), through, losses, state.stampedAt());
  }
}
