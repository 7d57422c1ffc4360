package io.isochron.gateway.read;

import static io.isochron.core.schema.DataType.BIGINT;
import static io.isochron.core.schema.DataType.BOOLEAN;
import static io.isochron.core.schema.DataType.INTEGER;
import static io.isochron.core.schema.DataType.TEXT;
import static io.isochron.core.schema.DataType.TIMESTAMPTZ;

import io.isochron.core.batch.Batch;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.RowCursor;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.Keywords;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The facts from which {@code catalogs.sql} makes PostgreSQL's catalogs. They show the present. */
@SuppressWarnings("ImmutableEnumChecker") // The lists of columns are immutable.
enum CatalogTable {
  SCHEMAS("oid name owner acl", BIGINT, TEXT, BIGINT, TEXT),
  RELATIONS(
      "oid schema schema_name name kind width owner owner_name acl has_index has_foreign_keys checks",
      BIGINT,
      BIGINT,
      TEXT,
      TEXT,
      TEXT,
      INTEGER,
      BIGINT,
      TEXT,
      TEXT,
      BOOLEAN,
      BOOLEAN,
      INTEGER),
  COLUMNS(
      "relation place name type modifier size not_null default_value default_oid identity",
      BIGINT,
      INTEGER,
      TEXT,
      BIGINT,
      INTEGER,
      INTEGER,
      BOOLEAN,
      TEXT,
      BIGINT,
      TEXT),
  INDEXES(
      "oid relation width key is_unique is_primary nulls_equal immediate predicate",
      BIGINT,
      BIGINT,
      INTEGER,
      TEXT,
      BOOLEAN,
      BOOLEAN,
      BOOLEAN,
      BOOLEAN,
      TEXT),
  CONSTRAINTS(
      "oid name schema kind is_deferrable is_deferred validated enforced relation index key condition parent parent_key on_update on_delete match",
      BIGINT,
      TEXT,
      BIGINT,
      TEXT,
      BOOLEAN,
      BOOLEAN,
      BOOLEAN,
      BOOLEAN,
      BIGINT,
      BIGINT,
      TEXT,
      TEXT,
      BIGINT,
      TEXT,
      TEXT,
      TEXT,
      TEXT),
  SEQUENCES(
      "oid type start increment max min cache cycles last_value is_called",
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT,
      BOOLEAN,
      BIGINT,
      BOOLEAN),
  DEPENDENCIES(
      "classid objid objsubid refclassid refobjid refobjsubid deptype",
      BIGINT,
      BIGINT,
      INTEGER,
      BIGINT,
      BIGINT,
      INTEGER,
      TEXT),
  DESCRIPTIONS("objoid classoid objsubid description", BIGINT, BIGINT, INTEGER, TEXT),
  TYPES(
      "oid name size element array_type schema owner is_enum",
      BIGINT,
      TEXT,
      INTEGER,
      BIGINT,
      BIGINT,
      BIGINT,
      BIGINT,
      BOOLEAN),
  LABELS("oid type place label", BIGINT, BIGINT, INTEGER, TEXT),
  ROLES(
      "oid name superuser login connections settings",
      BIGINT,
      TEXT,
      BOOLEAN,
      BOOLEAN,
      INTEGER,
      TEXT),
  MEMBERS("roleid member", BIGINT, BIGINT),
  GRANTS("relation grantee privilege grantable", BIGINT, TEXT, TEXT, BOOLEAN),
  DEFAULT_GRANTS("oid creator schema kind acl", BIGINT, BIGINT, BIGINT, TEXT, TEXT),
  SESSIONS(
      "pid usename application_name client_addr client_port backend_start xact_start query_start state_change wait_event state query gateway write_id",
      INTEGER,
      TEXT,
      TEXT,
      TEXT,
      INTEGER,
      TIMESTAMPTZ,
      TIMESTAMPTZ,
      TIMESTAMPTZ,
      TIMESTAMPTZ,
      TEXT,
      TEXT,
      TEXT,
      TEXT,
      BIGINT),
  LOCKS(
      "locktype relation classid objid objsubid pid mode granted",
      TEXT,
      BIGINT,
      BIGINT,
      BIGINT,
      INTEGER,
      INTEGER,
      TEXT,
      BOOLEAN),
  SETTINGS("name setting", TEXT, TEXT),
  KEYWORDS("word", TEXT);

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

  RowCursor rows(SessionCalls calls, Settings settings) {
    Supplier<CatalogRows> defined = () -> new CatalogRows(calls.objects());
    Stream<List<@Nullable Object>> rows =
        switch (this) {
          case SCHEMAS -> defined.get().schemas();
          case RELATIONS -> defined.get().relations();
          case COLUMNS -> defined.get().columns();
          case INDEXES -> defined.get().indexes();
          case CONSTRAINTS -> defined.get().constraints();
          case SEQUENCES -> defined.get().sequences();
          case TYPES -> new CatalogTypes(calls.objects()).rows();
          case LABELS -> new CatalogTypes(calls.objects()).labels();
          case ROLES -> defined.get().roles();
          case MEMBERS -> defined.get().members();
          case GRANTS -> defined.get().grants();
          case DEFAULT_GRANTS -> defined.get().defaultGrants();
          case DEPENDENCIES -> Dependencies.rows(calls.objects(), calls.session());
          case DESCRIPTIONS -> new Descriptions(calls.objects()).rows();
          case SESSIONS -> calls.activity().sessions();
          case LOCKS -> calls.activity().locks();
          case SETTINGS ->
              Stream.of(Setting.values()).map(it -> Cells.row(it.sqlName(), settings.get(it)));
          case KEYWORDS -> Keywords.RESERVED.stream().sorted().map(word -> Cells.row(word));
        };
    List<ResultColumn> columns = Cells.columns(relation);
    Iterator<List<List<@Nullable Object>>> batches =
        rows.gather(Gatherers.windowFixed(Batch.ROWS)).iterator();
    return () -> batches.hasNext() ? Cells.rows(columns, batches.next()) : null;
  }
}
