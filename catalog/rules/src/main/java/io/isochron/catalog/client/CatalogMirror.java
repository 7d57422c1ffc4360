package io.isochron.catalog.client;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.catalog.feed.CarriedRows;
import io.isochron.catalog.feed.Feed;
import io.isochron.catalog.feed.Landmark;
import io.isochron.catalog.format4.Rules;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.machine.Result;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.News;
import io.isochron.catalog.wire.CatalogMethods.Preview;
import io.isochron.catalog.wire.Seen;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.core.run.Watermark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's copy of the state, kept current by replaying the leader's feed. Thread-safe. */
final class CatalogMirror {
  /** For the nodes that poll this one, seldom more than a moment behind, and for a recovery. */
  private static final int RELAY_BYTES = 1 << 20;

  /** An event, as it is kept for other nodes, and the state that it makes. */
  private record Applied(Feed.Kept kept, CatalogState state) {}

  private final Scheduler scheduler;
  private final Signal changed = new Signal();
  private final Watermark reached = new Watermark();
  private final LastGrants lastGrants = new LastGrants();
  private final Landmark landmark = new Landmark();
  private final Feed feed;

  /** Held while events are replayed. The lock on this is only ever held for a moment. */
  private final Object replaying = new Object();

  private volatile Runnable whenAwaited = () -> {};
  private volatile @Nullable Boot boot;

  /** What was applied on the side from a preview, and follows the latest state. */
  private volatile @Nullable Applied prepared;

  private volatile boolean stopped;
  private volatile long lastMarkedDown;

  CatalogMirror(Scheduler scheduler) {
    this.scheduler = scheduler;
    feed = new Feed(scheduler, RELAY_BYTES);
  }

  CatalogState state() {
    return feed.state();
  }

  Known known(UUID clusterId) {
    CatalogState now = state();
    return new Known(clusterId, now.index(), now.stampedAt());
  }

  Seen seen() {
    return feed.seen();
  }

  Signal changed() {
    return changed;
  }

  /** Sets what to do when somebody has to wait for a later state. */
  void whenAwaited(Runnable action) {
    whenAwaited = action;
  }

  long lastMarkedDown() {
    return lastMarkedDown;
  }

  LastGrants lastGrants() {
    return lastGrants;
  }

  Landmark landmark() {
    return landmark;
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }

  /** From now on, halts the node if this run of it ends. */
  void guard(Boot run) {
    boot = run;
    haltIfEnded();
  }

  /** Completes once the state has this index, which must be one that the catalog has reached. */
  CompletableFuture<CatalogState> reach(long index) {
    CatalogState now = state();
    if (now.index() >= index) {
      return CompletableFuture.completedFuture(now);
    }
    whenAwaited.run();
    return reached.reach(index).thenApply(_ -> state());
  }

  /** Checks freshness, and halts the node if the catalog proves to be behind what it has seen. */
  CompletableFuture<Freshness.Proof> checkWith(Freshness freshness) {
    long seen = state().index();
    return freshness
        .check()
        .thenApply(
            proof -> {
              if (proof.index() < seen) {
                IsochronException lost = CatalogMethods.entriesLost();
                halt(lost);
                throw lost;
              }
              return proof;
            });
  }

  /** Takes a whole state, unless it has a later one. */
  void advance(CatalogState whole) {
    synchronized (replaying) {
      synchronized (this) {
        if (whole.index() > state().index()) {
          feed.reset(whole);
          lastGrants.noteGap();
          prepared = null;
        }
      }
    }
    announce();
  }

  /** Replays those that it lacks of some events, which follow a state that it has had. */
  void advance(List<Event> events) {
    boolean isNews = !events.isEmpty() && takePrepared(events.getLast().index());
    synchronized (replaying) {
      CatalogState next = state();
      List<Feed.Kept> replayed = new ArrayList<>();
      for (Event event : events) {
        if (event.index() > next.index()) {
          Applied applied = replay(next, event);
          next = applied.state;
          replayed.add(applied.kept);
        }
      }
      isNews |= add(replayed, next);
    }
    if (isNews) {
      announce();
    }
  }

