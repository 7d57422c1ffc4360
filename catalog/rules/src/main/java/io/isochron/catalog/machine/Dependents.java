package io.isochron.catalog.machine;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps views, foreign keys and sequences from naming what is gone. It looks at what is left, and
 * so covers every way of dropping something: a statement, a restore, and a standby's replay.
 */
final class Dependents {
  private enum Mode {
    RESTRICT,
    CASCADE,
    /** No statement has dropped anything, so nothing can be refused and no delta taken. */
    LOST
  }

  private Dependents() {}

  /** Drops what the command has left without its table, column or key, or else refuses it. */
  static void follow(Draft draft, Command.Definition command) {
    for (Table table : draft.tables.values()) {
      for (Constraint.ForeignKey key : table.schema().constraints(Constraint.ForeignKey.class)) {
        requireSameLife(table, draft.tables.get(key.parent()));
      }
    }
    dropOrphans(draft, modeOf(command));
    requireNoSequenceNamed(draft, command);
  }

  /** The same for the views of a table that is about to go. */
  static void dropReaders(Draft draft, Command.DropTable drop) {
    dropViews(draft, id -> id == drop.table(), modeOf(drop));
  }

  private static Mode modeOf(Command.Definition command) {
    return cascades(command) ? Mode.CASCADE : Mode.RESTRICT;
  }

  /** Drops whatever names a table that has gone with no statement. */
  static void followLoss(Draft draft) {
    dropViews(draft, draft.state()::isPurged, Mode.LOST);
    dropOrphans(draft, Mode.LOST);
    List<String> missing =
        draft.views.values().stream()
            .flatMap(it -> it.views().keySet().stream())
            .filter(it -> !draft.views.containsKey(it))
            .toList();
    Views.drop(draft, new Command.DropViews(missing, true));
  }

  private static void dropViews(Draft draft, IntPredicate isGone, Mode mode) {
    for (View view : draft.views.values()) {
      for (int id : view.allTables().filter(isGone::test).limit(1).toList()) {
        if (mode == Mode.RESTRICT) {
          throw Views.dependedOn("table \"" + draft.before.nameOf(Securable.table(id)) + '"', view);
        }
        Views.drop(draft, new Command.DropViews(List.of(view.name()), true));
      }
    }
  }

  private static void dropOrphans(Draft draft, Mode mode) {
    for (Table table : draft.tables.values()) {
      orphanedKeys(draft, table).forEach(key -> dropKey(draft, draft.table(table.id()), key, mode));
    }
    for (Sequence sequence : orphanedSequences(draft)) {
      if (mode == Mode.LOST && draft.tables.values().stream().anyMatch(it -> uses(it, sequence))) {
        SequenceRules.put(draft, sequence.withOwner(null));
      } else {
        SequenceRules.drop(draft, sequence, mode != Mode.RESTRICT);
      }
    }
  }

  private static void dropKey(Draft draft, Table table, Constraint.ForeignKey key, Mode mode) {
    switch (mode) {
      case RESTRICT ->
          throw SqlState.DEPENDED_ON.error(
              "cannot drop what constraint %s on table %s depends on; drop that constraint first, or add CASCADE"
                  .formatted(key.name(), table.name()));
      case CASCADE ->
          Constraints.change(
              draft,
              new Command.ChangeConstraints(
                  table.id(), new ConstraintChange.Drop(key.name(), false)));
      case LOST -> {
        Table.Columns last = table.schemas().getLast();
        Schema schema =
            last.schema()
                .withConstraints(
                    last.schema().constraints().stream().filter(it -> !it.equals(key)).toList());
        draft.put(
            table.withColumns(last.withSchema(last.since(), schema)).changedBy(table.lastDelta()));
      }
    }
  }

  private static boolean uses(Table table, Sequence sequence) {
    return table.droppedAt() == 0
        && table.schema().defaults().values().stream().anyMatch(it -> it.uses(sequence.id()));
  }

  /** The foreign keys of a living table that have nothing to refer to. */
  private static List<Constraint.ForeignKey> orphanedKeys(Draft draft, Table table) {
    return table.schema().constraints(Constraint.ForeignKey.class).stream()
        .filter(key -> table.droppedAt() == 0 && !hasParent(draft, key))
        .toList();
  }

  /** The sequences whose columns are gone. */
  private static List<Sequence> orphanedSequences(Draft draft) {
    return draft.sequences.byName().values().stream()
        .filter(it -> it.ownedBy() != null && !exists(draft, it.ownedBy()))
        .toList();
  }

  private static void requireSameLife(Table child, @Nullable Table parent) {
    if (parent != null
        && Namespace.isTemporary(child.name()) != Namespace.isTemporary(parent.name())) {
      throw SqlState.INVALID_TABLE_DEFINITION.error(
          "a foreign key cannot join a temporary table and a permanent one");
    }
  }

  private static void requireNoSequenceNamed(Draft draft, Command.Definition command) {
    String name =
        switch (command) {
          case Command.CreateTable create -> create.name();
          case Command.CreateView create -> create.view().name();
          default -> null;
        };
    if (name != null && draft.sequences.byName().containsKey(name)) {
      throw SqlState.DUPLICATE_TABLE.error("relation \"%s\" already exists".formatted(name));
    }
  }

  static boolean cascades(Command.Definition command) {
    return switch (command) {
      case Command.DropTable drop -> drop.cascade();
      case Command.DropSequences drop -> drop.cascade();
      case Command.RebuildTable rebuild -> rebuild.cascade();
      case Command.ChangeColumns it ->
          it.change() instanceof ColumnChange.Drop drop && drop.cascade();
      case Command.ChangeConstraints it ->
          it.change() instanceof ConstraintChange.Drop drop && drop.cascade();
      default -> false;
    };
  }

  static boolean exists(Draft draft, Sequence.Owner column) {
    Table table = draft.tables.get(column.table());
    return table != null
        && table.droppedAt() == 0
        && table.schema().columns().stream().anyMatch(it -> it.id() == column.column());
  }

  private static boolean hasParent(Draft draft, Constraint.ForeignKey key) {
    Table parent = draft.tables.get(key.parent());
    return parent != null
        && parent.droppedAt() == 0
        && parent.schema().identifiesRowsBy(key.parentColumns());
  }

  /** Has the foreign keys and sequences that name a table's columns follow them to other ids. */
  static void move(Draft draft, int from, int to, IntUnaryOperator columns) {
    for (Reference reference : Reference.declaredTo(from, draft.tables.values())) {
      Schema schema = draft.table(reference.child().id()).schema();
      List<Constraint> all = new ArrayList<>(schema.constraints());
      all.set(all.indexOf(reference.key()), reference.key().withParent(to, columns));
      Constraints.reshape(draft, reference.child().id(), schema.withConstraints(List.copyOf(all)));
    }
    for (Sequence sequence : draft.sequences.byName().values()) {
      Sequence.Owner owner = sequence.ownedBy();
      if (owner != null && owner.table() == from) {
        SequenceRules.put(
            draft, sequence.withOwner(new Sequence.Owner(to, columns.applyAsInt(owner.column()))));
      }
    }
  }
}
