package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/** Changes to a table's constraints and defaults, which are part of its schema at each delta. */
final class Constraints {
  private Constraints() {}

  static void change(Draft draft, Command.ChangeConstraints command) {
    Table table = draft.livingTable(command.table());
    Schema schema = table.schema();
    List<Constraint> all = new ArrayList<>(schema.constraints());
    switch (command.change()) {
      case ConstraintChange.Add(Constraint added) -> {
        requireFreeName(table, added.name());
        all.add(added);
        if (added instanceof Constraint.Unique) {
          createIndex(draft, table, added);
        } else if (added instanceof Constraint.ForeignKey key) {
          announceToParent(draft, key);
        }
      }
      case ConstraintChange.Drop(String name, _) -> {
        Constraint dropped = named(table, name);
        all.remove(dropped);
        dropIndex(draft, table, dropped);
      }
      case ConstraintChange.Rename(String from, String to) -> {
        Constraint old = named(table, from);
        requireFreeName(table, to);
        Constraint renamed = old.with(to, id -> id);
        all.set(all.indexOf(old), renamed);
        dropIndex(draft, table, old);
        if (old instanceof Constraint.Unique) {
          createIndex(draft, table, renamed);
        }
      }
      case ConstraintChange.Validate(String name) ->
          all.set(all.indexOf(named(table, name)), validated(named(table, name)));
      case ConstraintChange.Enforce(String name, boolean enforced) -> {
        Constraint.ForeignKey key = switchable(table, name);
        all.set(all.indexOf(key), key.withEnforcement(enforced));
        if (enforced) {
          announceToParent(draft, key);
        }
      }
      case ConstraintChange.SetNewerBy(String column) ->
          schema = schema.withNewerBy(column == null ? 0 : table.column(column).id());
      case ConstraintChange.SetDefault set ->
          schema = schema.withDefault(table.column(set.column()), set.constant(), set.computed());
    }
    reshape(draft, table.id(), schema.withConstraints(List.copyOf(all)));
  }

  /** Gives a table a schema with the same columns, from the draft's delta on. */
  static void reshape(Draft draft, int id, Schema schema) {
    Table table = draft.livingTable(id);
    Writes.requireUnlocked(draft, table);
    Table.Columns last = table.schemas().getLast();
    draft.put(table.withColumns(last.withSchema(draft.nextDelta(), schema)));
    Columns.requireRoom(draft);
    draft.makeDelta(draft.index, null, User.ADMIN, List.of(table.name()), 0, null);
  }

  /** The parent's new schema refuses a delete that was planned without this key. */
  private static void announceToParent(Draft draft, Constraint.ForeignKey key) {
    reshape(draft, key.parent(), draft.livingTable(key.parent()).schema());
  }

  static Constraint.ForeignKey switchable(Table table, String name) {
    if (named(table, name) instanceof Constraint.ForeignKey key) {
      return key;
    }
    throw SqlState.WRONG_OBJECT_TYPE.error(
        "constraint \"%s\" is not a foreign key".formatted(name));
  }

  private static Constraint validated(Constraint constraint) {
    if (constraint.notEnforced()) {
      throw SqlState.UNAVAILABLE.error("cannot validate NOT ENFORCED constraint");
    }
    return switch (constraint) {
      case Constraint.Check check ->
          new Constraint.Check(check.name(), check.condition(), true, false);
      case Constraint.ForeignKey key -> key.asValidated();
      case Constraint.PrimaryKey _, Constraint.Unique _ ->
          throw SqlState.WRONG_OBJECT_TYPE.error(
              "constraint \"%s\" is not a foreign key or check constraint"
                  .formatted(constraint.name()));
    };
  }

  private static void createIndex(Draft draft, Table table, Constraint unique) {
    List<String> names =
        unique.columns().stream().map(id -> table.schema().column(id).name()).toList();
    Indexes.create(
        draft, new Command.CreateIndex(table.id(), draft.before.indexName(table, unique), names));
  }

  private static void dropIndex(Draft draft, Table table, Constraint constraint) {
    if (constraint instanceof Constraint.Unique) {
      Indexes.drop(
          draft, new Command.DropIndexes(List.of(draft.before.indexName(table, constraint))));
    }
  }

  private static Constraint named(Table table, String name) {
    return table
        .schema()
        .constraint(name)
        .orElseThrow(
            () ->
                SqlState.UNDEFINED_OBJECT.error(
                    "constraint \"%s\" of relation \"%s\" does not exist"
                        .formatted(name, table.name())));
  }

  private static void requireFreeName(Table table, String name) {
    if (table.schema().constraint(name).isPresent()) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "constraint \"%s\" for relation \"%s\" already exists".formatted(name, table.name()));
    }
  }

  /** For {@code sys.events}. */
  static String words(ConstraintChange change) {
    return switch (change) {
      case ConstraintChange.Add add -> "add constraint " + add.constraint().name();
      case ConstraintChange.Drop drop -> "drop constraint " + drop.name();
      case ConstraintChange.Rename it -> "rename constraint " + it.from() + " to " + it.to();
      case ConstraintChange.Validate it -> "validate constraint " + it.name();
      case ConstraintChange.Enforce it ->
          (it.enforced() ? "enforce" : "stop enforcing") + " constraint " + it.name();
      case ConstraintChange.SetNewerBy it ->
          "newer_by: " + (it.column() == null ? "none" : it.column());
      case ConstraintChange.SetDefault it ->
          (it.constant() == null && it.computed() == null ? "drop" : "set")
              + " the default of "
              + it.column();
    };
  }
}
