package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Staged;
import io.isochron.core.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The step that saves a write. */
final class Commits {
  private Commits() {}

  static void commit(Draft draft, Boot sender, Command.Commit commit) {
    OpenWrite write = end(draft, sender, commit.write());

    List<Staged> staged = Staged.withChunks(Writes.sum(write.staged(), commit.own()));
    if (!write.streams().isEmpty()) {
      rollBack(draft, write, "one of its streams was still running");
      return;
    }
    if (!isSealedExactly(draft, write, staged, commit.seals())) {
      rollBack(draft, write, "what was sealed is not what its streams sent");
      return;
    }

    FailureDomains domains = draft.domains();
    PendingChanges changes = new PendingChanges(draft, write);
    Map<List<Boot>, List<String>> names = new HashMap<>();
    for (Command.Seal seal : commit.seals()) {
      Staged part = seal.staged();
      List<String> sealers =
          names.computeIfAbsent(seal.sealers(), _ -> sealersInTwoDomains(draft, domains, seal));
      changes.add(
          part.table(),
          part.shard(),
          previous ->
              new Change(draft.nextDelta(), previous, write.id(), part.manifest(), sealers));
    }
    changes.commit(commit.fingerprint());
    draft.countLeftOut(commit.leftOut(), commit.leftOutOfSeals());
  }

  /** Ends a write at the wish of its own gateway. */
  static OpenWrite end(Draft draft, Boot sender, long id) {
    OpenWrite write = draft.write(id);
    if (!write.gateway().equals(sender)) {
      throw SqlState.NOT_PERMITTED.error(
          "only %s, which opened write %d, may commit it"
              .formatted(write.gateway().node(), write.id()));
    }
    Writes.end(draft, write);
    draft.recorder.actFor(write.actors());
    return write;
  }

  /**
   * One seal for each staged shard, with its manifest, and only for tables that the write holds.
   */
  private static boolean isSealedExactly(
      Draft draft, OpenWrite write, List<Staged> staged, List<Command.Seal> seals) {
    return seals.size() == staged.size()
        && Writes.sum(List.of(), seals.stream().map(Command.Seal::staged).toList()).equals(staged)
        && staged.stream()
            .allMatch(
                part ->
                    write.holds(part.table())
                        && part.shard() >= 0
                        && part.shard() < write.shardCount(part.table(), draft.before.tables()));
  }

  /** A sealer that has restarted since may have come back with an old or an empty disk. */
  private static List<String> sealersInTwoDomains(
      Draft draft, FailureDomains domains, Command.Seal seal) {
    List<Node> sealers =
        seal.sealers().stream()
            .distinct()
            .filter(draft.before::isCurrent)
            .map(boot -> draft.node(boot.node()))
            .toList();
    if (!domains.areSpread(sealers)) {
      throw SqlState.UNAVAILABLE.error(
          "shard %d of table \"%s\" is not on the disks of two %s, because a node that sealed it has restarted or left; seal it again"
              .formatted(
                  seal.staged().shard(),
                  draft.table(seal.staged().table()).name(),
                  domains.plural(draft.nodes.values())));
    }
    return sealers.stream().map(Node::name).toList();
  }

  private static void rollBack(Draft draft, OpenWrite write, String reason) {
    draft.refuseKeepingChanges(
        SqlState.ROLLED_BACK.error(
            "write %d was rolled back because %s; nothing was saved"
                .formatted(write.id(), reason)));
  }
}
