package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.LostNumbers;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.raft.MemberMethods.Force;
import io.isochron.catalog.recovery.KeptLog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Raft states that no leader made. A bootstrap or a recovery gives one to a single member, and the
 * others copy it at their gates as they would any better log.
 */
final class InitialRaftStates {
  /** Puts a recovered catalog beyond any term and index that the lost members can have reached. */
  private static final long RECOVERY_GAP = 1L << 32;

  /** Two recoveries from copies of one folder must not use the same indexes, which are ids too. */
  private static final long RECOVERY_SPREAD = 1L << 44;

  private InitialRaftStates() {}

  /** The first state of a cluster, built in a replica that is still unformed. */
  static RaftImage formed(Replica replica, List<Node> nodes) {
    Format.adopt(Format.CURRENT, "a new cluster");
    Position first = new Position(1, 1);
    replica
        .apply(
            first.index(),
            Entry.untimed(new Request.Bootstrap(replica.clusterId(), nodes)).encode())
        .accepted();
    return seed(first, members(nodes), replica.snapshot());
  }

  /** The first state of a restored cluster, in a replica on the disk that holds its history. */
  static RaftImage restored(Replica replica, CatalogState state, History.Image history) {
    replica.restore(
        new Replica.Image(new Machine.Image(state, Map.of()), history),
        (file, _) -> {
          throw SqlState.DAMAGED.error(
              "the file %s of the history was not stored whole; look at the disk, and restore again"
                  .formatted(file));
        });
    return seed(
        new Position(1, state.index()),
        members(List.copyOf(state.nodes().values())),
        replica.snapshot());
  }

  /** The state after a recovery, from what it keeps. */
  static RaftImage recovered(KeptLog kept, Force force, Instant now, RandomGenerator random) {
    Replica replica = kept.replica();
    long highestIndex = Math.max(kept.state().index(), kept.witnesses().highestIndex());
    Position position =
        new Position(
            force.highestTerm() + RECOVERY_GAP,
            Math.max(force.expected().index(), highestIndex)
                + RECOVERY_GAP
                + random.nextLong(RECOVERY_SPREAD));
    Request recover =
        kept.recover(
            List.copyOf(force.voters().keySet()),
            force.givenUp(),
            force.configured(),
            force.confirmedDelta(),
            now.isAfter(force.orderedAt()) ? now : force.orderedAt(),
            random);
    Duration lostTime = Duration.between(kept.state().stampedAt(), now);
    replica
        .apply(position.index(), Entry.untimed(recover).beginning(position.term()).encode())
        .accepted();
    Replica.Image image = replica.snapshot();
    CatalogState state = image.machine().state();
    if (state.site().upstream() == null) {
      state = state.withCounters(LostNumbers.unpaced(state, lostTime));
    }
    return seed(
        position,
        force.voters(),
        new Replica.Image(new Machine.Image(state, image.machine().runs()), image.history()));
  }

  static Map<String, String> members(List<Node> nodes) {
    Map<String, String> members = new TreeMap<>();
    nodes.stream()
        .filter(node -> node.role().equals(Node.CATALOG) && !node.spare())
        .forEach(node -> members.put(node.name(), node.address()));
    return members;
  }

  private static RaftImage seed(
      Position position, Map<String, String> voters, Replica.Image image) {
    return new RaftImage(
        position.term(),
        new Snapshot(position, new Voters(position.index(), voters, Map.of()), true, image),
        List.of());
  }
}
