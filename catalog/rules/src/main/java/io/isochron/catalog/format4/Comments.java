package io.isochron.catalog.format4;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Comments. They take no delta, and have no history. */
final class Comments {
  private static final int MOST_CHARACTERS = 10_000;

  /** A node that starts gets the whole state in one message. */
  private static final int MOST_CHARACTERS_OF_ALL = 4_000_000;

  private Comments() {}

  static void set(Draft draft, Command.SetComment set) {
    Comment comment = set.comment();
    Ownership.requireSame(draft, set.thing(), Map.of(set.thing(), set.name()));
    if (!exists(draft.before, set.thing(), comment)) {
      throw (comment.part() == Comment.Part.COLUMN
              ? SqlState.UNDEFINED_COLUMN
              : SqlState.UNDEFINED_OBJECT)
          .error(
              "%s \"%s\" of relation \"%s\" does not exist"
                  .formatted(
                      comment.part().name().toLowerCase(Locale.ROOT), comment.name(), set.name()));
    }
    List<Comment> all = new ArrayList<>(draft.comments.getOrDefault(set.thing(), List.of()));
    all.removeIf(it -> it.isOn(comment.part(), comment.name()));
    if (!comment.text().isEmpty()) {
      all.add(comment);
    }
    put(draft, set.thing(), all);
    long total =
        draft.comments.values().stream()
            .flatMap(List::stream)
            .mapToLong(it -> it.text().length())
            .sum();
    if (comment.text().length() > MOST_CHARACTERS || total > MOST_CHARACTERS_OF_ALL) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a comment can have at most %d characters, and all of them %d"
              .formatted(MOST_CHARACTERS, MOST_CHARACTERS_OF_ALL));
    }
  }

  /**
   * Keeps the comments with what a definition has renamed, and drops those of what it has dropped.
   */
  static void follow(Draft draft, Command.Definition command) {
    if (draft.comments.isEmpty()) {
      return;
    }
    if (command instanceof Command.ChangeColumns change
        && change.change() instanceof ColumnChange.Rename rename) {
      Securable table = Securable.table(change.table());
      put(
          draft,
          table,
          draft.comments.getOrDefault(table, List.of()).stream()
              .map(
                  it ->
                      it.isOn(Comment.Part.COLUMN, rename.from())
                          ? new Comment(it.part(), rename.to(), it.text())
                          : it)
              .toList());
    }

    if (command instanceof Command.RebuildTable rebuild) {
      put(
          draft,
          Securable.table(Diffs.removed(draft.tables, draft.before.tables()).getFirst()),
          draft.comments.getOrDefault(Securable.table(rebuild.table()), List.of()));
    }
    forgetGone(draft);
  }

  static void forgetGone(Draft draft) {
    CatalogState now = draft.state();
    draft.comments.forEach(
        (thing, all) -> {
          List<Comment> kept = all.stream().filter(it -> exists(now, thing, it)).toList();
          if (kept.size() < all.size()) {
            put(draft, thing, kept);
          }
        });
  }

  private static boolean exists(CatalogState state, Securable thing, Comment comment) {
    String name = state.findName(thing).orElse(null);
    if (name == null
        || thing.kind() == Securable.Kind.SCHEMA && state.access().findSchema(name).isEmpty()) {
      return false;
    }
    if (thing.kind() == Securable.Kind.TABLE) {
      Table table = requireNonNull(state.tables().get(thing.id()));
      return table.droppedAt() == 0
          && switch (comment.part()) {
            case WHOLE -> true;
            case COLUMN -> has(table.schema().columns(), comment.name());
            case CONSTRAINT -> hasConstraint(table.schema(), comment.name());
            case INDEX ->
                hasConstraint(table.schema(), comment.name())
                    || table.indexes().stream()
                        .anyMatch(it -> state.access().bareName(it.name()).equals(comment.name()));
          };
    }
    return comment.part() == Comment.Part.WHOLE
        || comment.part() == Comment.Part.COLUMN
            && thing.kind() == Securable.Kind.VIEW
            && has(requireNonNull(state.views().get(name)).columns(), comment.name());
  }

  /** The key of a table of an earlier format is not among its constraints. */
  private static boolean hasConstraint(Schema schema, String name) {
    return schema.constraint(name).isPresent()
        || name.endsWith("_pkey")
            && !schema.hasHiddenKey()
            && schema.constraints(Constraint.PrimaryKey.class).isEmpty();
  }

  private static boolean has(List<Column> columns, String name) {
    return columns.stream().anyMatch(it -> it.name().equals(name));
  }

  private static void put(Draft draft, Securable thing, List<Comment> all) {
    draft.comments =
        all.isEmpty() ? draft.comments.minus(thing) : draft.comments.plus(thing, List.copyOf(all));
  }
}
