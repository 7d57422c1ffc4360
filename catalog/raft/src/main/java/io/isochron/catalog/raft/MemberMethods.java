package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.bytes.Since;
import io.isochron.core.run.Done;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What catalog members and their operator say to each other, apart from Raft's own messages. */
final class MemberMethods {
  static final Method<Done, MemberStatus> STATUS =
      Method.of("member.status", Lane.CONTROL, Done.class, MemberStatus.class);

  /** For a member that shows no log. One that does not answer, as of an older release, has none. */
  static final Method<Done, MemberStatus.Damage> DAMAGE =
      Method.of("member.damage", Lane.CONTROL, Done.class, MemberStatus.Damage.class);

  /** Sets an encoded {@link RaftImage} aside for the caller, and gives its first piece. */
  static final Method<Export, Piece> EXPORT =
      Method.of("member.export", Lane.BULK, Export.class, Piece.class);

  static final Method<Piece.Wanted, Piece> PIECE =
      Method.of("member.piece", Lane.BULK, Piece.Wanted.class, Piece.class);
  static final Method<SegmentOf, byte[]> SEGMENT =
      Method.of("member.segment", Lane.BULK, SegmentOf.class, byte[].class);

  /** Has a member store a term, unless it has a later one, and then say how far it has got. */
  static final Method<RaiseTerm, MemberStatus> RAISE_TERM =
      Method.of("member.raise-term", Lane.CONTROL, RaiseTerm.class, MemberStatus.class);

  /** Has a member stop vouching for the caller's earlier runs. From version 5 on. */
  static final Method<NewRun, Told> NEW_RUN =
      Method.of("member.new-run", Lane.CONTROL, NewRun.class, Told.class);

  /** From a member that stops, to those that cannot go on without it. From version 5 on. */
  static final Method<Parting, Done> PARTING =
      Method.of("member.parting", Lane.CONTROL, Parting.class, Done.class);

  /** Answered at once by a member whose Raft runs. From version 5 on. */
  static final Method<Done, Pulse> PULSE =
      Method.of("member.pulse", Lane.CONTROL, Done.class, Pulse.class);

  static final Method<Form, Done> FORM =
      Method.of("member.form", Lane.CONTROL, Form.class, Done.class);

  /** Gives the member that will take {@link #RESTORE} the next deltas and events of a backup. */
  static final Method<Inherit, Done> INHERIT =
      Method.of("member.inherit", Lane.BULK, Inherit.class, Done.class);

  /** Gives it the next bytes of the encoded state, which may be larger than a message. */
  static final Method<StatePart, Done> INHERIT_STATE =
      Method.of("member.inherit-state", Lane.BULK, StatePart.class, Done.class);

  /** As {@link #FORM}, but the cluster begins in the state that was handed over. */
  static final Method<Form, Done> RESTORE =
      Method.of("member.restore", Lane.BULK, Form.class, Done.class);

  /** Answered by the leader. */
  static final Method<Done, StandingBy> SPARES =
      Method.of("member.spares", Lane.CONTROL, Done.class, StandingBy.class);

  /** One of format 3's release does not answer, and one of format 4's has none at version 3. */
  static final Method<Done, Digests> DIGESTS =
      Method.of("member.digests", Lane.CONTROL, Done.class, Digests.class);

  static final Method<Node, Done> ADD =
      Method.of("member.add", Lane.CONTROL, Node.class, Done.class);
  static final Method<String, Done> REMOVE =
      Method.of("member.remove", Lane.CONTROL, String.class, Done.class);

  /** What the catalog would be if it were recovered from this member. */
  static final Method<Done, Preview> PREVIEW =
      Method.of("member.preview", Lane.CONTROL, Done.class, Preview.class);

  /** From the member that takes {@link #FORCE}: sends another to its gate first. */
  static final Method<Force, Done> ENLIST =
      Method.of("member.enlist", Lane.CONTROL, Force.class, Done.class);

  static final Method<Force, Done> FORCE =
      Method.of("member.force", Lane.CONTROL, Force.class, Done.class);

  private MemberMethods() {}

  /**
   * Asks for a member's Raft state.
   *
   * @param afterBarrier the member must first commit a new entry, as the leader
   */
  record Export(boolean afterBarrier) {}

  /** The spares that are not needed, by a leader's log that ends here and set its voters there. */
  record StandingBy(Set<String> spares, Position last, long votersIndex) {}

  /**
   * Of some states, by their indexes.
   *
   * @param release the format whose components they cover
   */
  record Digests(int release, Map<Long, Long> byIndex) {}

  record RaiseTerm(UUID clusterId, String sender, long term) {}

  /** A member is about to start Raft, and cannot reach those at these addresses itself. */
  @Since(5)
  record NewRun(String member, List<String> passOnTo) {}

  @Since(5)
  record Told(Set<String> members) {}

  /**
   * For a {@link LeaderWatch}.
   *
   * @param missesLeaderAt where its log ends, if its leader has been silent for too long
   * @param lostPercent the mean of its {@link LostTime}
   */
  @Since(5)
  record Pulse(long term, boolean leads, @Nullable Position missesLeaderAt, int lostPercent) {}

  @Since(5)
  record Parting(String member, RunMemory.Mark mark) {}

  record SegmentOf(UUID clusterId, History.File file, int from) {}

  record Form(UUID clusterId, List<Node> nodes) {
    static Form of(CatalogState state) {
      return new Form(state.clusterId(), List.copyOf(state.nodes().values()));
    }
  }

  record Inherit(Form form, List<DeltaRecord> deltas, List<EventRecord> events) {}

  record StatePart(Form form, int totalBytes, int offset, byte[] bytes) {}

  /** As in a {@link Recovery}. */
  record Preview(
      Position last,
      long keptIndex,
      long lastDelta,
      List<Node> nodes,
      @Nullable String helper,
      long confirmedDelta,
      Map<String, Long> seenLater,
      Set<String> nodesToAsk) {}

  /**
   * Makes a member's whole log the truth.
   *
   * @param expected where its log ended when the operator was told what could be lost
   * @param keptIndex that of the state which it could then reach
   * @param confirmedDelta as in the plan
   * @param orderedAt by the operator's clock, so that no one clock decides the next delta's number
   * @param highestTerm of all the members that answered
   * @param givenUp every other member that any of them knows of
   * @param configured the nodes that the operator has listed
   */
  record Force(
      UUID clusterId,
      Position expected,
      long keptIndex,
      long confirmedDelta,
      Instant orderedAt,
      long highestTerm,
      Map<String, String> voters,
      List<String> givenUp,
      List<Node> configured) {}
}
