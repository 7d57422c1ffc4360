package io.isochron.catalog.feed;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Backfill;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.Seen;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The latest state, the events that led to it, and the nodes that wait for more. Thread-safe. */
public final class Feed {
  /** Roughly what the heap spends on keeping an event, beyond its entry. */
  private static final int EVENT_OVERHEAD_BYTES = 100;

  /** One answer ends once it holds this much. */
  private static final int ANSWER_BYTES = 1 << 20;

  /** An event, the stamp of the state that it made, and who needs its rows. */
  public record Kept(Event event, Instant stampedAt, CarriedRows rows) {}

  private record Poll(CompletableFuture<Done> over) {}

  private final Scheduler scheduler;
  private final long mostBytes;
  private final NavigableMap<Long, Kept> events = new TreeMap<>();
  private Map<Poll, Scheduler.Timer> polls = new LinkedHashMap<>();
  private volatile CatalogState state = CatalogState.UNFORMED;
  private long keptBytes;

  /** Every event after this index is kept. */
  private long completeAfter;

  private Instant completeAfterStamp = Instant.EPOCH;

  /** Keeps about {@code mostBytes} of the latest events. */
  public Feed(Scheduler scheduler, long mostBytes) {
    this.scheduler = scheduler;
    this.mostBytes = mostBytes;
  }

  public CatalogState state() {
    return state;
  }

  /** Adds the events that led from the last state to the next. */
  public void publish(List<Kept> latest, CatalogState next) {
    add(latest, next);
    wakeAll();
  }

  /** The same, but the polls that wait go on waiting until {@link #wakeAll}. */
  public synchronized void add(List<Kept> latest, CatalogState next) {
    state = next;
    for (Kept kept : latest) {
      events.put(kept.event.index(), kept);
      keptBytes += weight(kept.event) + kept.rows.weight();
    }
    while (keptBytes > mostBytes) {
      Kept oldest = events.pollFirstEntry().getValue();
      keptBytes -= weight(oldest.event) + oldest.rows.weight();
      completeAfter = oldest.event.index();
      completeAfterStamp = oldest.stampedAt;
    }
  }

  public void reset(CatalogState next) {
    synchronized (this) {
      state = next;
      events.clear();
      keptBytes = 0;
      completeAfter = next.index();
      completeAfterStamp = next.stampedAt();
    }
    wakeAll();
  }

  /** Completes when the state has moved on from an index, or has had a while to. */
  public synchronized CompletableFuture<Done> hold(long index) {
    if (index < state.index()) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    Poll poll = new Poll(new CompletableFuture<>());
    polls.put(poll, scheduler.after(CatalogMethods.POLL_HOLD, () -> giveUp(poll)));
    return poll.over;
  }

  public synchronized Seen seen() {
    return Seen.of(state, completeAfter, completeAfterStamp);
  }

  /** Whether it has every event after a state. */
  public synchronized boolean continues(long index) {
    return index > 0 && index >= completeAfter;
  }

  /** The next events after a state, or null if only a whole state will do. */
  public synchronized @Nullable List<Event> after(Known known) {
    long index = known.index();
    if (index > state.index() || state.index() == 0) {
      // A relay, or a member that has been deposed, may be behind its caller, but then in time too.
      if (index > state.index() && known.stampedAt().isBefore(state.stampedAt())) {
        throw CatalogMethods.entriesLost();
      }
      return List.of();
    }
    if (!continues(index)) {
      return null;
    }
    Kept last = events.get(index);
    if (index > completeAfter && (last == null || !last.stampedAt().equals(known.stampedAt()))) {
      throw CatalogMethods.entriesLost();
    }
    List<Event> next = new ArrayList<>();
    long bytes = 0;
    for (Kept kept : events.tailMap(index, false).values()) {
      if (bytes >= ANSWER_BYTES) {
        break;
      }
      Event event = kept.rows.tailor(kept.event, known.holder());
      if (event == null) {
        return next.isEmpty() ? null : next;
      }
      next.add(event);
      bytes += weight(event);
      for (Backfill backfill : event.backfills()) {
        bytes += CarriedRows.bytes(backfill);
      }
    }
    return next;
  }

  public void wakeAll() {
    Map<Poll, Scheduler.Timer> waiting;
    synchronized (this) {
      waiting = polls;
      polls = new LinkedHashMap<>();
    }
    waiting.forEach(
        (poll, timer) -> {
          poll.over.complete(Done.DONE);
          timer.cancel();
        });
  }

  private void giveUp(Poll poll) {
    synchronized (this) {
      polls.remove(poll);
    }
    poll.over.complete(Done.DONE);
  }

  private static long weight(Event event) {
    return (long) event.entry().length + EVENT_OVERHEAD_BYTES;
  }
}
