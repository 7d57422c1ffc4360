package io.isochron.catalog.raft;

import io.isochron.catalog.wire.ProbeReply;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;

/**
 * A Raft configuration, as addresses by name.
 *
 * @param index the log entry that set it
 * @param former the voters being replaced, whose majority is needed too; empty between changes
 */
public record Voters(long index, Map<String, String> current, Map<String, String> former) {
  static Voters of(long index, RaftConfigurationProto entry) {
    return new Voters(
        index,
        addresses(ProtoUtils.toRaftPeers(entry.getPeersList())),
        addresses(ProtoUtils.toRaftPeers(entry.getOldPeersList())));
  }

  static Voters of(RaftConfiguration configuration) {
    return new Voters(
        configuration.getLogEntryIndex(),
        addresses(configuration.getCurrentPeers()),
        addresses(configuration.getPreviousPeers()));
  }

  private static Map<String, String> addresses(Collection<RaftPeer> peers) {
    Map<String, String> addresses = new TreeMap<>();
    peers.forEach(peer -> addresses.put(peer.getId().toString(), peer.getAddress()));
    return addresses;
  }

  static List<RaftPeer> peers(Map<String, String> addresses) {
    return addresses.entrySet().stream()
        .map(it -> RaftPeer.newBuilder().setId(it.getKey()).setAddress(it.getValue()).build())
        .toList();
  }

  LogEntryProto toEntry(long term) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(ProtoUtils.toRaftPeerProtos(peers(current)))
                .addAllOldPeers(ProtoUtils.toRaftPeerProtos(peers(former))))
        .build();
  }

  ProbeReply.Electorate names() {
    return new ProbeReply.Electorate(index, current.keySet(), former.keySet());
  }

  /** Everyone who has a vote. */
  public Map<String, String> all() {
    Map<String, String> all = new TreeMap<>(former);
    all.putAll(current);
    return all;
  }

  /** Whether these members could have committed an entry that no other voter holds. */
  boolean couldCommitAlone(Set<String> names) {
    return isMajority(names, current) || isMajority(names, former);
  }

  /**
   * Whether the absent, with those known to have lost their data or else any one, are a minority.
   */
  boolean canSpare(Set<String> absent, Set<String> empty) {
    return Stream.of(current, former)
        .allMatch(
            half ->
                half.isEmpty()
                    || count(absent, half) + Math.max(0, count(empty, half) - 1)
                        <= TermFence.mostAbsent(half.size()));
  }

  boolean areTwo() {
    return current.size() == 2 && former.isEmpty();
  }

  boolean hasSameMembers(Voters other) {
    return current.equals(other.current) && former.equals(other.former);
  }

  private static long count(Set<String> names, Map<String, String> voters) {
    return voters.keySet().stream().filter(names::contains).count();
  }

  static boolean isMajority(Set<String> names, Map<String, String> voters) {
    return 2 * count(names, voters) > voters.size();
  }
}
