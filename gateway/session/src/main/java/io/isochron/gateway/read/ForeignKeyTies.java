package io.isochron.gateway.read;

import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Constraint.ForeignKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a table's writer has to know of foreign keys, even of those in tables that it cannot see.
 */
final class ForeignKeyTies {
  private ForeignKeyTies() {}

  /** The tables at either end of an enforced one. */
  static Set<Integer> among(Map<Integer, Table> tables) {
    Set<Integer> joined = new HashSet<>();
    for (Table table : tables.values().stream().filter(it -> it.droppedAt() == 0).toList()) {
      for (ForeignKey key : table.schema().enforced(ForeignKey.class)) {
        joined.addAll(List.of(table.id(), key.parent()));
      }
    }
    return joined;
  }
}
