package io.isochron.catalog.raft;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Result;
import io.isochron.catalog.machine.SecondZone;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Committed entries that cannot run yet, since the first awaits its verdict on the {@link
 * SecondZone}. What runs, and how, follows from the log alone. Thread-safe.
 */
final class HeldEntries {
  /**
   * An entry on its way to the replica.
   *
   * @param bytes the command as it is to run; empty for an entry of Raft's own
   */
  record Held(LogEntryProto logged, byte[] bytes, CompletableFuture<Outcome> outcome) {
    boolean isResult() {
      return logged.hasStateMachineLogEntry() && Entry.decode(bytes).request() instanceof Result;
    }

    Held missingItsZone(long verdict) {
      return new Held(
          logged, Entry.decode(bytes).with(new SecondZone.Missed(verdict)).encode(), outcome);
    }
  }

  private final NavigableMap<Long, Held> entries = new TreeMap<>();
  private final NavigableSet<Long> undecided = new TreeSet<>();
  private long lastRefusal;

  /**
   * A whole log as a recovery runs it. An entry without a verdict may have been acknowledged, and
   * is kept.
   */
  static List<Held> recovered(Stream<LogEntryProto> log) {
    HeldEntries all = new HeldEntries();
    log.forEach(
        entry -> {
          var _ = all.add(entry);
        });
    return List.copyOf(all.entries.values());
  }

  /** Takes the next entry of the log, and gives what its outcome will be. */
  synchronized CompletableFuture<Outcome> add(LogEntryProto logged) {
    Held held =
        new Held(
            logged,
            logged.getStateMachineLogEntry().getLogData().toByteArray(),
            new CompletableFuture<>());
    entries.put(logged.getIndex(), held);
    SecondZone zone = logged.hasStateMachineLogEntry() ? Entry.decode(held.bytes).zone() : null;
    if (zone instanceof SecondZone.Awaited) {
      undecided.add(logged.getIndex());
    } else if (zone instanceof SecondZone.Verdict(long through, boolean reached)) {
      NavigableSet<Long> decided = undecided.headSet(through, true);
      if (!reached) {
        lastRefusal = logged.getIndex();
        if (!decided.isEmpty()) {
          refuse(decided, logged.getIndex());
        }
      }
      decided.clear();
    }
    return held.outcome;
  }

  /** Each result so far was decided on those that are refused, and so goes with them. */
  private void refuse(NavigableSet<Long> decided, long verdict) {
    for (Held held : List.copyOf(entries.tailMap(decided.first(), true).values())) {
      long index = held.logged.getIndex();
      if (decided.contains(index) || held.isResult()) {
        entries.put(index, held.missingItsZone(verdict));
        undecided.remove(index);
      }
    }
  }

  /** Takes out those that can run now, in order. */
  synchronized List<Held> release() {
    Map<Long, Held> free = undecided.isEmpty() ? entries : entries.headMap(undecided.first());
    List<Held> released = List.copyOf(free.values());
    free.clear();
    return released;
  }

  /** The indexes of those that await a verdict, in order. */
  synchronized List<Long> undecided() {
    return List.copyOf(undecided);
  }

  /** How far a log must reach for a recovery to run an undecided entry as this member will. */
  synchronized long restsOn(long index) {
    return Math.max(index, lastRefusal);
  }

  synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  /** For a member that stops, or takes a snapshot from another. */
  void abandon() {
    List<Held> all;
    synchronized (this) {
      undecided.clear();
      all = release();
    }
    all.forEach(
        held ->
            held.outcome.completeExceptionally(
                SqlState.NODE_UNREACHABLE.error("this member no longer follows that entry")));
  }
}
