package io.isochron.engine.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.TableView;
import io.isochron.engine.server.Views;
import io.isochron.pgvalues.ValueFormats;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * For each table, a function of its name that takes a delta. It is plain SQL, so the planner takes
 * it into the query, and its check of the marks shares that query's snapshot.
 *
 * @param prepare makes the schema, unless it exists
 */
record Functions(Sessions sessions, String schema, Runnable prepare) implements Views {
  private static final String OURS =
      "FROM pg_proc WHERE pronamespace = to_regnamespace(?) AND obj_description(oid, 'pg_proc')";

  @Override
  public List<TableView.Stamp> defined() {
    String sql = "SELECT obj_description(oid, 'pg_proc') " + OURS + " IS NOT NULL";
    return sessions.read(session -> session.query(sql, schema)).stream()
        .flatMap(text -> TableView.Stamp.parse(new String(text, UTF_8)).stream())
        .toList();
  }

  @Override
  public void define(TableView view) {
    String function = schema + "." + Columns.quoted(view.name());
    String type = rowType(view.stamp());
    String columns =
        view.columns().stream()
            .map(it -> Columns.definition(new Layout.Field(it.id(), it.name(), it.type())))
            .collect(joining(", "));
    prepareProgress();
    sessions.write(
        session -> {
          if (session.query("SELECT to_regtype(?)", type).isEmpty()) {
            session.execute("CREATE TYPE " + type + " AS (" + columns + ")");
          }
          session.execute(
              """
              SET LOCAL check_function_bodies = off;
              CREATE OR REPLACE FUNCTION %s(delta bigint) RETURNS SETOF %s
                LANGUAGE sql STABLE PARALLEL SAFE AS %s;
              COMMENT ON FUNCTION %1$s(bigint) IS '%4$s'
              """
                  .formatted(function, type, literal(body(view).getBytes(UTF_8)), view.stamp()));
          return view;
        });
  }

  private String rowType(TableView.Stamp stamp) {
    return schema + ".t" + stamp.id() + "_row_" + stamp.signature();
  }

  /** Makes the table in which {@link #advance} records, and the function that checks by it. */
  private void prepareProgress() {
    prepare.run();
    String script =
        """
        CREATE TABLE IF NOT EXISTS %1$s.progress (
          id integer PRIMARY KEY, shape bigint, deltas bigint[], needed bigint[]);
        CREATE OR REPLACE FUNCTION %1$s.covers(
          table_id integer, view_shape bigint, delta bigint, applied bigint[], floors bigint[])
        RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog AS $$
        BEGIN
          IF NOT EXISTS (
            SELECT FROM %1$s.progress WHERE id = table_id AND shape = view_shape
              AND width_bucket(delta, deltas) %% 2 = 1
              AND NOT EXISTS (
                SELECT FROM unnest(needed, applied, floors) AS shard (wanted, held, floor)
                WHERE (held >= wanted AND floor <= delta) IS NOT TRUE))
          THEN
            RAISE 'a shard in this server has not applied delta %%, or no longer holds it', delta
              USING ERRCODE = '55000';
          END IF;
          RETURN true;
        END $$
        """
            .formatted(schema);
    sessions.write(
        session -> {
          session.execute(script);
          return schema;
        });
  }

  /** The first branch has no row, but the planner cannot know that and so never skips the check. */
  private String body(TableView view) {
    List<String> branches = new ArrayList<>();
    List<String> applied = new ArrayList<>();
    List<String> floors = new ArrayList<>();
    branches.add("SELECT * FROM unnest('{}'::" + rowType(view.stamp()) + "[])");
    for (TableView.Part part : view.parts()) {
      Tables tables = Tables.of(schema, part.generation());
      String values =
          view.columns().stream().map(it -> value(view, part, it)).collect(joining(", "));
      String valid = " WHERE sys_key <> '' AND sys_from <= $1";
      String current =
          "(SELECT sys_from FROM " + tables.current() + " WHERE " + Tables.IS_MARK + ")";
      String ofHistory = " FROM " + tables.history() + " WHERE " + Tables.IS_MARK;
      branches.add("SELECT " + values + " FROM " + tables.current() + valid);
      branches.add(
          "SELECT "
              + values
              + " FROM "
              + tables.history()
              + valid
              + " AND sys_to > $1 AND "
              + current
              + " > $1");
      applied.add("(SELECT sys_from" + ofHistory + " AND sys_from = " + current + ")");
      floors.add("(SELECT sys_to" + ofHistory + ")");
    }
    return """
        SELECT * FROM (%s) versions
        WHERE (SELECT %s.covers(%s, %s, $1, ARRAY[%s]::bigint[], ARRAY[%s]::bigint[]))
        """
        .formatted(
            String.join("\nUNION ALL ", branches),
            schema,
            view.id(),
            view.stamp().shape(),
            String.join(", ", applied),
            String.join(", ", floors));
  }

  private static String nothing(Column column) {
    return "NULL::" + column.type();
  }

  private static String value(TableView view, TableView.Part part, Column column) {
    String stored =
        part.field(column.id())
            .map(it -> Columns.quoted(it.name()) + "::" + column.type())
            .orElse(nothing(column));
    return view.backfill(column)
        .map(
            it ->
                "(CASE WHEN sys_from < %s THEN %s ELSE %s END)::%s"
                    .formatted(it.since(), constant(it, column), stored, column.type()))
        .orElse(stored);
  }

  private static String constant(Backfill backfill, Column column) {
    ByteSink text = new ByteSink();
    ValueFormats.text(column.type(), ZoneOffset.UTC).write(backfill.vector(), 0, text);
    return literal(text.toArray()) + "::" + column.type();
  }

  /** Text as SQL, whatever the session's settings. A byte that could mean anything goes as hex. */
  private static String literal(byte[] text) {
    StringBuilder out = new StringBuilder("E'");
    for (byte each : text) {
      if (each >= ' ' && each != '\'' && each != '\\') {
        out.append((char) each);
      } else {
        HexFormat.of().toHexDigits(out.append("\\x"), each);
      }
    }
    return out.append('\'').toString();
  }

  /** Fails if a user's view depends on the function. That then fails too, at any delta. */
  @Override
  public void withdraw(TableView.Stamp view) {
    String forget = "DELETE FROM " + schema + ".progress WHERE id = ?";
    prepareProgress();
    sessions.write(session -> session.update(forget, view.id()));
    sessions.write(
        session -> {
          String sql = "SELECT oid::regprocedure::text " + OURS + " = ?";
          for (byte[] function : session.query(sql, schema, view.toString())) {
            session.execute("DROP FUNCTION " + new String(function, UTF_8));
          }
          session.execute("DROP TYPE IF EXISTS " + rowType(view));
          return view;
        });
  }

  @Override
  public void advance(List<TableView> views) {
    String upsert =
        views.stream()
            .map(
                it ->
                    "(%s, %s, ARRAY%s::bigint[], ARRAY%s::bigint[])"
                        .formatted(it.id(), it.stamp().shape(), it.deltas(), it.needed()))
            .collect(
                joining(
                    ", ",
                    "INSERT INTO " + schema + ".progress VALUES ",
                    " ON CONFLICT (id) DO UPDATE SET (shape, deltas, needed)"
                        + " = (excluded.shape, excluded.deltas, excluded.needed)"));
    if (sessions
        .read(session -> session.query("SELECT to_regclass(?)", schema + ".progress"))
        .isEmpty()) {
      prepareProgress();
    }
    sessions.write(
        session -> {
          session.execute(upsert);
          return views;
        });
  }
}
