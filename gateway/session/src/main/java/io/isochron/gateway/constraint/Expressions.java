package io.isochron.gateway.constraint;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.Query;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.StoredExpressions;
import java.time.ZoneId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Computes the expressions of a table's definition for rows at hand. Thread-safe. */
public final class Expressions {
  private static final int MOST_BOUND = 2000;

  /** Parsing an expression takes longer than a small write, so each is bound once. */
  private static final Map<List<Object>, Expr> BOUND = new ConcurrentHashMap<>();

  private Expressions() {}

  private static Expr bound(StoredExpression stored, Object types, Supplier<Expr> binder) {
    if (BOUND.size() > MOST_BOUND) {
      BOUND.clear();
    }
    return BOUND.computeIfAbsent(List.of(stored, types), _ -> binder.get());
  }

  public static Expr ofDefault(StoredExpression stored, Column column) {
    return bound(stored, column.type(), () -> StoredExpressions.value(stored, column));
  }

  /** A condition, over rows of some columns that include those which it reads. */
  public static Expr condition(StoredExpression stored, List<Column> columns) {
    List<Expr> read = inputs(stored.columns().values(), columns);
    List<DataType> types = ExprTrees.types(read);
    Expr bound = bound(stored, types, () -> StoredExpressions.condition(stored, types));
    return ExprTrees.mapInputs(bound, input -> read.get(input.index()));
  }

  /** The columns of some ids, in rows of some columns. */
  public static List<Expr> inputs(Collection<Integer> ids, List<Column> columns) {
    List<Integer> all = columns.stream().map(Column::id).toList();
    return ids.stream()
        .map(all::indexOf)
        .<Expr>map(at -> new Expr.Input(at, columns.get(at).type()))
        .toList();
  }

  public static List<Column> columns(Schema schema, Collection<Integer> ids) {
    return ids.stream().map(schema::column).toList();
  }

  public static List<DataType> types(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }

  /** Some columns of a batch of changes, in or outside the key. */
  public static Rows rowsOf(Batch changes, Schema schema, List<Column> columns) {
    Vector[] key =
        columns.stream().anyMatch(schema::isKey)
            ? schema.keyCodec().decode(changes.keys())
            : new Vector[0];
    return new Rows(
        changes.rows(),
        columns.stream()
            .map(
                it ->
                    schema.isKey(it)
                        ? key[schema.keyIds().indexOf(it.id())]
                        : changes.column(it.id()))
            .toArray(Vector[]::new));
  }

  /** The values of some expressions for each of some rows, which have these types. */
  public static Rows compute(
      SessionState session, List<Expr> values, List<DataType> types, Rows rows) {
    // A default takes all its numbers at once, since each request to a sequence is a log entry.
    int step = rows.width() == 0 ? Math.max(1, rows.count()) : Rows.perBatch(rows.widestRow());
    Query query = Query.prepare(new Plan.Project(new Plan.SystemView("rows", types), values));
    QueryContext context =
        new GivenRows(session, Parameters.NONE, Map.of("rows", () -> RowCursor.of(rows, step))) {
          @Override
          public Resources newResources() {
            return Resources.NONE;
          }

          @Override
          public ZoneId timeZone() {
            return session.transaction().zoneOfRows();
          }
        };
    return gather(query.types(), query.run(context)::drain);
  }

  /** Whether one of some calls may read or set the number that another draws. It blocks. */
  public static boolean shareNumbers(SessionState session, List<SequenceCall> calls) {
    return new GivenRows(session, Parameters.NONE, Map.of()).expect(calls);
  }

  /** So many values of an expression that reads no column. */
  public static Vector compute(SessionState session, Expr value, int count) {
    return compute(session, List.of(value), List.of(), new Rows(count)).column(0);
  }

  /** Selects the rows in which no value is NULL. */
  public static Selection withoutNulls(Rows rows) {
    Selection kept = new Selection(rows.count());
    for (Vector column : rows.columns()) {
      if (column.mayHaveNulls()) {
        var _ = kept.keep(position -> !column.isNull(kept.get(position)));
      }
    }
    return kept;
  }

  /** All the rows that a source gives, as one batch. */
  public static Rows gather(List<DataType> types, Consumer<Consumer<Rows>> source) {
    Vector[] columns = Rows.empty(types).columns();
    source.accept(
        rows -> {
          for (int i = 0; i < columns.length; i++) {
            columns[i].appendRange(rows.column(i), 0, rows.count());
          }
        });
    return new Rows(columns[0].size(), columns);
  }
}
