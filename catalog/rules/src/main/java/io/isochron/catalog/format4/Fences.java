package io.isochron.catalog.format4;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Suspect;
import java.util.List;
import java.util.stream.Stream;

/** Remembers the outvoted copies until they are fenced, whoever leads by then. */
final class Fences {
  private Fences() {}

  static void note(Draft draft, Command.NoteFence note) {
    draft.lastFence = draft.index;
    for (Node node : draft.nodes.values()) {
      List<Suspect> suspects =
          Stream.concat(node.suspects().stream(), note.outvoted().stream())
              .filter(it -> it.node().equals(node.name()) && !note.cleared().contains(it))
              .distinct()
              .toList();
      if (!suspects.equals(node.suspects())) {
        draft.put(node.withSuspects(suspects));
      }
    }
  }
}
