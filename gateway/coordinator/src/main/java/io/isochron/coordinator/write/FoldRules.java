package io.isochron.coordinator.write;

import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis;
import io.isochron.core.schema.Column;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a write's changes to one table are to be folded.
 *
 * @param patches the table's streams that were filled from the committed rows, by id
 * @param filled those that were made whole before any part could be seen, as the patches that they
 *     are where they follow one
 * @param wasReadAlone whether a statement relied on its rows before any part could be seen
 * @param needsGateway whether it takes more than the patches and the present, constant defaults
 */
record FoldRules(
    Table table,
    Map<Long, Patch> patches,
    Map<Long, Patch> filled,
    boolean wasReadAlone,
    boolean needsGateway) {

  static FoldRules of(Table table, StagedChanges.Streams streams, @Nullable WriteBasis alone) {
    Map<Long, Patch> patches = new TreeMap<>(streams.patches());
    patches.values().removeIf(patch -> patch.table() != table.id());
    Map<Long, Patch> filled = new TreeMap<>();
    if (alone != null) {
      alone.filled().forEach((stream, how) -> filled.put(stream, how.asPatchOf(table.schema())));
      filled.values().removeIf(patch -> patch.table() != table.id());
    }
    boolean wasReadAlone = alone != null && alone.readTables().contains(table.id());
    boolean hasOtherDefaults =
        patches.entrySet().stream()
            .anyMatch(
                it ->
                    it.getValue().generatesKeys()
                        || !Collections.disjoint(
                            table.schema().defaults().keySet(), it.getValue().kept())
                        || streams.formerDefaults().of(table.id(), it.getKey()).isPresent());
    return new FoldRules(
        table,
        patches,
        filled,
        wasReadAlone,
        wasReadAlone || !filled.isEmpty() || hasOtherDefaults);
  }

  /** False if the last change to each key is its final row. */
  boolean hasWork() {
    return needsGateway || patches.values().stream().anyMatch(it -> !it.kept().isEmpty());
  }

  /** Whether some upserts count only if they are not late. */
  boolean isConditional() {
    return table.schema().newerBy() != 0
        && patches.values().stream().anyMatch(Patch::isConditional);
  }

  /** The ids of the NOT NULL columns that some patch has left out, ascending. */
  int[] required() {
    return table.schema().columns().stream()
        .filter(Column::notNull)
        .mapToInt(Column::id)
        .filter(id -> patches.values().stream().anyMatch(it -> it.kept().contains(id)))
        .sorted()
        .toArray();
  }
}
