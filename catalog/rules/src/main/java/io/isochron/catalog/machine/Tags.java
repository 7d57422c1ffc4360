package io.isochron.catalog.machine;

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
    long delta = create.delta();
    List<Table> tables = tablesOf(draft.before, create, create.seal() != null);
    if (create.seal() != null) {
      Seals.requireFitting(create.seal(), tables);
    }
    List<Integer> ids = tables.stream().map(Table::id).toList();
    draft.tags =
        draft.tags.plus(
            create.name(),
            new Tag(create.name(), delta, ids, create.user(), draft.stamp, create.seal()));
  }

  /** Those that a new tag would keep, unless it must be refused. */
  static List<Table> tablesOf(CatalogState state, Command.CreateTag create, boolean isSealed) {
    if (state.tags().containsKey(create.name())) {
      throw SqlState.DUPLICATE_OBJECT.error("tag \"%s\" already exists".formatted(create.name()));
    }
    // Sealed tags never go, so they must not use up the room of the others, which backups need.
    if (state.tags().size() >= MOST_TAGS
        && state.tags().values().stream().filter(it -> isSealed == (it.seal() != null)).count()
            >= MOST_TAGS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "there are "
              + MOST_TAGS
              + (isSealed
                  ? " sealed tags, which is all that a cluster holds"
                  : " tags; drop some first"));
    }
    long delta = create.delta();
    state.requireCommitted(delta);
    List<Table> tables =
        create.tables().isEmpty()
            ? state.tables().values().stream()
                .filter(table -> table.existsAt(delta) && !Namespace.isTemporary(table.name()))
                .toList()
            : create.tables().stream()
                .distinct()
                .map(id -> Draft.table(state.tables(), id))
                .toList();
    tables.forEach(table -> table.requireRetained(delta));
    // A backup, whose tags have no user, holds every table.
    if (!create.user().isEmpty()
        && tables.stream().map(Table::name).anyMatch(Namespace::isTemporary)) {
      throw SqlState.NOT_SUPPORTED.error("a temporary table cannot be tagged");
    }
    return tables;
  }

  static void drop(Draft draft, Command.DropTag drop) {
    Tag tag = draft.before.tag(drop.name());
    if (tag.seal() != null) {
      throw SqlState.NOT_PERMITTED.error(
          "tag \"%s\" is sealed, and nobody can drop or move it".formatted(tag.name()));
    }
    draft.tags = draft.tags.minus(tag.name());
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
                tag.name(),
                new Tag(tag.name(), tag.delta(), left, tag.user(), tag.createdAt(), tag.seal()));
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
          "tag \"%s\" keeps delta %d of \"%s\" readable; %s"
              .formatted(
                  oldest.get().name(),
                  oldest.get().delta(),
                  LogicalTable.of(state, table).name(),
                  oldest.get().seal() == null
                      ? "drop the tag first"
                      : "it is sealed, and stays for ever"));
    }
  }
}
