package io.isochron.catalog.raft;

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
    return snapshot.replica().machine().state().clusterId();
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

  private static LogEntryProto decode(byte[] entry) {
    try {
      return LogEntryProto.parseFrom(entry);
    } catch (InvalidProtocolBufferException e) {
      throw SqlState.DAMAGED.error("a Raft log entry cannot be decoded", e);
    }
  }
}
