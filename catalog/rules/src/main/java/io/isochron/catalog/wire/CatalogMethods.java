package io.isochron.catalog.wire;

import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.MemoryFile;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a catalog member answers. One that cannot answer, because it does not lead,
 * says {@code NODE_UNREACHABLE}. One of another cluster says {@code BAD_CONFIGURATION}.
 */
public final class CatalogMethods {
  /** How long a member holds a poll of the feed that has no news. */
  public static final Duration POLL_HOLD = Duration.ofMillis(200);

  /** The most deltas in one reply. */
  public static final int MOST_DELTAS = 4096;

  /** The most events in one reply. */
  public static final int MOST_EVENTS = 256;

  /** Succeeds at the leader. */
  public static final Method<Done, Leading> LEADER =
      Method.of("catalog.leader", Lane.CONTROL, Done.class, Leading.class);

  /** From a new leader to every node, from version 5 on. Only a hint. */
  public static final Method<Leading, Done> ELECTED =
      Method.of("catalog.elected", Lane.CONTROL, Leading.class, Done.class);

  /**
   * Any member says whom it knows, since the leader may be one that the caller has not heard of.
   */
  public static final Method<Done, Members> MEMBERS =
      Method.of("catalog.members", Lane.CONTROL, Done.class, Members.class);

  public static final Method<Proposal, Outcome> SUBMIT =
      Method.of("catalog.submit", Lane.LOG, Proposal.class, Outcome.class);

  /** Answers as soon as there is anything after the caller's index, or after {@link #POLL_HOLD}. */
  public static final Method<Known, News> FEED =
      Method.of("catalog.feed", Lane.CONTROL, Known.class, News.class);

  /** The rest of a whole state that a poll began. */
  public static final Method<Piece.Wanted, Piece> STATE =
      Method.of("catalog.state", Lane.BULK, Piece.Wanted.class, Piece.class);

  /** As {@link #FEED}, but answered by any node, and only with the events that it has at hand. */
  public static final Method<Known, News> RELAY =
      Method.of("catalog.relay", Lane.CONTROL, Known.class, News.class);

  /** Answered by every node that follows the feed, once it has replayed the entry on the side. */
  public static final Method<Preview, Done> PREVIEW =
      Method.of("catalog.preview", Lane.CONTROL, Preview.class, Done.class);

  /** Answered by every member that has passed its start gate, whether or not it leads. */
  public static final Method<Probe, ProbeReply> PROBE =
      Method.of("catalog.probe", Lane.LOOKUP, Probe.class, ProbeReply.class);

  /** Any node of format 5 says what a beacon on its machine shows. */
  public static final Method<Look, Beacon.Sighting> LOOK =
      Method.of("catalog.look", Lane.LOOKUP, Look.class, Beacon.Sighting.class);

  /** The same members say what their logs hold after the caller's state. */
  public static final Method<Known, Tail> TAIL =
      Method.of("catalog.tail", Lane.CONTROL, Known.class, Tail.class);

  /** They also give the last delta that had committed by a time, or 0, if they have come so far. */
  public static final Method<TimeQuestion, Long> DELTA_AT =
      Method.of("catalog.delta-at", Lane.CONTROL, TimeQuestion.class, Long.class);

  /** Any node puts that question to the members, for one that reaches none. */
  public static final Method<TimeQuestion, Long> ASK_DELTA_AT =
      Method.of("catalog.ask-delta-at", Lane.CONTROL, TimeQuestion.class, Long.class);

  public static final Method<Search, Found> HISTORY =
      Method.of("catalog.history", Lane.CONTROL, Search.class, Found.class);

  public static final Method<EventsAfter, Events> EVENTS =
      Method.of("catalog.events", Lane.CONTROL, EventsAfter.class, Events.class);

  /** Answered by every node that follows the feed, even while the catalog has no leader. */
  public static final Method<Done, Seen> LAST_SEEN =
      Method.of("catalog.last-seen", Lane.CONTROL, Done.class, Seen.class);

  /** The same nodes say which state they have. */
  public static final Method<Done, Known> KNOWN =
      Method.of("catalog.known", Lane.CONTROL, Done.class, Known.class);

  /** Answered by every engine node from its disk, even while it waits for the catalog. */
  public static final Method<Done, Followed> FOLLOWED =
      Method.of("catalog.followed", Lane.CONTROL, Done.class, Followed.class);

  /** Answered by every gateway and engine node. Only a member of format 4's release asks. */
  public static final Method<Done, Seating> SEATING =
      Method.of("catalog.seating", Lane.CONTROL, Done.class, Seating.class);

  /** Answered by the leader, to a run that has not ended. */
  public static final Method<Boot, Replicated> REPLICATED =
      Method.of("catalog.replicated", Lane.CONTROL, Boot.class, Replicated.class);

  /** Answered by every member. */
  public static final Method<Done, Time> CLOCK =
      Method.of("catalog.clock", Lane.CONTROL, Done.class, Time.class);

  /** Has a member call another node, and gives that node's reply. */
  public static final Method<Forward, byte[]> FORWARD =
      Method.of("catalog.forward", Lane.CONTROL, Forward.class, byte[].class);

