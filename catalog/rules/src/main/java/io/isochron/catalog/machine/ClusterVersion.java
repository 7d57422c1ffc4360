package io.isochron.catalog.machine;

import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.SqlState;
import java.util.List;

/** The cluster's version: the format that its nodes write. */
final class ClusterVersion {
  private ClusterVersion() {}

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
    draft.recorder.addByOperator(
        AuditEvent.of(
            "upgrade",
            "cluster " + draft.clusterId,
            "from version %d to %d".formatted(draft.formatVersion, version)));
    draft.formatVersion = version;
  }

  /** The node may have begun to start, with its old release, before the version was raised. */
  static void requireSupported(Draft draft, Request.Start start) {
    if (start.newestFormat() < draft.formatVersion) {
      throw SqlState.NOT_SUPPORTED.error(
          "the cluster is at version %d, and the release of %s has only %d; start it with the cluster's release"
              .formatted(draft.formatVersion, start.node(), start.newestFormat()));
    }
  }
}
