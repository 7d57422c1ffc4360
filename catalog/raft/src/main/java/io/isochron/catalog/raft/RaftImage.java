package io.isochron.catalog.raft;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * All of one member's Raft state but its vote: what is read from its disk at a start, what another
 * member copies, and what is written back before Raft runs.
 *
 * @param entries those after the snapshot, committed or not, as Ratis encodes them
 */
record RaftImage(long term, Snapshot snapshot, List<byte[]> entries) {
  UUID clusterId() {
    return committedState().clusterId();
  }

  RaftImage inTermAtLeast(long other) {
    return new RaftImage(Math.max(term, other), snapshot, entries);
  }

  Stream<LogEntryProto> decodedEntries() {
    return entries.stream().map(RaftImage::decode);
  }

  Position last() {
    return entries.isEmpty()
        ? snapshot.position()
        : Position.of(TermIndex.valueOf(decode(entries.getLast())));
  }

  MemberStatus.Log describe() {
    Voters voters =
        decodedEntries()
            .filter(LogEntryProto::hasConfigurationEntry)
            .map(entry -> Voters.of(entry.getIndex(), entry.getConfigurationEntry()))
            .reduce(snapshot.voters(), (_, later) -> later);
    return new MemberStatus.Log(last(), voters, snapshot.seed() && entries.isEmpty());
  }

  /** That of its snapshot, all of which has committed. */
  CatalogState committedState() {
    return snapshot.replica().machine().state();
  }

  /**
   * The last change of the state that is known to have committed, and the latest term that it can
   * be of. A change of voters ends only once its start has committed, and so has the entry before
   * it that made a voter a spare.
   */
  Position lastCommittedChange() {
    Position committed = new Position(snapshot.position().term(), committedState().index());
    Position demotion = committed;
    Position beforeChange = committed;
    for (LogEntryProto entry : decodedEntries().toList()) {
      if (entry.getConfigurationEntry().getOldPeersCount() > 0) {
        beforeChange = demotion;
      } else if (entry.hasConfigurationEntry()) {
        committed = beforeChange;
      } else if (entry.hasStateMachineLogEntry()
          && Entry.decode(entry.getStateMachineLogEntry().getLogData().toByteArray()).subject()
              instanceof Request.MarkSpare mark
          && mark.spare()) {
        demotion = Position.of(TermIndex.valueOf(entry));
      }
    }
    return committed;
  }

  /** No entry of this term or an earlier one changes this log's state after that index. */
  long endOfTerm(long ended) {
    if (snapshot.position().term() <= ended) {
      return decodedEntries()
          .filter(entry -> entry.getTerm() <= ended)
          .mapToLong(LogEntryProto::getIndex)
          .reduce(snapshot.position().index(), Math::max);
    }
    return committedState().lineage().stretches().stream()
        .filter(stretch -> stretch.term() > ended)
        .mapToLong(Lineage.Stretch::afterIndex)
        .findFirst()
        .orElse(committedState().index());
  }

  static LogEntryProto decode(byte[] entry) {
    try {
      return LogEntryProto.parseFrom(entry);
    } catch (InvalidProtocolBufferException e) {
      throw SqlState.DAMAGED.error("a Raft log entry cannot be decoded", e);
    }
  }
}
