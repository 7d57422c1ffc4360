package io.isochron.gateway.read;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Index;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.sql.statement.IndexNames;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schemas, relations, constraints and users that one user sees in a state of the catalog, with
 * the oids that clients know them by.
 */
public final class CatalogObjects {
  static final Map<String, Long> BUILT_IN_SCHEMAS =
      Map.of("pg_catalog", 11L, "information_schema", 2201L, "sys", 2202L);

  /** Owns {@code public} unless that was given away, so that a dump leaves the schema alone. */
  static final String DATABASE_OWNER = "pg_database_owner";

  /** That of the session's own temporary schema, the only one that it sees. */
  static final long TEMPORARY = 2203;

  private static final long ADMIN = 10;
  private static final long DATABASE_OWNER_OID = 6171;
  private static final long PUBLIC = 2200;

  /** From here on come, for each id, a table, its key's index, a view and a sequence. */
  private static final long FIRST_OWN = 16_384;

  /** From here on come the things that have no ids, by a hash of their names. */
  private static final long FIRST_HASHED = 1_000_000_000;

  private static final int HASHES = 900_000_000;

  /** The other schemas are numbered from here, by their ids. */
  private static final long FIRST_SCHEMA = 2_100_000_000;

  /** A row of {@code pg_constraint}. */
  record TableConstraint(long oid, Table table, Constraint rule) {}

  private final CatalogState state;
  private final Access access;
  private final Rights rights;
  private final List<String> path;
  private final Set<Long> hashed = new HashSet<>();
  private final Map<String, Long> schemas = new TreeMap<>(BUILT_IN_SCHEMAS);
  private final Map<String, Long> roles =
      new HashMap<>(Map.of(User.ADMIN, ADMIN, DATABASE_OWNER, DATABASE_OWNER_OID));
  private final Map<Long, String> seenRoles = new TreeMap<>();
  private final Map<Long, CatalogRelation> byOid = new TreeMap<>();
  private final Map<TableName, CatalogRelation> byName = new HashMap<>();
  private final Map<Integer, List<CatalogRelation>> indexes = new HashMap<>();
  private final Map<Long, TableConstraint> constraints = new LinkedHashMap<>();

  public CatalogObjects(CatalogState state, Rights rights, SearchPath searchPath) {
    this.state = state;
    this.rights = rights;
    access = state.access();
    path = searchPath.searched(state);
    path.stream().filter(Namespace::isTemporary).forEach(own -> schemas.put(own, TEMPORARY));
    for (String name : access.schemaNames().toList()) {
      int id = access.schema(name).id();
      schemas.put(name, id == 0 ? PUBLIC : FIRST_SCHEMA + id);
    }
    access.users().keySet().forEach(user -> roles.computeIfAbsent(user, this::oidFor));
    BuiltIns.relations().forEach(this::add);
    state.tables().values().stream()
        .filter(it -> it.droppedAt() == 0 && rights.sees(it) && !searchPath.isForeign(it.name()))
        .forEach(this::add);
    for (View view : state.views().values()) {
      if (rights.sees(Securable.view(view.id())) && !searchPath.isForeign(view.name())) {
        add(viewOid(view.id()), view.name(), view.columns(), new CatalogRelation.OfView(view));
      }
    }
    for (Sequence sequence : state.sequences().byName().values()) {
      if (searchPath.isForeign(sequence.name())) {
        continue;
      }
      if (rights.sees(sequence.securable())
          || sequence.ownedBy() != null
              && rights.sees(Securable.table(sequence.ownedBy().table()))) {
        add(
            sequenceOid(sequence.id()),
            sequence.name(),
            List.of(),
            new CatalogRelation.OfSequence(sequence));
      }
    }
    Stream.of(
            access.users().values().stream().filter(rights::sees).map(User::name),
            schemas.keySet().stream().map(this::ownerOfSchema),
            all().map(this::owner))
        .flatMap(names -> names)
        .forEach(name -> seenRoles.put(roleOid(name), name));
  }

  private void add(Table table) {
    Schema schema = table.schema();
    add(
        tableOid(table.id()),
        table.name(),
        schema.visibleColumns(),
        new CatalogRelation.OfTable(table));
    Map<String, Constraint> unique = new HashMap<>();
    List<Constraint> rules = new ArrayList<>(schema.constraints());
    if (!schema.hasHiddenKey() && schema.constraints(Constraint.PrimaryKey.class).isEmpty()) {
      rules.add(
          new Constraint.PrimaryKey(
              IndexNames.ofKey(access.bareName(table.name())), schema.keyIds()));
    }
    for (Constraint rule : rules) {
      if (rule instanceof Constraint.PrimaryKey) {
        addIndex(tableOid(table.id()) + 1, rule.name(), table, rule.columns(), rule, null);
      } else if (rule instanceof Constraint.Unique) {
        unique.put(rule.name(), rule);
      }
      if (!(rule instanceof Constraint.Unique it && it.isIndex())) {
        long oid = oidFor(table.id() + " constraint " + rule.name());
        constraints.put(oid, new TableConstraint(oid, table, rule));
      }
    }
    for (Index index : table.indexes()) {
      String name = access.bareName(index.name());
      addIndex(
          oidFor(table.id() + " index " + name),
          name,
          table,
          index.columns(),
          unique.get(name),
          unique.get(name) instanceof Constraint.Unique rule ? rule.where() : index.where());
    }
  }

