package io.isochron.gateway.constraint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.IsochronException.Field;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.statement.IndexNames;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The errors of constraints, in PostgreSQL's words. */
public record Violations(CatalogState state, Rights rights, ZoneId zone) {
  public static Violations of(SessionState session, CatalogState state) {
    return new Violations(state, session.rights(state), session.settings().zone());
  }

  /** The name of a table's primary key. One from before keys had names has the usual one. */
  public static String keyName(CatalogState state, Table table) {
    return table.schema().constraints(Constraint.PrimaryKey.class).stream()
        .map(Constraint::name)
        .findAny()
        .orElseGet(() -> IndexNames.ofKey(state.access().bareName(table.name())));
  }

  IsochronException check(Table table, Constraint.Check check, Rows row) {
    return error(
            SqlState.CHECK_VIOLATION,
            table,
            check.name(),
            "new row for relation \"%s\" violates check constraint \"%s\""
                .formatted(name(table), check.name()))
        .with(
            Field.DETAIL,
            "Failing row contains ("
                + text(table, Expressions.types(table.schema().visibleColumns()), row)
                + ").");
  }

  IsochronException checkOfOldRows(Table table, Constraint.Check check) {
    return error(
        SqlState.CHECK_VIOLATION,
        table,
        check.name(),
        "check constraint \"%s\" of relation \"%s\" is violated by some row"
            .formatted(check.name(), name(table)));
  }

  public IsochronException duplicateKey(Table table, byte[] key) {
    Schema schema = table.schema();
    return duplicate(
        table,
        keyName(state(), table),
        schema.keyIds(),
        new Rows(1, schema.keyCodec().decode(BytesVector.of(key))));
  }

  public IsochronException duplicate(
      Table table, String constraint, List<Integer> ids, Rows value) {
    return error(
            SqlState.UNIQUE_VIOLATION,
            table,
            constraint,
            "duplicate key value violates unique constraint \"%s\"".formatted(constraint))
        .with(Field.DETAIL, key(table, ids, value) + " already exists.");
  }

  public IsochronException duplicateInOldRows(
      Table table, String constraint, List<Integer> ids, Rows value) {
    return duplicateInOldRows(table, constraint)
        .with(Field.DETAIL, key(table, ids, value) + " is duplicated.");
  }

  public IsochronException duplicateInOldRows(Table table, String constraint) {
    return error(
        SqlState.UNIQUE_VIOLATION,
        table,
        constraint,
        "could not create unique index \"%s\"".formatted(constraint));
  }

  IsochronException orphan(Table child, Constraint.ForeignKey key, LatestRows.Values value) {
    return ofChild(child, key)
        .with(
            Field.DETAIL,
            "%s is not present in table \"%s\"."
                .formatted(key(child, key.columns(), value), name(parent(key))));
  }

  IsochronException partlyNull(Table child, Constraint.ForeignKey key) {
    return ofChild(child, key)
        .with(Field.DETAIL, "MATCH FULL does not allow mixing of null and nonnull key values.");
  }

  private IsochronException ofChild(Table child, Constraint.ForeignKey key) {
    return error(
        SqlState.FOREIGN_KEY_VIOLATION,
        child,
        key.name(),
        "insert or update on table \"%s\" violates foreign key constraint \"%s\""
            .formatted(name(child), key.name()));
  }

  IsochronException stillReferenced(
      Table child, Constraint.ForeignKey key, LatestRows.Values value) {
    return error(
            SqlState.FOREIGN_KEY_VIOLATION,
            child,
            key.name(),
            "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
                .formatted(name(parent(key)), key.name(), name(child)))
        .with(
            Field.DETAIL,
            "%s is still referenced from table \"%s\"."
                .formatted(key(parent(key), key.parentColumns(), value), name(child)));
  }

  IsochronException restricted(Table child, Constraint.ForeignKey key, LatestRows.Values value) {
    return error(
            SqlState.RESTRICT_VIOLATION,
            child,
            key.name(),
            "update or delete on table \"%s\" violates RESTRICT setting of foreign key constraint \"%s\" on table \"%s\""
                .formatted(name(parent(key)), key.name(), name(child)))
        .with(
            Field.DETAIL,
            "%s is referenced from table \"%s\"."
                .formatted(key(parent(key), key.parentColumns(), value), name(child)));
  }

  private IsochronException error(SqlState code, Table table, String constraint, String message) {
    return code.error(message).with(Field.TABLE, name(table)).with(Field.CONSTRAINT, constraint);
  }

  private Table parent(Constraint.ForeignKey key) {
    return requireNonNull(state.tables().get(key.parent()));
  }

  private String name(Table table) {
    return state.access().bareName(table.name());
  }

  private String key(Table table, List<Integer> ids, Rows value) {
    return key(
        table,
        ids,
        new LatestRows.Values(Expressions.types(Expressions.columns(table.schema(), ids)), value));
  }

  private String key(Table table, List<Integer> ids, LatestRows.Values value) {
    String names =
        ids.stream().map(id -> table.schema().column(id).name()).collect(Collectors.joining(", "));
    return "Key ("
        + names
        + ")=("
        + text(table, value.types().subList(0, ids.size()), value.rows())
        + ")";
  }

  /** Only a user who may read a table is shown its values. */
  private String text(Table table, List<DataType> types, Rows row) {
    if (!rights.has(Right.SELECT, Securable.table(table.id()))) {
      return "...";
    }
    StringJoiner values = new StringJoiner(", ");
    for (int i = 0; i < types.size(); i++) {
      values.add(requireNonNullElse(text(types.get(i), row.column(i), zone), "null"));
    }
    return values.toString();
  }

  /** The text form of a vector's first value; null if that is NULL. */
  public static @Nullable String text(DataType type, Vector values, ZoneId zone) {
    if (values.isNull(0)) {
      return null;
    }
    ByteSink text = new ByteSink();
    ValueFormats.text(type, zone).write(values, 0, text);
    return new String(text.toArray(), UTF_8);
  }
}
