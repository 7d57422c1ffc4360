package io.isochron.gateway.read;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.session.TemporarySchema;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.UserTypes;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Turns the names that one session writes into the catalog's {@linkplain Namespace stored names}.
 *
 * @param listed the items of {@code search_path}
 */
public record SearchPath(
    List<String> listed, String user, String database, TemporarySchema temporary) {
  /** A name that means a stored one on any path. */
  public static TableName qualified(CatalogState state, String stored) {
    return new TableName(state.access().schemaOf(stored), state.access().bareName(stored));
  }

  /** The listed schemas that exist and that the user may use. */
  List<String> schemas(CatalogState state) {
    return schemas(it -> mayUse(state, it));
  }

  private List<String> schemas(Predicate<String> counts) {
    List<String> schemas = new ArrayList<>(listed.size());
    for (String item : listed) {
      String schema = item.equals("$user") ? user : item;
      if (counts.test(schema) && !schemas.contains(schema)) {
        schemas.add(schema);
      }
    }
    return schemas;
  }

  /** The same with the session's temporary schema, which comes first unless it is listed. */
  List<String> searched(CatalogState state) {
    return searched(it -> mayUse(state, it));
  }

  /**
   * The schemas in which a name is looked for. Refuses one that it names and the user cannot use.
   */
  public List<String> searchedFor(CatalogState state, TableName name) {
    requireOwnDatabase(name);
    if (name.schema() == null) {
      return searched(state);
    }
    String schema = schemaNamed(name.schema());
    if (!schema.equals(temporary.name()) && !mayUse(state, schema)) {
      state.rights(user).require(Right.USAGE, state.access().schema(schema));
    }
    return List.of(schema);
  }

  /** The schemas, existing or not, in which a relation would take a name away from a table. */
  public List<String> before(CatalogState state, TableName name, Table table) {
    String home = state.access().schemaOf(table.name());
    return name.schema() != null
        ? List.of()
        : searched(it -> !it.equals(TableName.TEMPORARY)).stream()
            .takeWhile(it -> !it.equals(home))
            .toList();
  }

  private List<String> searched(Predicate<String> counts) {
    List<String> schemas = schemas(counts);
    String own = temporary.name();
    if (own != null) {
      List<String> before = listed.subList(0, Math.max(0, listed.indexOf(TableName.TEMPORARY)));
      schemas.add(new SearchPath(before, user, database, temporary).schemas(counts).size(), own);
    }
    return schemas;
  }

  /** The schema that a written name of one means. */
  String schemaNamed(String written) {
    if (Namespace.isTemporary(written) && !written.equals(temporary.name())) {
      throw SqlState.NOT_SUPPORTED.error("cannot access temporary tables of other sessions");
    }
    return written.equals(TableName.TEMPORARY)
        ? requireNonNullElse(temporary.name(), written)
        : written;
  }

  /** Whether a stored name is that of a temporary thing of another session. */
  public boolean isForeign(String stored) {
    return Namespace.isTemporary(stored) && !temporary.holds(stored);
  }

  private boolean mayUse(CatalogState state, String schema) {
    return state.rights(user).mayUse(schema);
  }

  /**
   * The stored name of the relation that a name means, or else of the dropped table. If there is
   * neither, it is one that nothing has.
   */
  public String find(CatalogState state, TableName name) {
    return find(state, name, state::hasRelation);
  }

  /** The same for things of another kind. */
  public String find(CatalogState state, TableName name, Predicate<String> exists) {
    requireOwnDatabase(name);
    String schema = name.schema() == null ? null : schemaNamed(name.schema());
    if (schema == null) {
      return inSchema(state, schemaOfBare(state, name.name(), exists), name.name());
    } else if (BuiltIns.find(name) != null) {
      throw ReadRules.isView(name);
    }
    if (state.access().schemas().containsKey(schema)) {
      requireUsage(state, schema, name.name());
    }
    return inSchema(state, schema, name.name());
  }

  /** Nothing says who had USAGE of a schema that was dropped before version 4. */
  private void requireUsage(CatalogState state, String schema, String name) {
    Rights rights = state.rights(user);
    Access access = state.access();
    if (access.findSchema(schema).isPresent()) {
      rights.require(Right.USAGE, access.schema(schema));
      return;
    }
    for (Table table :
        ReadRules.droppedOnceNamed(state, Namespace.storedName(schema, name)).toList()) {
      access
          .findSchemaWithRights(schema)
          .ifPresentOrElse(
              it -> rights.require(Right.USAGE, it), () -> rights.require(Right.OWNER, table));
    }
  }

  /**
   * As {@link #find}, for a read at a delta. Neither a sequence nor a later view hides a table of
   * then.
   *
   * @param isNamed whether the reader asked for that delta. If not, all but tables count as they
   *     are.
   * @param isOwn the stored names that the reader's own transaction has defined
   */
  public String findAt(
      CatalogState state, TableName name, long delta, boolean isNamed, Predicate<String> isOwn) {
    return find(
        state,
        name.schema() != null
            ? name
            : schemaAt(state, name.name(), delta, isNamed, isOwn)
                .map(it -> new TableName(it, name.name()))
                .orElse(name));
  }

  private Optional<String> schemaAt(
      CatalogState state, String name, long delta, boolean isNamed, Predicate<String> isOwn) {
    for (String schema : searched(it -> mayUse(state, it) || mayHaveUsed(state, it))) {
      String stored = Namespace.storedName(schema, name);
      boolean found;
      if (Namespace.isTemporary(stored) || isOwn.test(stored)) {
        found = state.hasRelation(stored);
      } else if (state.access().isDropped(schema)) {
        found = state.table(stored, delta).filter(state.rights(user)::sees).isPresent();
      } else if (isNamed) {
        View view = state.views().get(stored);
        found =
            state.table(stored, delta).isPresent()
                || view != null && view.since() <= delta
                || state.formerViews().stream().anyMatch(it -> it.had(stored, delta));
      } else {
        found =
            state.table(stored, delta).isPresent()
                || state.hasRelation(stored) && state.table(stored, state.lastDelta()).isEmpty();
      }
      if (found) {
        return Optional.of(schema);
      }
    }
    return Optional.empty();
  }

  /** Whether a schema has been dropped, and no rights of it are kept that exclude the user. */
  private boolean mayHaveUsed(CatalogState state, String schema) {
    return state.access().isDropped(schema)
        && state.access().findSchemaWithRights(schema).stream()
            .allMatch(it -> state.rights(user).has(Right.USAGE, it));
  }

  /** The types that a definition's names mean. */
  public UserTypes types(CatalogState state) {
    return path ->
        state
            .type(find(state, Tables.Reference.type(path, null).name(), state.types()::containsKey))
            .type();
  }

  /** With an empty path, a schema that holds nothing of a user's. */
  private String schemaOfBare(CatalogState state, String name, Predicate<String> exists) {
    List<String> schemas = searched(state);
    if (schemas.size() < 2) {
      return schemas.isEmpty() ? "pg_catalog" : schemas.getFirst();
    }
    for (Predicate<String> known :
        List.of(exists, it -> !Namespace.isTemporary(it) && state.tableIds().containsKey(it))) {
      for (String schema : schemas) {
        if (known.test(Namespace.storedName(schema, name))) {
          return schema;
        }
      }
    }
    return schemas.get(Namespace.isTemporary(schemas.getFirst()) ? 1 : 0);
  }

  /** Refuses a name that only looks like that of a thing in another schema. */
  static String inSchema(CatalogState state, String schema, String name) {
    String stored = Namespace.storedName(schema, name);
    if (!state.access().schemaOf(stored).equals(schema)
        && (state.hasRelation(stored) || state.tableIds().containsKey(stored))) {
      throw ReadRules.undefined(schema + "." + name);
    }
    return stored;
  }

  /** Whether a name that has meant a table, perhaps to another session, does so here. Quick. */
  boolean stillMeans(CatalogState state, TableName name, String stored, long delta) {
    Access access = state.access();
    if (name.schema() != null) {
      return isOwnDatabase(name) && mayUse(state, name.schema());
    } else if (access.schemas().isEmpty()
        && temporary.name() == null
        && !Namespace.isTemporary(stored)) {
      return listed.contains(Namespace.PUBLIC);
    }
    String schema = access.schemaOf(stored);
    return !access.isDropped(schema)
        && schemaAt(state, name.name(), delta, false, _ -> false).equals(Optional.of(schema))
        && (state.formerViews().isEmpty()
            || schemaAt(state, name.name(), delta, true, _ -> false).equals(Optional.of(schema)));
  }

  /** The stored name of a thing that is being created. */
  public String place(CatalogState state, TableName name) {
    requireOwnDatabase(name);
    List<String> schemas = name.schema() == null ? schemas(state) : List.of(name.schema());
    if (schemas.isEmpty()) {
      throw SqlState.UNDEFINED_SCHEMA.error(
          "no schema has been selected to create in; name one, or SET search_path");
    }
    String schema = schemas.getFirst();
    if (schema.equals(TableName.TEMPORARY) || schemaNamed(schema).equals(temporary.name())) {
      return Namespace.storedName(temporary.open(), name.name());
    } else if (CatalogObjects.BUILT_IN_SCHEMAS.containsKey(schema)) {
      throw SqlState.NOT_SUPPORTED.error("nothing can be created in the schema " + schema);
    }
    var _ = state.access().schema(schema);
    String stored = Namespace.storedName(schema, name.name());
    if (!state.access().schemaOf(stored).equals(schema)) {
      throw SqlState.NOT_SUPPORTED.error(
          "\"%s\" would seem to be in the schema %s; choose another name"
              .formatted(stored, state.access().schemaOf(stored)));
    }
    return stored;
  }

  private boolean isOwnDatabase(TableName name) {
    return name.database() == null || name.database().equals(database);
  }

  void requireOwnDatabase(TableName name) {
    if (!isOwnDatabase(name)) {
      throw SqlState.NOT_SUPPORTED.error(
          "cross-database references are not implemented: \"%s.%s.%s\""
              .formatted(name.database(), name.schema(), name.name()));
    }
  }
}
