package io.isochron.gateway.read;

import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Constraint.Action;
import io.isochron.core.schema.Constraint.ForeignKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a table's writer has to know of foreign keys, even of those in tables that it cannot see.
 *
 * @param joined the tables at either end of one
 * @param deletingFar those whose ON DELETE reaches beyond the rows that refer to their primary key
 */
record ForeignKeyTies(Set<Integer> joined, Set<Integer> deletingFar) {
  static ForeignKeyTies among(Map<Integer, Table> tables) {
    Set<Integer> joined = new HashSet<>();
    Set<Integer> acting = new HashSet<>();
    List<Reference> actions = new ArrayList<>();
    for (Table table : tables.values().stream().filter(it -> it.droppedAt() == 0).toList()) {
      for (ForeignKey key : table.schema().enforced(ForeignKey.class)) {
        joined.addAll(List.of(table.id(), key.parent()));
        if (key.onDelete() != Action.NO_ACTION && key.onDelete() != Action.RESTRICT) {
          acting.add(key.parent());
          actions.add(new Reference(table, key));
        }
      }
    }

    Set<Integer> deletingFar = new HashSet<>();
    for (Reference action : actions) {
      ForeignKey key = action.key();
      Table parent = tables.get(key.parent());
      boolean isToKey =
          parent != null
              && Set.copyOf(parent.schema().keyIds()).equals(Set.copyOf(key.parentColumns()));
      if (!isToKey || key.onDelete() == Action.CASCADE && acting.contains(action.child().id())) {
        deletingFar.add(key.parent());
      }
    }
    return new ForeignKeyTies(joined, deletingFar);
  }
}
