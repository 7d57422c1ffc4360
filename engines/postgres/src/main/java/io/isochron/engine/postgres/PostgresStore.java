package io.isochron.engine.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Done;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import io.isochron.engine.DeltaGroup;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import io.isochron.engine.server.Store;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One copy, as a table of current rows and a table of history. An apply is one transaction, which
 * for each batch moves the replaced rows to the history and copies the new ones in.
 */
final class PostgresStore implements Store {
  private static final String LAYOUT_KIND = "PGLA";
  private static final int ROWS_A_PURGE = 20_000;

  private static final String UNPUBLISHABLE =
      """
      SELECT 1 FROM pg_class
      WHERE oid = to_regclass(?) AND relreplident <> 'f' AND EXISTS (SELECT FROM pg_publication)
      """;

  private final Sessions sessions;
  private final Tables tables;
  private final WriterToken writer;
  private final Supplier<String> token;
  private volatile Layout layout;

  private PostgresStore(
      Sessions sessions, Tables tables, WriterToken writer, Supplier<String> token, Layout layout) {
    this.token = token;
    this.sessions = sessions;
    this.tables = tables;
    this.writer = writer;
    this.layout = layout;
  }

  static Store create(Sessions sessions, Tables tables, WriterToken writer, Schema schema) {
    Layout layout = Layout.of(schema);
    String typed =
        layout.fields().stream().map(Columns::definition).collect(Collectors.joining(", "));
    // The index is not unique, since that check would visit each replaced row a second time.
    String script =
        """
        CREATE TABLE %1$s (%3$s, sys_from bigint NOT NULL, sys_key bytea NOT NULL, sys_rest bytea);
        CREATE TABLE %2$s (LIKE %1$s, sys_to bigint NOT NULL);
        %4$s;
        CREATE INDEX ON %1$s (sys_key);
        CREATE INDEX ON %2$s (sys_key, sys_to);
        INSERT INTO %1$s (sys_key, sys_from) VALUES ('', 0);
        INSERT INTO %2$s (sys_key, sys_from, sys_to) VALUES ('', 0, 0)
        """
            .formatted(tables.current(), tables.history(), typed, publishable(tables));
    PostgresStore store = new PostgresStore(sessions, tables, writer, () -> "", layout);
    return sessions.write(
        session -> {
          session.execute(script);
          store.save(session, layout, 0);
          return store;
        });
  }

  static Store open(Sessions sessions, Tables tables, WriterToken writer) {
    String select = "SELECT sys_rest FROM " + tables.current() + " WHERE " + Tables.IS_MARK;
    List<byte[]> found = sessions.read(session -> session.query(select));
    if (found.isEmpty()) {
      throw Mark.lost();
    }
    if (!sessions.read(session -> session.query(UNPUBLISHABLE, tables.current())).isEmpty()) {
      sessions.write(
          session -> {
            session.execute(publishable(tables));
            return tables;
          });
    }
    Layout layout = Layout.decode(LAYOUT_KIND, found.getFirst());
    sessions.read(Retyped.of(tables, layout)::requireNone);
    return new PostgresStore(sessions, tables, writer, () -> "", layout);
  }

  /** A published table with no unique index refuses UPDATE and DELETE without this. */
  private static String publishable(Tables tables) {
    return "ALTER TABLE %s REPLICA IDENTITY FULL; ALTER TABLE %s REPLICA IDENTITY FULL"
        .formatted(tables.current(), tables.history());
  }

  @Override
  public Mark mark() {
    VersionQuery query = new VersionQuery(tables, writer, layout, Retyped.of(tables, layout), 0, 0);
    return sessions.read(session -> query.run(session, "false", _ -> {}));
  }

  @Override
  public Store reportingWriter(Consumer<@Nullable String> seen) {
    return new PostgresStore(
        sessions, tables, new WriterToken(writer.table(), seen), token, layout);
  }

  @Override
  public Store signingWith(Supplier<String> signer) {
    return new PostgresStore(sessions, tables, writer, signer, layout);
  }

