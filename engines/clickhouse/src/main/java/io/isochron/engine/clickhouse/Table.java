package io.isochron.engine.clickhouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.engine.clickhouse.Block.Column;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import io.isochron.pgvalues.PortableText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One copy's table: its changes, ordered by key and delta, and its {@link Head}. Rows are only
 * added. One is removed by adding its like with the sign -1, and the server's merges drop both.
 *
 * @param name qualified
 * @param writerSeen is told the namespace's token at each read
 */
record Table(Http http, String name, Writers writers, Consumer<@Nullable String> writerSeen) {
  /** In a batch, the id of {@code sys_try}, which is a change's attempt or a head's id. */
  static final int TRY = -2;

  static final String IS_HEAD = "sys_key = ''";

  /** The rows that pass that: the origin and one head. */
  static final int HEADS = 2;

  /**
   * Small granules, for lookups and pages. Merged parts go soon, since small commits make many. A
   * table opens however many of its parts a power loss broke: its head shows what is missing.
   */
  static final String SETTINGS =
      "index_granularity = 1024, old_parts_lifetime = 1, max_suspicious_broken_parts = 1000000";

  /** A head is read from so many columns, which are the first of these. */
  static final int OF_HEADS = 4;

  private static final List<Column> SYSTEM =
      List.of(
          new Column("sys_key", WireType.STRING),
          new Column("sys_from", WireType.INT64),
          new Column("sys_try", WireType.INT32),
          new Column("sys_rest", WireType.STRING),
          new Column("sys_op", WireType.INT8));
  private static final Column SIGN = new Column("sys_sign", WireType.INT8);

  /** The changes that one statement found, and the head that it saw beside them. */
  record Reading(Head head, Batch changes) {}

  /** Columns are named by their ids, so that no name of a user's is ever in these statements. */
  static Column key(Layout.Field field) {
    return new Column("c" + field.id(), WireType.of(field.type()));
  }

  static Column value(Layout.Field field) {
    return new Column("c" + field.id(), WireType.of(field.type()).orNull());
  }

  static List<Column> columns(Layout layout) {
    List<Column> columns = new ArrayList<>(SYSTEM);
    columns.add(SIGN);
    layout.keys().forEach(field -> columns.add(key(field)));
    layout.values().forEach(field -> columns.add(value(field)));
    return columns;
  }

  /** Makes it anew, since an earlier try may have left it half made. */
  void create(Layout layout) {
    http.execute("DROP TABLE IF EXISTS " + name);
    http.execute(
        """
        CREATE TABLE %s (%s) ENGINE = VersionedCollapsingMergeTree(sys_sign, sys_try)
        ORDER BY (sys_key, sys_from) SETTINGS %s
        """
            .formatted(
                name,
                columns(layout).stream().map(Column::definition).collect(Collectors.joining(", ")),
                SETTINGS));
  }

  /** Adds typed columns. An earlier try may have left any of them, empty and of any type. */
  void widen(List<Layout.Field> added) {
    List<String> present = http.firstFields("DESCRIBE TABLE " + name);
    List<Column> columns = added.stream().map(Table::value).toList();
    for (Column column : columns) {
      if (present.contains(column.name())) {
        http.execute("ALTER TABLE " + name + " DROP COLUMN " + column.name());
      }
    }
    http.execute(
        columns.stream()
            .map(column -> " ADD COLUMN " + column.definition())
            .collect(Collectors.joining(",", "ALTER TABLE " + name, "")));
  }

  /** Gives columns their wider types. It does no harm where an earlier try has done so. */
  void retype(Layout old, Layout wider) {
    List<Column> before = columns(old);
    String changes =
        columns(wider).subList(0, before.size()).stream()
            .filter(
                column ->
                    before.stream().noneMatch(it -> it.definition().equals(column.definition())))
            .map(column -> " MODIFY COLUMN " + column.definition())
            .collect(Collectors.joining(","));
    if (!changes.isEmpty()) {
      http.execute("ALTER TABLE " + name + changes);
    }
  }

  /** Its columns in the server, each as {@link Column#definition} gives it. */
  List<String> definitions() {
    return http.rows("DESCRIBE TABLE " + name).stream()
        .map(it -> it.get(0) + " " + it.get(1))
        .toList();
  }

  /** Whether its parts still have rows that take back changes up to a delta. */
  boolean keepsCancelled(long delta) {
    String sql =
        "SELECT '' FROM %s WHERE sys_key != '' AND sys_sign = -1 AND sys_from <= %s LIMIT 1"
            .formatted(name, delta);
    return http.query(sql, List.of(WireType.STRING), Http.LONG)[0].size() > 0;
  }

  /** The server may do nothing while it has another merge running, or give up for an ALTER. */
  void tryToMerge() {
    http.executeUnlessAborted("OPTIMIZE TABLE " + name + " FINAL");
  }

  void insert(Rows... rows) {
    http.insert(name, Stream.of(rows).map(Rows::block).toArray(Block[]::new));
  }

  Head head() {
    Layout none = new Layout(List.of(), List.of(), new int[0]);
    return read(none, Selection.of("0"), 0, Http.BRIEF).head();
  }

