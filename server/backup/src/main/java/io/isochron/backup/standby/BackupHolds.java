package io.isochron.backup.standby;

import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.error.SqlState;
import java.util.Collections;
import java.util.Map;

/**
 * A primary does not know of a backup of its standby, so the standby waits where it would refuse.
 */
final class BackupHolds {
  private BackupHolds() {}

  /** Refuses a batch that would take away what a running backup of this cluster is reading. */
  static void requireKeptBy(StreamRecord.Begin batch, CatalogState state) {
    for (Tag tag : state.tags().values()) {
      if (tag.user().isEmpty() && takesAway(batch, tag)) {
        throw SqlState.DEPENDED_ON.error(
            "a purge or a truncation waits for a backup of this standby, whose tag is "
                + tag.name());
      }
    }
  }

  private static boolean takesAway(StreamRecord.Begin batch, Tag tag) {
    return !Collections.disjoint(batch.purged(), tag.tables())
        || batch.commits().stream()
            .filter(it -> it.definitions().length > 0)
            .flatMap(
                it ->
                    Redefinition.ofCompressed(it.definitions())
                        .edits()
                        .tables()
                        .entrySet()
                        .stream())
            .filter(it -> tag.tables().contains(it.getKey()))
            .map(Map.Entry::getValue)
            .anyMatch(it -> it.fate() == Edits.Fate.PURGED || it.truncatedTo() > tag.delta());
  }
}
