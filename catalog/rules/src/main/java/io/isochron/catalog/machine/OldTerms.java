package io.isochron.catalog.machine;

import io.isochron.catalog.state.Node;

/** Keeps the state from growing with every election. */
final class OldTerms {
  /** About 100 KB of the state. */
  private static final int KEPT = 4096;

  private OldTerms() {}

  /** A recovery from a voter that is away would need the terms since it left. */
  static void forget(Draft draft) {
    if (draft.nodes.values().stream().noneMatch(OldTerms::isAbsentVoter)) {
      draft.lineage = draft.lineage.keeping(KEPT);
    }
  }

  private static boolean isAbsentVoter(Node node) {
    return node.role().equals(Node.CATALOG) && !node.spare() && !node.up();
  }
}
