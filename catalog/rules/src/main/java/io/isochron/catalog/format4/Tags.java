package io.isochron.catalog.format4;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/** Tags, and what they forbid. They take no delta. */
final class Tags {
  private static final int MOST_TAGS = 10_000;

  private Tags() {}

  static void create(Draft draft, Command.CreateTag create) {
    if (draft.tags.containsKey(create.name())) {
      throw SqlState.DUPLICATE_OBJECT.error("tag \"%s\" already exists".formatted(create.name()));
    }
    if (draft.tags.size() >= MOST_TAGS) {
      throw SqlState.LIMIT_EXCEEDED.error("there are " + MOST_TAGS + " tags; drop some first");
    }
    long delta = create.delta();
    draft.before.requireCommitted(delta);
    List<Table> tables =
        create.tables().isEmpty()
            ? draft.tables.values().stream()
                .filter(table -> table.existsAt(delta) && !Namespace.isTemporary(table.name()))
                .toList()
            : create.tables().stream().distinct().map(draft::table).toList();
    tables.forEach(table -> table.requireRetained(delta));
    // A backup, whose tags have no user, holds every table.
    if (!create.user().isEmpty()
        && tables.stream().map(Table::name).anyMatch(Namespace::isTemporary)) {
      throw SqlState.NOT_SUPPORTED.error("a temporary table cannot be tagged");
    }
    List<Integer> ids = tables.stream().map(Table::id).toList();
    draft.tags =
        draft.tags.plus(
            create.name(), new Tag(create.name(), delta, ids, create.user(), draft.stamp));
  }

  static void drop(Draft draft, Command.DropTag drop) {
    draft.tags = draft.tags.minus(draft.before.tag(drop.name()).name());
    Retention.dropUntagged(draft);
  }

  /** Takes out of each tag the tables that are gone, or that fail a test. */
  static void keepOnly(Draft draft, BiPredicate<Tag, Table> stays) {
    for (Tag tag : draft.tags.values()) {
      List<Integer> left =
          tag.tables().stream()
              .filter(id -> draft.tables.containsKey(id) && stays.test(tag, draft.table(id)))
              .toList();
      if (left.size() < tag.tables().size()) {
        draft.tags =
            draft.tags.plus(
                tag.name(), new Tag(tag.name(), tag.delta(), left, tag.user(), tag.createdAt()));
      }
    }
  }

  /** Refuses to make a table's deltas before {@code floor} unreadable if one of them is tagged. */
  static void requireNoneBefore(Draft draft, Table table, long floor) {
    requireNoneBefore(draft.before, table, floor);
  }

  static void requireNoneBefore(CatalogState state, Table table, long floor) {
    Optional<Tag> oldest = state.oldestTag(table.id());
    if (oldest.isPresent() && oldest.get().delta() < floor) {
      throw SqlState.DEPENDED_ON.error(
          "tag \"%s\" keeps delta %d of \"%s\" readable; drop the tag first"
              .formatted(
                  oldest.get().name(), oldest.get().delta(), LogicalTable.of(state, table).name()));
    }
  }
}
