package io.isochron.backup;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.machine.RestoredState;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A whole backup as of one of its earlier deltas. It has the rows of every delta, but only the last
 * definitions, so this goes back no further than the last change to those.
 */
final class EarlierContents {
  private static final Pattern DEFINES_NOTHING =
      Pattern.compile(
          "write|restore_table|revert_delta|create_tag|truncate_history|upgrade|\\w+_(node|consumer)");

  private EarlierContents() {}

  /** Refuses a delta that it cannot give exactly. */
  static Contents of(BackupLocation place, Contents whole, long delta) {
    CatalogState state = whole.state();
    state.requireCommitted(delta);
    for (Table table : state.tables().values()) {
      long oldest = whole.table(table.id()).history().horizon();
      oldest = Math.max(oldest, whole.table(table.id()).history().floor());
      if (oldest > delta) {
        throw SqlState.INVALID_PARAMETER.error(
            "the history of \"%s\" was archived or truncated up to delta %d"
                .formatted(table.name(), oldest));
      }
    }
    Map<String, Long> lastChanges = new HashMap<>();
    Instant until = state.stampedAt();
    for (Contents.Blob blob : whole.deltas().reversed()) {
      for (DeltaRecord record : place.deltas(blob).reversed()) {
        if (record.delta() > delta) {
          requireNoDefinition(
              requireNonNullElse(record.kind(), "change of unknown kind"), record.delta());
          until = record.committedAt();
        } else {
          record.tables().forEach(name -> lastChanges.putIfAbsent(name, record.delta()));
        }
      }
    }
    long lastEvent = state.audit().lastEvent();
    for (Contents.Blob blob : whole.events().reversed()) {
      for (EventRecord event : place.events(blob).reversed()) {
        if (event.latestDelta() > delta) {
          requireNoDefinition(event.action().kind(), event.latestDelta());
          lastEvent = event.number() - 1;
        }
      }
    }
    var position = new StreamPosition(state.clusterId(), delta, lastEvent, until);
    return new Contents(
        RestoredState.asOf(state, position, lastChanges),
        whole.deltas(),
        whole.tables(),
        whole.events(),
        whole.serial());
  }

  private static void requireNoDefinition(String kind, long delta) {
    if (!DEFINES_NOTHING.matcher(kind).matches()) {
      throw SqlState.INVALID_PARAMETER.error(
          "a whole backup cannot undo the %s at delta %d".formatted(kind, delta));
    }
  }
}
