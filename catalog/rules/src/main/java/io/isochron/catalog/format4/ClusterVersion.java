package io.isochron.catalog.format4;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.util.List;

/** The cluster's version: the format that its nodes write, and whose rules they run. */
final class ClusterVersion {
  private ClusterVersion() {}

  /** An entry may have been stamped just before the one that raised the version was applied. */
  static int rulesFor(Entry entry, CatalogState state) {
    return entry.format() < 3 ? entry.format() : Math.max(entry.format(), state.formatVersion());
  }

  /** A start in a newer format follows an upgrade for which every node was stopped. */
  static void noteStart(Draft draft) {
    // An entry of format 1 or 2 does not say which.
    draft.formatVersion = Math.max(draft.formatVersion, Math.max(2, draft.entryFormat));
  }

  /** Stops a node whose release is too old for the state. */
  static void adopt(CatalogState state) {
    if (state.formatVersion() > Format.written()) {
      Format.adopt(state.formatVersion(), "the cluster");
    }
  }

  /** Never asks which release runs it, since every release must come to the same state. */
  static void raise(Draft draft, int version) {
    if (version <= draft.formatVersion) {
      return;
    }
    List<String> behind =
        draft.nodes.values().stream()
            .filter(node -> node.newestFormat() < version)
            .map(Node::name)
            .toList();
    if (!behind.isEmpty()) {
      throw SqlState.UNAVAILABLE.error(
          "the cluster stays at version %d, since these nodes have not started with a release that has version %d: %s; start each with it, or remove it"
              .formatted(draft.formatVersion, version, String.join(", ", behind)));
    }
    if (version >= 5 && draft.writes.values().stream().anyMatch(it -> it.reservation() != null)) {
      throw SqlState.UNAVAILABLE.error(
          "the cluster stays at version %d until a transaction from before its last upgrade has been rolled back; try again"
              .formatted(draft.formatVersion));
    }
    draft.recorder.addByOperator(
        AuditEvent.of(
            "upgrade",
            "cluster " + draft.clusterId,
            "from version %d to %d".formatted(draft.formatVersion, version)));
    if (draft.formatVersion < 4 && version >= 4) {
      Repairs.afterVersion3(draft);
      Generations.shareAll(draft);
    }
    draft.formatVersion = version;
  }

  /** The node may have begun to start, with its old release, before the version was raised. */
  static void requireSupported(Draft draft, Request.Start start) {
    if (draft.entryFormat >= 3 && start.newestFormat() < draft.formatVersion) {
      throw SqlState.NOT_SUPPORTED.error(
          "the cluster is at version %d, and the release of %s has only %d; start it with the cluster's release"
              .formatted(draft.formatVersion, start.node(), start.newestFormat()));
    }
  }
}
