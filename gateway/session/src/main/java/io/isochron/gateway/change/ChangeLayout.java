package io.isochron.gateway.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis.Filled;
import io.isochron.coordinator.write.WholeRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Schema;
import io.isochron.executor.SequenceCalls;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.NewerBy;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.VolatileFunction;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the columns that a statement names into checked batches of changes. Thread-safe. */
public final class ChangeLayout implements WholeRows {
  /** Says where in the statement's input a bad value lies. */
  @FunctionalInterface
  interface Locator {
    Locator NOWHERE = (error, _, _) -> error;

    IsochronException locate(IsochronException error, int row, String column);

    /** For the rows from this one on. */
    default Locator from(int first) {
      return (error, row, column) -> locate(error, first + row, column);
    }
  }

  /** Many shards of a statement may be given their defaults at the same time. */
  private static final int DEFAULTS_BYTES = Batch.BYTES / 2;

  private final String table;
  private final int tableId;
  private final Schema schema;
  private final List<Column> named;
  private final List<Column> keyColumns;
  private final List<Column> omitted;

  /** The columns whose defaults are computed with a generated key, and then count as named. */
  private final List<Column> drawnWithKey;

  /** Held while defaults are computed that may share a sequence; null if none may. */
  private final @Nullable ReentrantLock drawing;

  private final int[] omittedIds;
  private final KeyCodec codec;
  private final int rowsAtOnce;
  private final Map<Integer, Vector> defaults = new HashMap<>();

  /** Computes defaults; null for a layout that makes no new rows. */
  private final @Nullable SessionState session;

  /** Null but in the rules of a table with {@code newer_by}. */
  private @Nullable CommittedRows committed;

  ChangeLayout(Table table, List<Column> named) {
    this(table, named, null);
  }

  ChangeLayout(Table table, List<Column> named, @Nullable SessionState session) {
    this.session = session;
    schema = table.schema();
    this.table = table.name();
    tableId = table.id();
    this.named = named;
    keyColumns = schema.keyColumns();
    codec = schema.keyCodec();
    Set<Column> given = Set.copyOf(named);
    List<Column> computed =
        schema.defaults().isEmpty()
            ? List.of()
            : schema.columns().stream()
                .filter(it -> !given.contains(it) && isComputed(it.id()))
                .toList();
    drawing = SharedDefaults.mayShare(schema, computed) ? new ReentrantLock() : null;
    drawnWithKey = drawing != null && generatesKeys() ? computed : List.of();
    omitted =
        schema.columns().stream()
            .filter(it -> !given.contains(it) && !drawnWithKey.contains(it) && !schema.isKey(it))
            .toList();
    omittedIds = omitted.stream().mapToInt(Column::id).sorted().toArray();
    schema.columns().stream()
        .filter(column -> !given.contains(column))
        .forEach(
            column ->
                defaults.put(
                    column.id(), defaultOf(column.type(), column.defaultValue(), ZoneOffset.UTC)));
    long rowBytes =
        1
            + IntStream.of(omittedIds)
                .mapToLong(id -> requireNonNull(defaults.get(id)).byteSize())
                .sum();
    rowsAtOnce = (int) Math.max(1, DEFAULTS_BYTES / rowBytes);
  }

  /** The rules for a table's whole rows. */
  public static WholeRows rulesOf(Table table) {
    return new ChangeLayout(table, table.schema().keyColumns());
  }

  /** The same, with the defaults that a session computes. */
  static WholeRows rulesOf(Table table, SessionState session) {
    ChangeLayout rules = new ChangeLayout(table, table.schema().keyColumns(), session);
    if (table.schema().newerBy() != 0) {
      try (LatestRows latest = new LatestRows(session)) {
        rules.committed = new CommittedRows(latest.committed(table));
      }
    }
    return rules;
  }

