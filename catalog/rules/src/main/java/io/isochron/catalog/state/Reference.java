package io.isochron.catalog.state;

import io.isochron.core.schema.Constraint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A foreign key, with the table that has it. */
public record Reference(Table child, Constraint.ForeignKey key) {
  /** The enforced foreign keys of living tables that refer to a table. */
  public static List<Reference> to(int parent, Collection<Table> tables) {
    return declaredTo(parent, tables).stream().filter(it -> !it.key.notEnforced()).toList();
  }

  /** The same with those that are not enforced. */
  public static List<Reference> declaredTo(int parent, Collection<Table> tables) {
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

  /**
   * A foreign key that a generation had, as it is after any renames and rebuilds of its table.
   * Nothing if either has been dropped, or the key is no longer enforced.
   */
  public static Optional<Reference> asItIs(
      CatalogState state, int generation, Constraint.ForeignKey key) {
    Table then = state.tables().get(generation);
    if (then == null) {
      return Optional.empty();
    }
    LogicalTable child = LogicalTable.of(state, then);
    return child.latest().schema().constraints(Constraint.ForeignKey.class).stream()
        .filter(it -> child.isLiving() && rule(it).equals(rule(key)))
        .filter(
            it ->
                IntStream.range(0, key.columns().size())
                    .allMatch(
                        nth ->
                            child.heirsOf(then, key.columns().get(nth)).stream()
                                .anyMatch(heir -> heir.id() == it.columns().get(nth))))
        .min(Comparator.comparing(it -> !it.name().equals(key.name())))
        .map(it -> new Reference(child.latest(), it));
  }

  private static Constraint.ForeignKey rule(Constraint.ForeignKey key) {
    return key.asValidated().with("", _ -> 0);
  }
}