  @Override
  public Optional<String> signature() {
    String select = "SELECT sys_rest FROM " + tables.history() + " WHERE " + Tables.IS_MARK;
    return sessions.read(session -> session.query(select)).stream()
        .map(it -> new String(it, UTF_8))
        .filter(it -> !it.isEmpty())
        .findFirst();
  }

  @Override
  public void apply(long previous, long delta, Schema schema, BatchCursor changes) {
    change(
        previous,
        delta,
        schema,
        session -> {
          String retire = retiring("? FROM replaced");
          for (Batch batch = changes.next(); batch != null; batch = changes.next()) {
            if (previous > 0) {
              session.update(retire, IndexKeys.of(batch.keys()), delta);
            }
            addUpserts(
                session, batch.with(ColumnIds.SYS_FROM, LongVector.filled(delta, batch.rows())));
          }
          return Done.DONE;
        });
  }

  /** One transaction of a few statements, however many the deltas are. */
  @Override
  public void applyAll(long previous, Schema schema, List<Copy.Delta> deltas) {
    DeltaGroup group = DeltaGroup.of(deltas);
    byte[][] keys = IndexKeys.of(group.lastChanges().keys());
    long[] since = Arrays.copyOf(group.since().values(), keys.length);
    change(
        previous,
        group.last(),
        schema,
        session -> {
          Layout packing = layout.with(schema, deltas);
          if (packing.restIds().length > layout.restIds().length) {
            layout = packing;
            save(session, packing, group.last());
          }
          String end =
              "changed.since FROM replaced JOIN unnest(?, ?) AS changed (key, since) ON replaced.sys_key = changed.key";
          session.update(retiring(end), keys, keys, since);
          add(session, group.ended());
          addUpserts(session, group.lastChanges());
          return Done.DONE;
        });
  }

  /** Runs the transaction that takes both tables from one delta to a later one. */
  private void change(long previous, long delta, Schema schema, Sessions.Work<Done> rows) {
    if (!layout.holds(schema)) {
      layout = sessions.write(session -> widen(session, schema, previous));
    }
    sessions.write(
        session -> {
          // First, so that it waits for an earlier try that the server is still working on.
          advance(session, previous, delta);
          rows.run(session);
          advanceHistory(session, previous, delta);
          // By now it has locks that keep out any change of type.
          Retyped.of(tables, layout).requireNone(session);
          return delta;
        });
  }

  /**
   * The statement that moves the rows with an array of keys to the history.
   *
   * @param ends the rest of its SELECT, which gives each of the {@code replaced} its SYS_TO
   */
  private String retiring(String ends) {
    return """
        WITH replaced AS (DELETE FROM %s WHERE sys_key = ANY (?) RETURNING %s)
        INSERT INTO %s (%2$s, sys_to) SELECT replaced.*, %4$s
        """
        .formatted(tables.current(), Columns.shared(layout), tables.history(), ends);
  }

  private void addUpserts(Session session, Batch changes) throws SQLException {
    LongVector ops = changes.longs(ColumnIds.OP);
    add(session, changes.filter(row -> ops.get(row) == ColumnIds.UPSERT));
  }

  /** A transaction of its own, since it locks the readers out. */
  private Layout widen(Session session, Schema schema, long applied) throws SQLException {
    Layout wider = layout.with(schema);
    String retyped =
        layout.widenedBy(schema).stream()
            .map(it -> " ALTER " + Columns.quoted(it.name()) + " TYPE " + Columns.type(it.type()))
            .collect(Collectors.joining(","));
    List<Layout.Field> added =
        wider.values().subList(layout.values().size(), wider.values().size());
    for (String table : tables.both()) {
      if (!retyped.isEmpty()) {
        session.execute("ALTER TABLE " + table + retyped);
      }
      for (Layout.Field field : added) {
        session.execute("ALTER TABLE " + table + " ADD COLUMN " + Columns.definition(field));
      }
    }
    save(session, wider, applied);
    return wider;
  }

  @Override
  public Layout layout() {
    return layout;
  }