  /** A column's default, or NULL, as a vector of one row. */
  static Vector defaultOf(DataType type, @Nullable String written, ZoneId zone) {
    Vector value = type.newVector(1);
    if (written == null) {
      value.appendNull();
    } else {
      byte[] text = written.getBytes(UTF_8);
      ValueFormats.text(type, zone).parse(text, 0, text.length, value);
    }
    return value;
  }

  /** Whether some columns outside the key are not named. */
  boolean isPartial() {
    return !omitted.isEmpty();
  }

  /** What it says of its changes, once they have been made whole. */
  Filled asFilled() {
    return new Filled(tableId, named.stream().map(Column::id).sorted().toList());
  }

  /** Whether each row gets a new key, since a volatile default gives a part of it. */
  boolean generatesKeys() {
    return keyColumns.stream()
        .anyMatch(
            it ->
                !named.contains(it)
                    && isComputed(it.id())
                    && VolatileFunction.isCalledBy(defaultExpression(it)));
  }

  /**
   * The calls of sequences' functions in the checks and in the defaults that it computes.
   *
   * @param besideOthers whether the statement has any of its own. Among themselves, the defaults
   *     take turns anyway
   */
  List<SequenceCall> sequenceCalls(boolean besideOthers) {
    List<Expr> computed = new ArrayList<>();
    for (Constraint.Check check : schema.constraints(Constraint.Check.class)) {
      if (VolatileFunction.mayUseSequence(check.condition())) {
        computed.add(Expressions.condition(check.condition(), schema.columns()));
      }
    }
    if (besideOthers || !computed.isEmpty()) {
      schema.columns().stream()
          .filter(it -> isComputed(it.id()) && !named.contains(it))
          .forEach(it -> computed.add(defaultExpression(it)));
    }
    return SequenceCalls.in(computed);
  }

  /** The defaults of some columns, which each row takes in their order. */
  private IntFunction<Vector> defaultsTogether(List<Column> columns, int rows) {
    requireNonNull(drawing).lock();
    try {
      Rows values =
          SharedDefaults.compute(
              requireNonNull(session),
              columns.stream().map(this::defaultExpression).toList(),
              rows);
      return id -> values.column(columns.indexOf(schema.column(id)));
    } finally {
      drawing.unlock();
    }
  }

  boolean isComputed(int column) {
    return schema.defaults().containsKey(column);
  }

  Expr defaultExpression(Column column) {
    ComputedDefault computed = schema.defaults().get(column.id());
    return computed != null
        ? Expressions.ofDefault(computed.expression(), column)
        : Expr.Literal.of(
            column.type(), defaultOf(column.type(), column.defaultValue(), ZoneOffset.UTC), 0);
  }

  /** An omitted column's default, for so many rows. It blocks if that draws on a sequence. */
  private Vector defaults(Column column, int rows) {
    return isComputed(column.id()) && rows > 0
        ? Expressions.compute(requireNonNull(session), defaultExpression(column), rows)
        : defaultFor(column).select(new int[rows], rows);
  }

  /** The computed defaults outside the key, for as many rows as some upserts do not replace. */
  Batch computeDefaults(Batch replaced) {
    int[] ids = IntStream.of(omittedIds).filter(this::isComputed).toArray();
    LongVector from = replaced.longs(ColumnIds.SYS_FROM);
    int rows =
        ids.length == 0
            ? 0
            : (int) IntStream.range(0, from.size()).filter(row -> from.get(row) == 0).count();
    IntFunction<Vector> values =
        drawing == null || rows == 0
            ? id -> defaults(schema.column(id), rows)
            : defaultsTogether(omitted.stream().filter(it -> isComputed(it.id())).toList(), rows);
    return new Batch(rows, ids, IntStream.of(ids).mapToObj(values).toArray(Vector[]::new));
  }

  /** Changes of one kind, from rows that begin with the named columns. */
  Batch arrange(Rows rows, long op) {
    return arrange(rows.columns(), LongVector.filled(op, rows.count()), Locator.NOWHERE);
  }

