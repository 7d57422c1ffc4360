package io.isochron.catalog.member;

import io.isochron.catalog.feed.Feed;
import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.Batches;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.catalog.stream.StreamMethods.Next;
import io.isochron.catalog.stream.StreamMethods.Page;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A member's part in the stream of deltas. The stream follows from the history, so the member keeps
 * nothing for a reader, and no commit waits for one. Whatever a member has applied has committed,
 * so it need not lead.
 */
final class StreamServer {
  /** With a commit's definitions, so many events still fit one entry. */
  private static final int EVENTS_A_COMMIT = 64;

  private static final int DEFINITION_BYTES_A_PAGE = 4 << 20;

  private final Feed feed;
  private final History history;
  private final Scheduler scheduler;
  private final LostCounters lostCounters;

  StreamServer(Feed feed, History history, Scheduler scheduler) {
    this.feed = feed;
    this.history = history;
    this.scheduler = scheduler.forRequests();
    lostCounters = new LostCounters(history);
  }

  void serve(Network network) {
    network.serve(StreamMethods.NEXT, next -> scheduler.spawn(() -> answer(next)));
  }

  private Page answer(Next next) {
    CatalogState known = feed.state();
    if (next.waits() && next.from().covers(StreamPosition.of(known))) {
      Futures.join(feed.hold(known.index()));
    }
    return scheduler.call(Scheduler.Pool.QUERY, () -> page(feed.state(), next));
  }

  Page page(CatalogState state, Next next) {
    requireOwn(state, next.from());
    List<StreamMethods.Planned> batches =
        new Batches(state).plan(next.from(), commits(state, next));
    Map<String, Node> nodes = new TreeMap<>(state.nodes());
    if (batches.isEmpty()) {
      nodes.values().removeIf(node -> !node.role().equals(Node.CATALOG));
    }
    StreamPosition end = batches.isEmpty() ? next.from() : batches.getLast().begin().to();
    return new Page(
        batches,
        StreamRecord.Checkpoint.of(state).withCounters(lostCounters.after(end.event(), state)),
        state.lineage().era(),
        state.formatVersion(),
        nodes);
  }

  /** Refuses a place that this cluster's history does not lead through. */
  private void requireOwn(CatalogState state, StreamPosition place) {
    if (!place.cluster().equals(state.clusterId())) {
      throw SqlState.HISTORY_GONE.error(
          "this is cluster %s, and the deltas so far came from cluster %s"
              .formatted(state.clusterId(), place.cluster()));
    }
    boolean isAhead = !StreamPosition.of(state).covers(place);
    if (isAhead && !state.stampedAt().isAfter(place.stampedAt())) {
      throw SqlState.NODE_UNREACHABLE.error("this catalog member is still catching up");
    }
    if (isAhead || !hasDeltaOf(state, place) || !hasEventOf(place)) {
      throw SqlState.HISTORY_GONE.error(
          "cluster %s has been recovered, and has lost changes that were read from it up to delta %d"
              .formatted(state.clusterId(), place.delta()));
    }
  }

  private boolean hasDeltaOf(CatalogState state, StreamPosition place) {
    if (place.delta() == 0) {
      return true;
    }
    DeltaRecord own = history.after(place.delta() - 1, 1).getFirst();
    return own.delta() == place.delta()
        && (state.gaps().hiding(own.delta()).isPresent()
            ? own.committedAt().equals(place.stampedAt())
            : !own.committedAt().isAfter(place.stampedAt()));
  }

  private boolean hasEventOf(StreamPosition place) {
    return place.event() == 0
        || !history
            .eventsAfter(place.event() - 1, 1)
            .getFirst()
            .happenedAt()
            .isAfter(place.stampedAt());
  }

  /** Merges the next deltas and events, for as long as neither list is cut short. */
  private List<Commit> commits(CatalogState state, Next next) {
    StreamPosition head = StreamPosition.of(state);
    StreamPosition at = next.from();
    Deque<DeltaRecord> deltas =
        new ArrayDeque<>(
            history.oneMessageAfter(
                at.delta(), Math.clamp(next.mostDeltas(), 1, CatalogMethods.MOST_DELTAS)));
    Deque<EventRecord> events =
        new ArrayDeque<>(history.eventsAfter(at.event(), CatalogMethods.MOST_EVENTS));
    deltas.removeIf(it -> it.delta() > head.delta());
    events.removeIf(it -> it.number() > head.event());
    List<Commit> commits = new ArrayList<>();
    for (long bytes = 0; bytes < DEFINITION_BYTES_A_PAGE; ) {
      boolean isEventNext = !events.isEmpty() && events.getFirst().latestDelta() <= at.delta();
      if (!isEventNext && (deltas.isEmpty() || events.isEmpty() && at.event() < head.event())) {
        break;
      }
      Commit commit = take(state, isEventNext ? null : deltas.remove(), events);
      commits.add(commit);
      at = commit.after(at);
      bytes += commit.definitions().length;
    }
    return commits;
  }

  /** An entry's delta and events have the same stamp. */
  private Commit take(CatalogState state, @Nullable DeltaRecord delta, Deque<EventRecord> events) {
    Instant stamp = delta != null ? delta.committedAt() : events.getFirst().happenedAt();
    List<EventRecord> own = new ArrayList<>();
    while (own.size() < EVENTS_A_COMMIT
        && !events.isEmpty()
        && events.getFirst().happenedAt().equals(stamp)) {
      own.add(events.remove());
    }
    return new Commit(
        delta,
        state.gaps().gaps().stream()
            .filter(gap -> delta != null && gap.next() == delta.delta())
            .findAny()
            .orElse(null),
        own,
        own.isEmpty()
            ? Bytes.EMPTY
            : Redefinition.compress(
                Redefinition.withSalts(
                    history.definitionsOf(own.getFirst().number()), state.tags()),
                state.formatVersion()));
  }
}