  /** Answered by every node that follows the feed, to show that a way to it works. */
  public static final Method<Done, Done> ECHO =
      Method.of("catalog.echo", Lane.CONTROL, Done.class, Done.class);

  /** The voters as a member last heard of them, even at its start gate. */
  public static final Method<Done, ProbeReply.Electorate> VOTERS =
      Method.of("catalog.voters", Lane.CONTROL, Done.class, ProbeReply.Electorate.class);

  /** Answered by every member, which from then on waits for those named too at its start gate. */
  public static final Method<Introduction, Done> INTRODUCE =
      Method.of("catalog.introduce", Lane.CONTROL, Introduction.class, Done.class);

  /** What any node waits for while it starts, or has wrong with it; empty if there is nothing. */
  public static final Method<Done, String> TROUBLE =
      Method.of("catalog.trouble", Lane.CONTROL, Done.class, String.class);

  /**
   * Whether a node that answers is nevertheless unable to do its job. {@link #TROUBLE} says why.
   */
  public static final Method<Done, Boolean> UNFIT =
      Method.of("catalog.unfit", Lane.CONTROL, Done.class, Boolean.class);

  private CatalogMethods() {}

  /** For a node whose state holds an entry that the catalog turns out not to have. */
  public static IsochronException entriesLost() {
    return SqlState.DAMAGED.error(
        "the catalog has lost entries that this node has seen, because every member that held them came back with an older disk; restore a newer disk of one of them");
  }

  public record Leading(String member, UUID clusterId) {}

  /** A member's own clock, and the members' agreed and steady times if it knows them. */
  public record Time(Instant own, @Nullable Instant agreed, @Nullable SteadyTime steady) {}

  /** The time as only the monotonic clocks have advanced it, since it began at {@code scale}. */
  public record SteadyTime(Instant scale, Instant now) {}

  /** The addresses, by name, of members that the sender has known the catalog to have. */
  public record Introduction(UUID clusterId, Map<String, String> members) {}

  /** Where the catalog's members answer. */
  public record Members(List<String> addresses) {
    public static Members among(Map<String, Node> nodes) {
      return new Members(
          nodes.values().stream()
              .filter(node -> node.role().equals(Node.CATALOG))
              .map(Node::address)
              .toList());
    }
  }

  /** Names the last place in the log that the caller knows to be committed, or 0, and its state. */
  public record Probe(UUID clusterId, long committed, long stateIndex) {}

  /** Names one run of a member, and the index of the caller's state. */
  public record Look(String member, MemoryFile.Name beacon, long stateIndex) {}

  /**
   * The end of a member's log.
   *
   * @param voters empty unless the log reaches the caller's state, holds only bookkeeping after it,
   *     and is in no change of voters
   */
  public record Tail(String member, Set<String> voters) {}

  /** A time before the stamp of the asker's state, with what that state has to say on it. */
  public record TimeQuestion(
      Instant time, Boot asker, Known known, long lastDelta, ClockDoubts doubts) {}

  /**
   * A request for the leader.
   *
   * @param isFirst whether it has never been sent before, nor will be if this copy is answered
   */
  public record Proposal(UUID clusterId, Request request, @Since(5) boolean isFirst) {
    public Proposal(UUID clusterId, Request request) {
      this(clusterId, request, false);
    }
  }

  /**
   * The state that the caller has. Its stamp tells it from another with the same index.
   *
   * @param holder null unless an engine node polls the feed
   */
  public record Known(
      UUID clusterId, long index, Instant stampedAt, @Since(5) @Nullable Holder holder) {
    public Known(UUID clusterId, long index, Instant stampedAt) {
      this(clusterId, index, stampedAt, null);
    }
  }

  /** An engine node, and whether it wants the rows of other nodes' shards too. */
  @Since(5)
  public record Holder(String node, boolean wantsAll) {}

  /** An encoded entry that changed the state, and that can be applied without the history. */
  public record Event(long index, byte[] entry, @Since(5) List<Backfill> backfills) {
    public Event(long index, byte[] entry) {
      this(index, entry, List.of());
    }
  }

  /** The pending changes, with their rows, of a shard that an event gives to its receiver. */
  @Since(5)
  public record Backfill(int table, int shard, List<Change> pending) {}

  /** A committed event that no client may hear of yet, and the state that it follows. */
  public record Preview(Known after, Event event) {}

  /** Every event after the caller's index up to some point, or else the start of a whole state. */
  public record News(List<Event> events, @Nullable Piece state) {}

  /** Answered only by a member that knows at least as much as the caller. */
  public record Search(Known known, Query query) {}

  /** A question for the history. */
  public sealed interface Query {
    record After(long delta, int limit) implements Query {}

    record Labelled(String label) implements Query {}

    record LastBy(Instant time) implements Query {}
  }

  /** An encoded request for the node at an address. */
  public record Forward(
      String to, String method, int version, Lane lane, byte[] request, Duration timeout) {}

  /** Some deltas, and whether later ones exist. */
  public record Found(List<DeltaRecord> deltas, boolean more) {}

  public record Deltas(List<DeltaRecord> deltas) {}

  /** Answered as a {@link Search} is. */
  public record EventsAfter(Known known, long event) {}

  public record Events(List<EventRecord> events) {}
}