  /** KEY, OP and the named values, from a vector for each named column. */
  Batch arrange(Vector[] columns, LongVector ops, Locator locator) {
    int rows = ops.size();
    IntFunction<Vector> drawn =
        drawnWithKey.isEmpty() || rows == 0
            ? id -> defaults(schema.column(id), rows)
            : defaultsTogether(drawnWithKey, rows);
    Vector[] keyParts = new Vector[keyColumns.size()];
    for (int i = 0; i < keyParts.length; i++) {
      Column column = keyColumns.get(i);
      int at = named.indexOf(column);
      keyParts[i] = at < 0 ? drawn.apply(column.id()) : columns[at];
      requireValues(column, keyParts[i], null, locator);
    }
    SortedMap<Integer, Vector> vectors = new TreeMap<>();
    vectors.put(ColumnIds.KEY, codec.encode(keyParts));
    vectors.put(ColumnIds.OP, ops);
    int[] deletes = deletes(ops);
    for (int i = 0; i < named.size(); i++) {
      Column column = named.get(i);
      if (!keyColumns.contains(column)) {
        requireValues(column, columns[i], ops, locator);
        vectors.put(column.id(), nullAt(columns[i], deletes));
      }
    }
    for (Column column : drawnWithKey) {
      if (!keyColumns.contains(column)) {
        requireValues(column, drawn.apply(column.id()), ops, locator);
        vectors.put(column.id(), drawn.apply(column.id()));
      }
    }
    int[] ids = vectors.keySet().stream().mapToInt(Integer::intValue).toArray();
    return withinLimits(new Batch(rows, ids, vectors.values().toArray(Vector[]::new)), locator);
  }

  /** The ids of the columns outside the key that are not named, ascending. */
  int[] omittedIds() {
    return omittedIds;
  }

  /**
   * Passes on some changes in pieces that stay small, though each row should get all the defaults.
   */
  void inPieces(Batch changes, Locator locator, BiConsumer<Batch, Locator> sink) {
    for (int from = 0; from < changes.rows(); from += rowsAtOnce) {
      int to = Math.min(changes.rows(), from + rowsAtOnce);
      sink.accept(
          to - from == changes.rows() ? changes : changes.slice(from, to), locator.from(from));
    }
  }

  /** Adds the omitted columns: from each upsert's row before it, or else their defaults. */
  Batch complete(Batch changes, List<StoredRow> before, Locator locator) {
    List<StoredRow> replaced = IntStream.of(upserts(changes)).mapToObj(before::get).toList();
    Batch stored = StoredRow.toBatch(replaced, omittedIds);
    Batch whole = fill(changes, stored, computeDefaults(stored), locator);
    requireOmitted(whole, locator);
    return whole;
  }

  /** One change, with its omitted columns taken from another row. */
  Batch over(Batch change, StoredRow earlier) {
    return complete(change, List.of(earlier), Locator.NOWHERE);
  }

  /** The places of the upserts among some changes. */
  static int[] upserts(Batch changes) {
    LongVector ops = changes.longs(ColumnIds.OP);
    int[] places = new int[changes.rows()];
    int count = 0;
    for (int row = 0; row < places.length; row++) {
      places[count] = row;
      count += ops.get(row) == ColumnIds.UPSERT ? 1 : 0;
    }
    return Arrays.copyOf(places, count);
  }