  private Applied replay(CatalogState state, Event event) {
    Entry entry = Entry.decode(event.entry());
    CatalogState next;
    CarriedRows rows = CarriedRows.NONE;
    if (entry.request() instanceof Result result) {
      next = CarriedRows.backfilled(result.stateAfter(state), event.backfills());
      rows = CarriedRows.of(result, state, next);
    } else {
      next = Rules.apply(state, event.index(), entry, Labels.NONE).state();
    }
    Format.adopt(next.formatVersion(), "the cluster");
    invariant(
        next.index() == event.index(),
        "an entry that changed the leader's state changes a follower's");
    lastGrants.note(state, next);
    landmark.note(state, next);
    if (isUpIn(state) && !isUpIn(next)) {
      lastMarkedDown = event.index();
    }
    return new Applied(new Feed.Kept(event, next.stampedAt(), rows), next);
  }

  private boolean isUpIn(CatalogState state) {
    Boot run = boot;
    Node self = run == null ? null : state.nodes().get(run.node());
    return self != null && self.up();
  }

  /** A prepared state may have been taken while the events were replayed. */
  private synchronized boolean add(List<Feed.Kept> events, CatalogState next) {
    long had = state().index();
    if (next.index() <= had) {
      return false;
    }
    int known = events.getFirst().event().index() <= had ? 1 : 0;
    feed.add(events.subList(known, events.size()), next);
    prepared = null;
    return true;
  }

  /** Replays an event on the side, so that nobody need wait for that once it is published. */
  CompletableFuture<Done> preview(Preview preview) {
    return reach(preview.after().index())
        .thenApply(
            _ -> {
              synchronized (replaying) {
                CatalogState now = state();
                if (preview
                    .after()
                    .equals(new Known(now.clusterId(), now.index(), now.stampedAt()))) {
                  Applied next = replay(now, preview.event());
                  Boot run = boot;
                  // A preview brings no backfills.
                  prepared = run == null || next.kept.rows().givesShardTo(run.node()) ? null : next;
                }
              }
              return Done.DONE;
            });
  }

  /** The state, given that the catalog has published this index. It waits for no replay. */
  CatalogState stateKnowing(long published) {
    if (takePrepared(published)) {
      scheduler.after(Duration.ZERO, this::announce);
    }
    return state();
  }

  /** The same, given that the catalog has published this delta. */
  CatalogState stateKnowingDelta(long delta) {
    Applied next = prepared;
    return next == null || next.state.lastDelta() > delta
        ? state()
        : stateKnowing(next.state.index());
  }

  private boolean takePrepared(long published) {
    Applied next = prepared;
    return next != null && next.state.index() <= published && add(List.of(next.kept), next.state);
  }

  /** Answers another node's poll. One that is too far behind has to ask the leader. */
  CompletableFuture<News> relay(Known known) {
    return feed.hold(known.index())
        .thenApply(_ -> new News(Objects.requireNonNullElse(feed.after(known), List.of()), null));
  }

  private void announce() {
    haltIfEnded();
    reached.raise(state().index());
    feed.wakeAll();
    changed.raise();
  }

  private void haltIfEnded() {
    Boot run = boot;
    CatalogState now = state();
    if (run != null && !now.isCurrent(run)) {
      halt(
          SqlState.BAD_CONFIGURATION.error(
              now.nodes().containsKey(run.node())
                  ? "this run of %s was ended by a later start under its name, or by a recovery of the catalog; run each node once"
                      .formatted(run.node())
                  : "%s has been removed from the cluster".formatted(run.node())));
    }
  }

  void halt(Throwable cause) {
    if (!stopped) {
      stopped = true;
      scheduler.halt(cause);
    }
  }
}
