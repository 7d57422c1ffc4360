package io.isochron.catalog.format4;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The catalog's part in a ROLLBACK TO. */
final class Rewinds {
  private Rewinds() {}

  static void rewind(Draft draft, Boot sender, Command.Rewind rewind) {
    OpenWrite write = draft.write(rewind.write());
    if (!write.gateway().equals(sender)) {
      throw SqlState.NOT_PERMITTED.error(
          "only %s, which opened write %d, may take it back to a savepoint"
              .formatted(write.gateway().node(), write.id()));
    }
    if (!Objects.equals(write.label(), rewind.label())) {
      Writes.requireFreeLabel(draft, rewind.label(), write.user());
    }
    // Its gateway does not know which tables a definition has reached by cascade.
    List<Integer> defined = Branches.reshaped(draft.before, write.definitions().edits());
    List<Integer> kept = new ArrayList<>();
    for (int table : write.tables()) {
      // Another connection may be about to send rows to any table of a shared write.
      if (write.shared() || rewind.tables().contains(table) || defined.contains(table)) {
        kept.add(table);
      } else {
        draft.put(draft.table(table).withLock(0));
      }
    }
    draft.recorder.keepAtCommit(write.id(), rewind.events());
    draft.put(
        write
            .withClaim(List.copyOf(kept), rewind.label(), write.shared())
            .withStreams(
                Draft.persistent(write.streams()).minusAll(rewind.streams()),
                Writes.sum(write.staged(), rewind.withdrawn()))
            .withPatches(Draft.persistent(write.patches()).minusAll(rewind.streams())));
  }
}