  /**
   * As {@link #complete}, without looking for NULLs.
   *
   * @param replaced for each upsert, the omitted columns and SYS_FROM of the row before it
   * @param computed what {@link #computeDefaults} gives for those
   */
  Batch fill(Batch changes, Batch replaced, Batch computed, Locator locator) {
    int ofNewRows = replaced.rows();
    int ofDeletes = ofNewRows + 1;
    LongVector ops = changes.longs(ColumnIds.OP);
    LongVector from = replaced.longs(ColumnIds.SYS_FROM);
    int[] places = new int[changes.rows()];
    for (int row = 0, upsert = 0; row < places.length; row++) {
      if (ops.get(row) == ColumnIds.DELETE) {
        places[row] = ofDeletes;
      } else {
        places[row] = from.get(upsert) == 0 ? ofNewRows : upsert;
        upsert++;
      }
    }
    boolean hasDeletes = ofNewRows < places.length;
    int[] newRows =
        IntStream.range(0, places.length).filter(row -> places[row] == ofNewRows).toArray();
    int[] all = ColumnIds.union(changes.ids(), omittedIds);
    Vector[] whole = new Vector[all.length];
    for (int i = 0; i < all.length; i++) {
      if (Arrays.binarySearch(omittedIds, all[i]) < 0) {
        whole[i] = changes.column(all[i]);
        continue;
      }
      Vector stored = replaced.column(all[i]);
      Vector constant = requireNonNull(defaults.get(all[i]));
      boolean defaultsToNull = constant.isNull(0) && !computed.has(all[i]);
      if (!hasDeletes && (newRows.length == 0 || defaultsToNull && areNull(stored, newRows))) {
        whole[i] = stored;
        continue;
      }
      Vector choices = stored.emptyLike(ofDeletes + 1);
      choices.appendRange(stored, 0, ofNewRows);
      choices.append(constant, 0);
      choices.appendNull();
      int[] chosen = places;
      if (computed.has(all[i])) {
        choices.appendRange(computed.column(all[i]), 0, computed.rows());
        chosen = places.clone();
        for (int row = 0, next = ofDeletes + 1; row < chosen.length; row++) {
          chosen[row] = chosen[row] == ofNewRows ? next++ : chosen[row];
        }
      }
      whole[i] = choices.select(chosen, chosen.length);
    }
    return withinLimits(new Batch(changes.rows(), all, whole), locator);
  }

  private static boolean areNull(Vector column, int[] rows) {
    for (int row : rows) {
      if (!column.isNull(row)) {
        return false;
      }
    }
    return true;
  }

  /** Checks NOT NULL in the omitted columns of whole rows. */
  void requireOmitted(Batch whole, Locator locator) {
    LongVector ops = whole.longs(ColumnIds.OP);
    omitted.forEach(column -> requireValues(column, whole.column(column.id()), ops, locator));
  }

  @Override
  public Batch defaults() {
    return new Batch(
        1, omittedIds, IntStream.of(omittedIds).mapToObj(defaults::get).toArray(Vector[]::new));
  }

  @Override
  public Vector defaults(int column, int rows) {
    return session == null
        ? WholeRows.super.defaults(column, rows)
        : defaults(schema.column(column), rows);
  }

  @Override
  public NewerBy.Order newerByOrder() {
    return NewerByOption.order(schema);
  }

  @Override
  public Vector committedNewerBy(int shard, BytesVector keys) {
    return requireNonNull(committed).column(shard, keys, schema.newerBy());
  }

  @Override
  public void check(Batch changes) {
    Locator byKey =
        (error, row, _) ->
            error.with(
                IsochronException.Field.DETAIL,
                "Key " + describe(changes.keys().get(row), ZoneOffset.UTC) + ".");
    requireOmitted(withinLimits(changes, byKey), byKey);
  }

  /** Adds the omitted columns with their defaults, whatever rows there are. */
  Batch asNewRows(Batch changes) {
    return isPartial()
        ? complete(changes, Collections.nCopies(changes.rows(), StoredRow.ABSENT), Locator.NOWHERE)
        : changes;
  }

  /** Refuses old rows that lack a value which their column has since come to need. */
  Batch requireNotNull(Batch changes) {
    for (Column column : named) {
      if (column.notNull() && !keyColumns.contains(column)) {
        requireValues(
            column, changes.column(column.id()), changes.longs(ColumnIds.OP), Locator.NOWHERE);
      }
    }
    return changes;
  }

