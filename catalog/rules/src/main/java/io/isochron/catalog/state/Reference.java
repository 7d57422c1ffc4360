package io.isochron.catalog.state;

import io.isochron.core.schema.Constraint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A foreign key, with the table that has it. */
public record Reference(Table child, Constraint.ForeignKey key) {
  /** The foreign keys of living tables that refer to a table. */
  public static List<Reference> to(int parent, Collection<Table> tables) {
    List<Reference> found = new ArrayList<>();
    for (Table table : tables) {
      for (Constraint constraint : table.schema().constraints()) {
        if (constraint instanceof Constraint.ForeignKey key
            && key.parent() == parent
            && table.droppedAt() == 0) {
          found.add(new Reference(table, key));
        }
      }
    }
    return found;
  }
}