  private void addIndex(
      long oid,
      String name,
      Table table,
      List<Integer> ids,
      @Nullable Constraint unique,
      @Nullable StoredExpression where) {
    CatalogRelation index =
        new CatalogRelation(
            oid,
            access.schemaOf(table.name()),
            name,
            ids.stream().map(table.schema()::column).toList(),
            new CatalogRelation.OfIndex(table, unique, where));
    indexes.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(index);
    add(index);
  }

  private void add(long oid, String stored, List<Column> columns, CatalogRelation.Source source) {
    add(
        new CatalogRelation(
            oid, access.schemaOf(stored), access.bareName(stored), columns, source));
  }

  private void add(CatalogRelation relation) {
    byOid.put(relation.oid(), relation);
    byName.merge(
        new TableName(relation.schema(), relation.name()),
        relation,
        (one, other) -> other.kind().equals("i") ? one : other);
  }

  /** The same in every state, unless two names collide. */
  private long oidFor(String name) {
    long oid = FIRST_HASHED + Math.floorMod(name.hashCode() * 0x9E3779B9, HASHES);
    while (!hashed.add(oid)) {
      oid++;
    }
    return oid;
  }

  static long tableOid(int id) {
    return FIRST_OWN + 4L * id;
  }

  static long viewOid(int id) {
    return tableOid(id) + 2;
  }

  static long sequenceOid(int id) {
    return tableOid(id) + 3;
  }

  CatalogState state() {
    return state;
  }

  Rights rights() {
    return rights;
  }

  Stream<CatalogRelation> all() {
    return byOid.values().stream();
  }

  Stream<TableConstraint> constraints() {
    return constraints.values().stream();
  }

  Optional<TableConstraint> constraint(long oid) {
    return Optional.ofNullable(constraints.get(oid));
  }

  List<CatalogRelation> indexesOf(int table) {
    return indexes.getOrDefault(table, List.of());
  }

  /** The names of the users who are seen, or who own something that is, by oid. */
  Map<Long, String> roles() {
    return seenRoles;
  }

  long roleOid(String user) {
    return roles.getOrDefault(user, ADMIN);
  }

  String owner(CatalogRelation relation) {
    Securable thing = relation.thing();
    return thing == null ? User.ADMIN : access.on(thing).owner();
  }

  Optional<CatalogRelation> find(long oid) {
    return Optional.ofNullable(byOid.get(oid));
  }

  public Optional<CatalogRelation> find(TableName name) {
    List<String> searched =
        TableName.TEMPORARY.equals(name.schema())
            ? path.stream().filter(Namespace::isTemporary).toList()
            : name.schema() != null
                ? List.of(name.schema())
                : name.name().startsWith("pg_") ? List.of("pg_catalog") : path;
    return searched.stream()
        .flatMap(schema -> Stream.ofNullable(byName.get(new TableName(schema, name.name()))))
        .findFirst();
  }

  /** Whether a relation's name needs no schema. */
  boolean isVisible(String schema, String name) {
    return find(new TableName(null, name)).filter(it -> it.schema().equals(schema)).isPresent();
  }

  /** Whether an enum's bare name means it. */
  boolean isVisibleType(String stored) {
    return path.stream()
        .map(schema -> Namespace.storedName(schema, access.bareName(stored)))
        .filter(state.types()::containsKey)
        .limit(1)
        .anyMatch(stored::equals);
  }

  /** A relation's name as SQL text, with its schema if it needs that. */
  String sqlName(String schema, String name) {
    return (isVisible(schema, name) ? "" : Statement.identifier(schema) + ".")
        + Statement.identifier(name);
  }

  String sqlName(String stored) {
    return sqlName(access.schemaOf(stored), access.bareName(stored));
  }

  /** The same, always with its schema. */
  String qualifiedName(String stored) {
    return ViewStrings.stringFor(state, stored);
  }

  /** Their oids, by name. */
  Map<String, Long> schemas() {
    return schemas;
  }

  Optional<String> schemaName(long oid) {
    return schemas.entrySet().stream()
        .filter(it -> it.getValue() == oid)
        .map(Map.Entry::getKey)
        .findAny();
  }

  String ownerOfSchema(String name) {
    String owner = access.findSchema(name).map(it -> access.on(it).owner()).orElse(User.ADMIN);
    return name.equals(Namespace.PUBLIC) && owner.equals(User.ADMIN) ? DATABASE_OWNER : owner;
  }
}
