package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConstraintChange;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** The definitions of sequences. They take no delta, unless a column loses its default with one. */
final class SequenceRules {
  private static final int MOST = 20_000;

  private SequenceRules() {}

  static void create(Draft draft, Command.CreateSequence create) {
    requireFreeName(draft, create.name());
    if (draft.sequences.byName().size() >= MOST) {
      throw SqlState.LIMIT_EXCEEDED.error("there are " + MOST + " sequences; drop some first");
    }
    int id = Counters.create(draft, Sequences.Counter.startingAt(create.options().start()));
    put(
        draft,
        new Sequence(id, create.name(), create.options(), id, existing(draft, create.ownedBy())));
  }

  static void alter(Draft draft, Command.AlterSequence alter) {
    Sequence old = named(draft, alter.known().name());
    if (!old.equals(alter.known())) {
      throw SqlState.ROLLED_BACK.error(
          "sequence \"%s\" has been changed meanwhile; try again".formatted(old.name()));
    }
    if (!alter.name().equals(old.name())) {
      requireFreeName(draft, alter.name());
    }
    Sequence.Options options = alter.options();
    long at = requireNonNullElse(alter.restart(), draft.sequences.counterOf(old).last());
    if (at < options.min() || at > options.max()) {
      throw SqlState.INVALID_PARAMETER.error(
          at < options.min()
              ? "RESTART value (%d) cannot be less than MINVALUE (%d)".formatted(at, options.min())
              : "RESTART value (%d) cannot be greater than MAXVALUE (%d)"
                  .formatted(at, options.max()));
    }
    int counter = old.counter();
    if (alter.restart() != null) {
      counter = Counters.create(draft, LostNumbers.setAhead(draft, old, at, false));
    } else if (!options.equals(old.options())) {
      counter = Counters.create(draft, draft.sequences.counterOf(old));
    }
    remove(draft, old);
    put(
        draft,
        new Sequence(old.id(), alter.name(), options, counter, existing(draft, alter.ownedBy())));
  }

  static void drop(Draft draft, Command.DropSequences drop) {
    for (String name : drop.names()) {
      drop(draft, named(draft, name), drop.cascade());
    }
  }

  static void drop(Draft draft, Sequence sequence, boolean cascade) {
    Views.makeWayFor(draft, sequence, cascade);
    for (Table table : draft.tables.values()) {
      for (var computed : table.schema().defaults().entrySet()) {
        if (table.droppedAt() == 0 && computed.getValue().uses(sequence.id())) {
          String column = table.schema().column(computed.getKey()).name();
          if (!cascade || computed.getValue().isIdentity()) {
            throw SqlState.DEPENDED_ON.error(
                "cannot drop sequence %s because column %s of table %s requires it"
                    .formatted(sequence.name(), column, table.name()));
          }
          Constraints.change(
              draft,
              new Command.ChangeConstraints(
                  table.id(), new ConstraintChange.SetDefault(column, null, null)));
        }
      }
    }
    remove(draft, sequence);
    Ownership.forget(draft, sequence.securable());
  }

  static Sequence named(Draft draft, String name) {
    Sequence sequence = draft.sequences.byName().get(name);
    if (sequence == null) {
      throw SqlState.UNDEFINED_TABLE.error("sequence \"%s\" does not exist".formatted(name));
    }
    return sequence;
  }

  private static Sequence.@Nullable Owner existing(Draft draft, Sequence.@Nullable Owner owner) {
    if (owner != null && !Dependents.exists(draft, owner)) {
      throw SqlState.ROLLED_BACK.error(
          "the sequence's column has been dropped meanwhile; try again");
    }
    return owner;
  }

  private static void requireFreeName(Draft draft, String name) {
    if (draft.before.hasRelation(name)) {
      throw SqlState.DUPLICATE_TABLE.error("relation \"%s\" already exists".formatted(name));
    }
  }

  static void put(Draft draft, Sequence sequence) {
    draft.sequences =
        draft.sequences.withDefinitions(
            Draft.persistent(draft.sequences.byName()).plus(sequence.name(), sequence));
  }

  private static void remove(Draft draft, Sequence sequence) {
    draft.sequences =
        draft.sequences.withDefinitions(
            Draft.persistent(draft.sequences.byName()).minus(sequence.name()));
  }
}
