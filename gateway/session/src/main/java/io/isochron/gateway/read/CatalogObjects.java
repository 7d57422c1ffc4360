package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.sql.statement.IndexNames;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schemas, relations and users that one user sees in a state of the catalog, with the oids that
 * clients know them by.
 */
final class CatalogObjects {
  static final Map<String, Long> BUILT_IN_SCHEMAS =
      Map.of("pg_catalog", 11L, "information_schema", 2201L, "sys", 2202L);

  private static final long PUBLIC = 2200;

  /** The other schemas are numbered from here, by their ids. */
  private static final long FIRST_SCHEMA = 2_100_000_000;

  private static final long ADMIN = 10;

  /** The other users are numbered from here, afresh for each state. */
  private static final long FIRST_ROLE = 2_000_000_000;

  private static final long FIRST_BUILT_IN = 12_000;

  /** From here on come, for each id, a table, its key's index and a view. */
  private static final long FIRST_OWN = 16_384;

  /** The other indexes are numbered from here, by their places in their tables. */
  private static final long FIRST_INDEX = 1_000_000_000;

  /**
   * A table, an index or a view.
   *
   * @param kind as in {@code pg_class}: r, i or v
   * @param owner a user's name
   * @param key the places in their table, from 1, of a table's key columns or of an index's columns
   * @param definition an index's table, or a view's query
   */
  record Entry(
      long oid,
      String schema,
      String name,
      String kind,
      String owner,
      List<Column> columns,
      List<Integer> key,
      @Nullable String definition) {
    boolean isPrimaryKey() {
      return kind.equals("i") && oid < FIRST_INDEX;
    }
  }

  private final Access access;
  private final Rights rights;
  private final Map<String, Long> roles = new HashMap<>();
  private final Map<Long, Entry> byOid = new TreeMap<>();
  private final Map<TableName, Entry> byName = new HashMap<>();

  private final Map<String, Long> schemas = new TreeMap<>(BUILT_IN_SCHEMAS);
  private final List<String> path;

  CatalogObjects(CatalogState state, Rights rights, SearchPath searchPath) {
    this.rights = rights;
    access = state.access();
    path = searchPath.schemas(state);
    for (String name : access.schemaNames().toList()) {
      int id = access.schema(name).id();
      schemas.put(name, id == 0 ? PUBLIC : FIRST_SCHEMA + id);
    }
    access
        .users()
        .keySet()
        .forEach(
            user -> roles.put(user, user.equals(User.ADMIN) ? ADMIN : FIRST_ROLE + roles.size()));
    BuiltIns.columns()
        .forEach(
            (name, columns) -> {
              String[] parts = name.split("\\.", -1);
              add(
                  new Entry(
                      FIRST_BUILT_IN + byOid.size(),
                      parts[0],
                      parts[1],
                      "v",
                      User.ADMIN,
                      columns,
                      List.of(),
                      null));
            });
    state.tables().values().stream()
        .filter(it -> it.droppedAt() == 0 && rights.sees(it))
        .forEach(this::add);
    for (View view : state.views().values()) {
      Securable thing = Securable.view(view.id());
      if (rights.sees(thing)) {
        add(
            new Entry(
                oid(view.id()) + 2,
                access.schemaOf(view.name()),
                access.bareName(view.name()),
                "v",
                access.on(thing).owner(),
                view.columns(),
                List.of(),
                view.query()));
      }
    }
  }

  private void add(Table table) {
    long oid = oid(table.id());
    String owner = access.on(Securable.table(table.id())).owner();
    List<Column> columns = table.schema().columns();
    add(
        new Entry(
            oid,
            access.schemaOf(table.name()),
            access.bareName(table.name()),
            "r",
            owner,
            columns,
            places(table, table.schema().keyIds()),
            null));
    addIndex(
        oid + 1,
        IndexNames.ofKey(access.bareName(table.name())),
        table,
        table.schema().keyIds(),
        owner);
    for (int nth = 0; nth < table.indexes().size(); nth++) {
      Index index = table.indexes().get(nth);
      long own = FIRST_INDEX + (long) Index.MOST_A_TABLE * table.id() + nth;
      addIndex(own, access.bareName(index.name()), table, index.columns(), owner);
    }
  }

  private void addIndex(long oid, String name, Table table, List<Integer> ids, String owner) {
    List<Column> columns = ids.stream().map(table.schema()::column).toList();
    add(
        new Entry(
            oid,
            access.schemaOf(table.name()),
            name,
            "i",
            owner,
            columns,
            places(table, ids),
            access.bareName(table.name())));
  }

  private static List<Integer> places(Table table, List<Integer> ids) {
    Schema schema = table.schema();
    return ids.stream().map(id -> schema.columns().indexOf(schema.column(id)) + 1).toList();
  }

  /** The table of an index. */
  Optional<Entry> indexed(Entry entry) {
    return entry.kind.equals("i")
        ? find(new TableName(entry.schema, requireNonNull(entry.definition)))
        : Optional.empty();
  }

  private static long oid(int id) {
    return FIRST_OWN + 3L * id;
  }

  private void add(Entry entry) {
    byOid.put(entry.oid, entry);
    byName.merge(
        new TableName(entry.schema, entry.name),
        entry,
        (one, other) -> other.kind.equals("i") ? one : other);
  }

  Stream<Entry> all() {
    return byOid.values().stream();
  }

  Stream<User> users() {
    return access.users().values().stream().filter(rights::sees);
  }

  long roleOid(String user) {
    return roles.getOrDefault(user, ADMIN);
  }

  /** The name of a user who is seen, or who owns something that is. */
  Optional<String> roleName(long oid) {
    return Stream.concat(users().map(User::name), all().map(Entry::owner))
        .filter(it -> roleOid(it) == oid)
        .findFirst();
  }

  Optional<Entry> find(long oid) {
    return Optional.ofNullable(byOid.get(oid));
  }

  Optional<Entry> find(TableName name) {
    List<String> searched =
        name.schema() != null
            ? List.of(name.schema())
            : name.name().startsWith("pg_") ? List.of("pg_catalog") : path;
    return searched.stream()
        .flatMap(schema -> Stream.ofNullable(byName.get(new TableName(schema, name.name()))))
        .findFirst();
  }

  /** Whether an entry's name needs no schema. */
  boolean isVisible(Entry entry) {
    return find(new TableName(null, entry.name))
        .filter(it -> it.schema.equals(entry.schema))
        .isPresent();
  }

  /** An entry's name as SQL text, with its schema if it needs that. */
  String sqlName(Entry entry) {
    return (isVisible(entry) ? "" : Statement.identifier(entry.schema) + ".")
        + Statement.identifier(entry.name);
  }

  /** Their oids, by name. */
  Map<String, Long> schemas() {
    return schemas;
  }

  long ownerOfSchema(String name) {
    return access.findSchema(name).map(it -> roleOid(access.on(it).owner())).orElse(ADMIN);
  }
}
