package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Creates and drops schemas. Neither takes a delta. */
final class Namespaces {
  private static final Set<String> BUILT_IN = Set.of("sys", "information_schema");

  /** Dropped ones count, unless their names are used again. */
  private static final int MOST = 100_000;

  private Namespaces() {}

  static void create(Draft draft, Command.CreateSchema create) {
    String name = create.name();
    String owner = draft.access.user(create.owner()).name();
    if (name.startsWith("pg_")) {
      throw SqlState.RESERVED_NAME.error(
          "unacceptable schema name \"%s\"; names that begin with pg_ are the system's"
              .formatted(name));
    } else if (BUILT_IN.contains(name) || draft.access.findSchema(name).isPresent()) {
      throw SqlState.DUPLICATE_SCHEMA.error("schema \"%s\" already exists".formatted(name));
    } else if (!draft.access.schemas().containsKey(name)) {
      requireNew(draft.before, name);
    } else {
      Ownership.forget(draft, requireNonNull(draft.access.schemas().get(name)).securable());
    }
    Namespace schema = new Namespace(nextId(draft), false);
    put(draft, name, schema);
    Ownership.put(draft, schema.securable(), Grants.ownedBy(owner));
  }

  /** Whoever creates a dropped schema again can give anybody USAGE of its old tables. */
  static void requireOpensNoHistory(Draft draft, Rights rights, String name) {
    Namespace old = draft.access.schemas().get(name);
    if (old == null || !old.dropped() || rights.has(Right.OWNER, old.securable())) {
      return;
    }
    List<Table> ofOthers =
        draft.tables.values().stream()
            .filter(
                it ->
                    it.name().startsWith(name + ".")
                        && !rights.has(Right.OWNER, Securable.table(it.id())))
            .toList();
    if (draft.access.users().keySet().stream()
        .map(draft.before::rights)
        .anyMatch(
            it -> !it.has(Right.USAGE, old.securable()) && ofOthers.stream().anyMatch(it::sees))) {
      rights.requireSuperuser(
          "create the schema %s again before its tables are purged".formatted(name));
    }
  }

  /** A stored name of {@code public} must not come to mean something in the new schema. */
  private static void requireNew(CatalogState state, String name) {
    if (name.contains(".")) {
      throw SqlState.NOT_SUPPORTED.error("a schema's name cannot hold a dot");
    } else if (state.access().schemas().size() >= MOST) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "schemas can have at most %d names in all; use that of a dropped one".formatted(MOST));
    }
    Stream<String> readable =
        state.tableIds().entrySet().stream()
            .filter(it -> it.getValue().stream().anyMatch(state.tables()::containsKey))
            .map(it -> it.getKey());
    Stream<String> indexes =
        state.tables().values().stream().flatMap(it -> it.indexes().stream()).map(Index::name);
    Optional<String> alike =
        Stream.of(state.namesInSchemas(), readable, indexes)
            .flatMap(names -> names)
            .filter(it -> it.startsWith(name + "."))
            .findFirst();
    if (alike.isPresent()) {
      throw SqlState.NOT_SUPPORTED.error(
          "\"%s\" of the schema public would seem to be in a schema \"%s\"; purge it, or choose another name"
              .formatted(alike.get(), name));
    }
  }

  private static int nextId(Draft draft) {
    Stream<Namespace> uncommitted =
        draft.writes.values().stream()
            .flatMap(write -> write.definitions().edits().schemas().values().stream());
    return 1
        + Stream.concat(draft.access.schemas().values().stream(), uncommitted)
            .mapToInt(Namespace::id)
            .reduce(0, Math::max);
  }

  static void drop(Draft draft, Command.DropSchema drop) {
    String name = drop.name();
    if (name.equals(Namespace.PUBLIC)) {
      throw SqlState.NOT_SUPPORTED.error("the schema public cannot be dropped; drop what is in it");
    }
    Securable schema = draft.access.schema(name);
    Optional<String> held =
        draft.before.namesInSchemas().filter(it -> it.startsWith(name + ".")).findFirst();
    if (held.isPresent()) {
      throw SqlState.DEPENDED_ON.error(
          "cannot drop schema %s because it holds \"%s\"; drop that first, or add CASCADE"
              .formatted(name, held.get()));
    }
    put(draft, name, new Namespace(schema.id(), true));
    Profiles.forgetSchema(draft, name);
    // Its rights stay, to guard the old deltas of its tables.
  }

  private static void put(Draft draft, String name, Namespace schema) {
    draft.access =
        draft.access.withSchemas(Draft.persistent(draft.access.schemas()).plus(name, schema));
  }
}