  /**
   * Some changes in order, with the values in a layout. They are read from the same set of parts as
   * the head.
   *
   * @param most how many, or 0 for all
   */
  Reading read(Layout wanted, Selection selection, int most, Duration patience) {
    List<Column> columns = new ArrayList<>(SYSTEM);
    wanted.values().forEach(field -> columns.add(value(field)));
    List<Layout.Field> keys =
        wanted.keys().stream().filter(it -> !PortableText.isNeeded(it.type())).toList();
    keys.forEach(field -> columns.add(key(field)));
    String stored = columns.stream().map(Column::name).collect(Collectors.joining(", "));
    String source =
        "FROM %s FINAL WHERE %s OR (%s) ORDER BY sys_key, sys_from"
            .formatted(name, IS_HEAD, selection.condition());
    if (selection.latestOnly()) {
      source += " DESC LIMIT 1 BY sys_key, if(" + IS_HEAD + ", sys_try, 0)";
    }
    if (!selection.filter().isEmpty()) {
      source =
          "FROM (SELECT %s, ifNull(%s, 0) AS passes %s) WHERE %s OR passes ORDER BY sys_key"
              .formatted(stored, selection.filter(), source, IS_HEAD);
    }
    Answer answer =
        ask(columns, IS_HEAD, source + (most == 0 ? "" : " LIMIT " + (HEADS + most)), patience);
    List<Vector> found = answer.columns();
    Batch changes =
        new Batch(
            found.getFirst().size(),
            new int[] {TRY, ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.OP},
            new Vector[] {found.get(2), found.get(1), found.get(0), found.get(4)});
    for (int i = 0; i < wanted.values().size(); i++) {
      changes = changes.with(wanted.values().get(i).id(), found.get(SYSTEM.size() + i));
    }
    if (!keys.isEmpty()) {
      requireKeys(
          wanted, changes.keys(), keys, found.subList(found.size() - keys.size(), found.size()));
    }
    return new Reading(
        answer.head(), unpackRest(changes, (BytesVector) found.get(3), wanted.restIds()));
  }

  /** Sums and views go by the key's columns, and all else by {@code sys_key}. */
  private static void requireKeys(
      Layout layout, BytesVector keys, List<Layout.Field> fields, List<Vector> found) {
    Vector[] parts = layout.keyCodec().decode(keys);
    for (int i = 0; i < fields.size(); i++) {
      parts[layout.keys().indexOf(fields.get(i))] = found.get(i);
    }
    BytesVector ofColumns = layout.keyCodec().encode(parts);
    for (int row = 0; row < keys.size(); row++) {
      if (keys.compare(row, ofColumns, row) != 0) {
        throw SqlState.DAMAGED.error("its server holds a row whose key and sys_key differ");
      }
    }
  }

  /** The head that a statement saw, and its other rows. */
  record Answer(Head head, List<Vector> columns) {}

  /**
   * Runs a query whose rows with an empty key come first, and must be the origin and one head.
   *
   * @param columns expressions, of which the first {@link #OF_HEADS} are as in the table
   * @param isHead a condition that picks those rows
   * @param source the query from its FROM on
   */
  Answer ask(List<Column> columns, String isHead, String source, Duration patience) {
    List<Column> all = new ArrayList<>(columns);
    all.add(new Column("if(%s, %s, '')".formatted(isHead, writers.expression()), WireType.STRING));
    String list = all.stream().map(Column::name).collect(Collectors.joining(", "));
    Vector[] found =
        http.query(
            "SELECT " + list + " " + source, all.stream().map(Column::type).toList(), patience);
    Head head =
        head(
            (BytesVector) found[0],
            (LongVector) found[1],
            (LongVector) found[2],
            (BytesVector) found[3]);
    writerSeen.accept(
        Writers.parse(new String(((BytesVector) found[columns.size()]).get(0), UTF_8)));
    return new Answer(head, Stream.of(found).limit(columns.size()).map(Table::pastHeads).toList());
  }

  private static Vector pastHeads(Vector column) {
    Vector rest = column.emptyLike(column.size());
    rest.appendRange(column, HEADS, column.size());
    return rest;
  }

  private static Head head(BytesVector keys, LongVector deltas, LongVector ids, BytesVector rest) {
    int heads = keys.lowerBound(new byte[] {0});
    if (heads == 0) {
      throw Mark.lost();
    }
    if (heads != HEADS || (ids.get(0) == 0) == (ids.get(1) == 0)) {
      throw SqlState.DAMAGED.error(
          "its server has lost a part of the copy, or has taken an insert that was given up on");
    }
    int row = ids.get(0) == 0 ? 1 : 0;
    return Head.of((int) ids.get(row), deltas.get(row), rest.get(row));
  }

  private static Batch unpackRest(Batch changes, BytesVector rest, int[] ids) {
    Vector[] vectors = Batch.newVectors(ids, changes.rows());
    for (int row = 0; ids.length > 0 && row < rest.size(); row++) {
      RowCodec.decode(new ByteSource(rest.data(), rest.start(row), rest.end(row)), ids, vectors);
    }
    for (int i = 0; i < ids.length; i++) {
      changes = changes.with(ids[i], vectors[i]);
    }
    return changes;
  }
}