  /** A key as {@code (a, b)=(1, x)}. */
  String describe(byte[] key, ZoneId zone) {
    Vector[] parts = codec.decode(BytesVector.of(key));
    StringJoiner values = new StringJoiner(", ");
    for (int i = 0; i < parts.length; i++) {
      ByteSink text = new ByteSink();
      ValueFormats.text(keyColumns.get(i).type(), zone).write(parts[i], 0, text);
      values.add(new String(text.toArray(), UTF_8));
    }
    String names = keyColumns.stream().map(Column::name).collect(Collectors.joining(", "));
    return "(" + names + ")=(" + values + ")";
  }

  /** Refuses a key or a row that is too large, blaming a row on its largest value. */
  private Batch withinLimits(Batch changes, Locator locator) {
    BytesVector keys = changes.keys();
    boolean mayHaveLargeRows = changes.byteSize() > Schema.MAX_ROW_BYTES;
    for (int row = 0; row < changes.rows(); row++) {
      if (keys.length(row) > KeyCodec.MAX_KEY_BYTES) {
        throw locator.locate(
            tooLarge("a primary key", keys.length(row), KeyCodec.MAX_KEY_BYTES),
            row,
            keyColumns.getLast().name());
      }
      if (mayHaveLargeRows) {
        requireSmallRow(changes, row, locator);
      }
    }
    return changes;
  }

  private void requireSmallRow(Batch changes, int row, Locator locator) {
    long bytes = 0;
    int largest = 0;
    int largestId = 0;
    for (int i = 0; i < changes.ids().length; i++) {
      int length = changes.vectors()[i] instanceof BytesVector strings ? strings.length(row) : 0;
      bytes += length;
      largestId = length > largest ? changes.ids()[i] : largestId;
      largest = Math.max(largest, length);
    }
    if (bytes > Schema.MAX_ROW_BYTES) {
      throw locator.locate(
          tooLarge("a row", bytes, Schema.MAX_ROW_BYTES), row, schema.column(largestId).name());
    }
  }

  private static IsochronException tooLarge(String what, long bytes, int limit) {
    return SqlState.LIMIT_EXCEEDED.error(
        "%s takes %d bytes, and the limit is %d".formatted(what, bytes, limit));
  }

  private Vector defaultFor(Column column) {
    return requireNonNull(defaults.get(column.id()));
  }

  /** Checks NOT NULL: in the upserts, or in every row if there are no {@code ops}. */
  private void requireValues(
      Column column, Vector values, @Nullable LongVector ops, Locator locator) {
    if (!values.mayHaveNulls() || ops != null && !column.notNull()) {
      return;
    }
    for (int row = 0; row < values.size(); row++) {
      if (values.isNull(row) && (ops == null || ops.get(row) == ColumnIds.UPSERT)) {
        IsochronException error =
            SqlState.NOT_NULL_VIOLATION
                .error(
                    "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                        .formatted(column.name(), table))
                .with(IsochronException.Field.TABLE, table)
                .with(IsochronException.Field.COLUMN, column.name());
        throw locator.locate(error, row, column.name());
      }
    }
  }

  /** An op is 1 for a delete and else 0, so listing them takes no branch. */
  private static int[] deletes(LongVector ops) {
    long count = 0;
    for (int row = 0; row < ops.size(); row++) {
      count += ops.get(row);
    }
    int[] rows = new int[(int) count];
    for (int row = 0, next = 0; next < rows.length; row++) {
      rows[next] = row;
      next += (int) ops.get(row);
    }
    return rows;
  }

  /** The values with these rows NULL. Deletes mostly come that way, and then nothing is copied. */
  private static Vector nullAt(Vector values, int[] rows) {
    boolean allNull = true;
    for (int row : rows) {
      allNull &= values.isNull(row);
    }
    if (allNull) {
      return values;
    }
    Vector blanked = values.emptyLike(values.size());
    int from = 0;
    for (int row : rows) {
      blanked.appendRange(values, from, row);
      blanked.appendNull();
      from = row + 1;
    }
    blanked.appendRange(values, from, values.size());
    return blanked;
  }
}
