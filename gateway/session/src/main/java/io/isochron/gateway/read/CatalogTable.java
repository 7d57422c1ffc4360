package io.isochron.gateway.read;

import static io.isochron.core.schema.DataType.BIGINT;
import static io.isochron.core.schema.DataType.BOOLEAN;
import static io.isochron.core.schema.DataType.INTEGER;
import static io.isochron.core.schema.DataType.TEXT;

import io.isochron.core.batch.Batch;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Types;
import io.isochron.executor.rows.RowCursor;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgvalues.PgTypes;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.Keywords;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The facts from which {@code catalogs.sql} makes PostgreSQL's catalogs. They show the present. */
@SuppressWarnings("ImmutableEnumChecker") // The lists of columns are immutable.
enum CatalogTable {
  SCHEMAS("oid name owner", BIGINT, TEXT, BIGINT),
  RELATIONS(
      "oid schema name kind width key owner indexed",
      BIGINT,
      BIGINT,
      TEXT,
      TEXT,
      INTEGER,
      TEXT,
      BIGINT,
      BIGINT),
  ROLES("oid name superuser", BIGINT, TEXT, BOOLEAN),
  COLUMNS(
      "relation place name type modifier size not_null default_value",
      BIGINT,
      INTEGER,
      TEXT,
      BIGINT,
      INTEGER,
      INTEGER,
      BOOLEAN,
      TEXT),
  TYPES("oid name size element array_type", BIGINT, TEXT, INTEGER, BIGINT, BIGINT),
  SETTINGS("name setting", TEXT, TEXT),
  KEYWORDS("word", TEXT);

  /** The type of a name, whose size less 1 tells drivers how long one can be. */
  private static final List<@Nullable Object> NAME_TYPE = Cells.row(19, "name", 64, 0, 0);

  private final Tables.SystemView relation;

  CatalogTable(String names, DataType... types) {
    relation =
        Tables.SystemView.of(
            "pg_catalog.isochron_" + name().toLowerCase(Locale.ROOT), names, types);
  }

  static Optional<CatalogTable> find(String name) {
    return Stream.of(values()).filter(it -> it.relation.name().equals(name)).findFirst();
  }

  Tables.SystemView relation() {
    return relation;
  }

  RowCursor rows(Supplier<CatalogObjects> objects, Settings settings) {
    Stream<List<@Nullable Object>> rows =
        switch (this) {
          case SCHEMAS ->
              objects.get().schemas().entrySet().stream()
                  .map(
                      it ->
                          Cells.row(
                              it.getValue(),
                              it.getKey(),
                              objects.get().ownerOfSchema(it.getKey())));
          case RELATIONS -> objects.get().all().map(it -> row(it, objects.get()));
          case ROLES ->
              objects
                  .get()
                  .users()
                  .map(
                      it -> Cells.row(objects.get().roleOid(it.name()), it.name(), it.superuser()));
          case COLUMNS ->
              objects
                  .get()
                  .all()
                  .flatMap(it -> IntStream.range(0, it.columns().size()).mapToObj(i -> row(it, i)));
          case TYPES ->
              Stream.concat(PgTypes.ALL.stream().map(CatalogTable::row), Stream.of(NAME_TYPE));
          case SETTINGS ->
              Stream.of(Setting.values()).map(it -> Cells.row(it.sqlName(), settings.get(it)));
          case KEYWORDS -> Keywords.RESERVED.stream().sorted().map(word -> Cells.row(word));
        };
    List<ResultColumn> columns = Cells.columns(relation);
    Iterator<List<List<@Nullable Object>>> batches =
        rows.gather(Gatherers.windowFixed(Batch.ROWS)).iterator();
    return () -> batches.hasNext() ? Cells.rows(columns, batches.next()) : null;
  }

  private static List<@Nullable Object> row(CatalogObjects.Entry it, CatalogObjects objects) {
    String key = it.key().stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    return Cells.row(
        it.oid(),
        objects.schemas().get(it.schema()),
        it.name(),
        it.kind(),
        it.columns().size(),
        key,
        objects.roleOid(it.owner()),
        objects.indexed(it).map(CatalogObjects.Entry::oid).orElse(null));
  }

  private static List<@Nullable Object> row(CatalogObjects.Entry relation, int index) {
    Column column = relation.columns().get(index);
    DataType type = column.type();
    return Cells.row(
        relation.oid(),
        index + 1,
        column.name(),
        PgTypes.oid(type),
        PgTypes.typmod(type),
        PgTypes.size(type),
        column.notNull(),
        defaultOf(column));
  }

  /** As an expression, in the form in which PostgreSQL shows one. */
  private static @Nullable String defaultOf(Column column) {
    String value = column.defaultValue();
    DataType type = column.type();
    if (value == null) {
      return null;
    }
    if (type.equals(BOOLEAN)) {
      return Boolean.toString(value.equals("t"));
    }
    boolean isNumber = Types.convertsImplicitly(type.kind(), DataType.Kind.DOUBLE);
    return isNumber && value.matches("[\\d.]+")
        ? value
        : "'" + value.replace("'", "''") + "'::" + type.unlimited();
  }

  private static List<@Nullable Object> row(DataType type) {
    return Cells.row(
        PgTypes.oid(type),
        PgTypes.name(type),
        PgTypes.size(type),
        type.isArray() ? PgTypes.oid(type.element()) : 0,
        type.isArray() ? 0 : PgTypes.oid(DataType.arrayOf(type)));
  }
}