  @Override
  public void fill(Snapshot snapshot, BatchCursor versions) {
    sessions.write(
        session -> {
          for (Batch batch = versions.next(); batch != null; batch = versions.next()) {
            layout = layout.withRest(batch.ids());
            LongVector to = batch.longs(ColumnIds.SYS_TO);
            add(session, batch.filter(row -> to.get(row) != ColumnIds.CURRENT));
            add(
                session,
                batch.without(ColumnIds.SYS_TO).filter(row -> to.get(row) == ColumnIds.CURRENT));
          }
          save(session, layout, 0);
          advance(session, 0, snapshot.delta());
          advanceHistory(session, 0, snapshot.delta());
          raiseFloor(session, snapshot.historyFloor());
          return snapshot;
        });
  }

  /** Versions with a SYS_TO go to the history. */
  private void add(Session session, Batch versions) throws SQLException {
    if (versions.rows() > 0) {
      String target =
          versions.has(ColumnIds.SYS_TO)
              ? tables.history() + " (" + Columns.shared(layout) + ", sys_to)"
              : tables.current() + " (" + Columns.shared(layout) + ")";
      session.copyIn(target, versions.rows(), new TupleWriter(layout, versions));
    }
  }

  @Override
  public List<StoredRow> lookup(Mark needed, long delta, BytesVector keys) {
    VersionQuery query =
        new VersionQuery(tables, writer, layout, Retyped.of(tables, layout), delta, delta);
    String condition = Conditions.among(IndexKeys.of(keys));
    return sessions.read(
        session -> {
          FoundTuples found = new FoundTuples(query.layout(), keys);
          query.run(session, condition, found::add).require(needed);
          return found.finish();
        });
  }

  @Override
  public BatchCursor scan(Mark needed, Scan scan) {
    return new Pages(sessions, tables, writer, layout, needed, scan);
  }

  @Override
  public Aggregation.@Nullable Totals aggregate(Mark needed, long delta, Aggregation wanted) {
    VersionQuery marks =
        new VersionQuery(tables, writer, layout, Retyped.of(tables, layout), delta, delta);
    return marks.layout().types(wanted)
        ? sessions.readAtLength(session -> new GroupQuery(marks, wanted).run(session, needed))
        : null;
  }

  @Override
  public byte @Nullable [] purge(long floor, byte[] from) {
    return sessions
        .write(
            session -> {
              KeyRange left = IndexKeys.covering(new KeyRange(from, null));
              KeyRange part =
                  Pages.firstPart(session, List.of(tables.history()), left, ROWS_A_PURGE);
              session.update(
                  "DELETE FROM %s WHERE %s AND sys_to <= ?"
                      .formatted(tables.history(), Conditions.within(part)),
                  floor);
              raiseFloor(session, floor);
              return part;
            })
        .to();
  }

  private void save(Session session, Layout saved, long applied) throws SQLException {
    setMark(session, tables.current(), "sys_rest = ?", "=", saved.encode(LAYOUT_KIND), applied);
  }

  private void advance(Session session, long previous, long delta) throws SQLException {
    setMark(session, tables.current(), "sys_from = ?", "=", delta, previous);
  }

  private void advanceHistory(Session session, long previous, long delta) throws SQLException {
    byte[] signature = token.get().getBytes(UTF_8);
    setMark(
        session, tables.history(), "sys_from = ?, sys_rest = ?", "=", delta, signature, previous);
  }

  private void raiseFloor(Session session, long floor) throws SQLException {
    setMark(session, tables.history(), "sys_to = greatest(sys_to, ?)", ">=", floor, floor);
  }

  /** Changes a table's mark, which must compare so with the delta that ends the values. */
  private static void setMark(
      Session session, String table, String change, String comparison, Object... values)
      throws SQLException {
    String update =
        "UPDATE %s SET %s WHERE %s AND sys_from %s ?"
            .formatted(table, change, Tables.IS_MARK, comparison);
    if (session.update(update, values) != 1) {
      throw Mark.moved();
    }
  }
}
