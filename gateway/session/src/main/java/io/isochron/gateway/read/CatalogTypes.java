package io.isochron.gateway.read;

import io.isochron.catalog.state.Access;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.UserType;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PgTypes;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The built-in types and the enums, as the catalogs and their functions show them. */
record CatalogTypes(CatalogObjects objects) {
  private static final long PG_CATALOG = 11;

  /** The rows of {@link CatalogTable#TYPES}. */
  Stream<List<@Nullable Object>> rows() {
    long admin = objects.roleOid(User.ADMIN);
    return Stream.of(
            PgTypes.ALL.stream().map(type -> row(type, PgTypes.name(type), PG_CATALOG, admin)),
            // Its size less 1 tells drivers how long a name can be.
            Stream.of(Cells.row(19, "name", 64, 0, 0, PG_CATALOG, admin, false)),
            enums().flatMap(this::rows))
        .flatMap(it -> it);
  }

  /** Whether this is a type's input or output function, by which drivers tell kinds of type. */
  static boolean convertsValues(String function) {
    String stem = function.replaceFirst("_?(in|out|recv|send)$", "");
    return !stem.equals(function)
        && Stream.concat(
                Stream.of("array", "domain", "enum", "name", "range", "record"),
                PgTypes.ALL.stream().map(PgTypes::name))
            .anyMatch(stem::equals);
  }

  private Stream<UserType> enums() {
    return objects.state().types().values().stream();
  }

  private Stream<List<@Nullable Object>> rows(UserType own) {
    Access access = objects.state().access();
    String name = access.bareName(own.definition().name());
    long schema = objects.schemas().getOrDefault(access.schemaOf(own.definition().name()), 0L);
    long owner = objects.roleOid(own.owner());
    return Stream.of(
        row(own.type(), name, schema, owner), row(own.type().array(), "_" + name, schema, owner));
  }

  private static List<@Nullable Object> row(DataType type, String name, long schema, long owner) {
    return Cells.row(
        PgTypes.oid(type),
        name,
        PgTypes.size(type),
        type.isArray() ? PgTypes.oid(type.element()) : 0,
        type.isArray() ? 0 : PgTypes.oid(type.array()),
        schema,
        owner,
        type.kind() == DataType.Kind.ENUM);
  }

  /** The rows of {@link CatalogTable#LABELS}. */
  Stream<List<@Nullable Object>> labels() {
    requireApart(enums().map(UserType::type).toList());
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (DataType type : enums().map(UserType::type).toList()) {
      for (int i = 0; i < type.labels().size(); i++) {
        rows.add(
            Cells.row(
                PgTypes.FIRST_ENUM_OID - rows.size(),
                PgTypes.oid(type),
                i + 1,
                type.labels().get(i)));
      }
    }
    return rows.stream();
  }

  private Optional<DataType> find(long oid, long modifier) {
    return Optional.ofNullable(PgTypes.fromOid((int) oid, (int) modifier))
        .or(
            () ->
                requireApart(
                        enums()
                            .flatMap(it -> Stream.of(it.type(), it.type().array()))
                            .filter(it -> PgTypes.oid(it) == oid)
                            .toList())
                    .stream()
                    .findAny());
  }

  /** Format 3 could give two enums one id, and with it one oid. */
  static List<DataType> requireApart(List<DataType> types) {
    Map<Integer, DataType> byOid = new HashMap<>();
    for (DataType type : types) {
      DataType twin = byOid.put(PgTypes.oid(type), type);
      if (twin != null) {
        throw SqlState.NOT_SUPPORTED.error(
            "the types %s and %s have one oid, which an earlier release gave them; they get their own soon after `isochron cluster upgrade`"
                .formatted(twin, type));
      }
    }
    return types;
  }

  Optional<String> sqlName(long oid, long modifier) {
    return find(oid, modifier).map(this::sqlName);
  }

  Optional<String> sqlName(long oid) {
    return sqlName(oid, -1).map(it -> it.replaceFirst("^bpchar\\b", "character"));
  }

  /** With its schema, if it needs that. */
  String sqlName(DataType type) {
    if (type.scalar().kind() != DataType.Kind.ENUM) {
      return type.toString();
    }
    String stored = type.scalar().toString();
    String name =
        objects.isVisibleType(stored)
            ? Statement.identifier(objects.state().access().bareName(stored))
            : objects.qualifiedName(stored);
    return type.isArray() ? name + "[]" : name;
  }

  boolean isVisible(long oid) {
    return find(oid, -1)
        .map(DataType::scalar)
        .filter(it -> it.kind() == DataType.Kind.ENUM && !objects.isVisibleType(it.toString()))
        .isEmpty();
  }
}
