package io.isochron.gateway.read;

import io.isochron.core.schema.DataType;
import io.isochron.executor.LightQuery;
import io.isochron.executor.Query;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.Planned;
import io.isochron.sql.PointRead;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.TableName;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned statement, ready to run. Thread-safe.
 *
 * @param namedKeys see {@link Planned.Change#namedKeys}
 * @param returned see {@link Planned.Change#returned}
 * @param light the same query, if it may be run on the event loop
 * @param columns of a query's result; for a change, those of its RETURNING
 * @param viewBytes what the views in it count for, beside its statement's own text
 */
public record CompiledPlan(
    Planned planned,
    Query query,
    @Nullable Query namedKeys,
    @Nullable Query returned,
    @Nullable LightQuery light,
    List<ResultColumn> columns,
    long viewBytes) {
  public static CompiledPlan of(Planned planned) {
    return of(planned, 0);
  }

  static CompiledPlan of(Planned planned, long viewBytes) {
    Query query = Query.prepare(planned.plan());
    return switch (planned) {
      case Planned.Select select ->
          new CompiledPlan(
              planned,
              query,
              null,
              null,
              light(select),
              columns(select.names(), query.types()),
              viewBytes);
      case Planned.Change change -> {
        Query returned = change.returned() == null ? null : Query.prepare(change.returned());
        yield new CompiledPlan(
            planned,
            query,
            change.namedKeys() == null ? null : Query.prepare(change.namedKeys()),
            returned,
            null,
            columns(change.returning(), (returned == null ? query : returned).types()),
            viewBytes);
      }
    };
  }

  /** A read on the event loop checks only its table, and so would miss a change to a view. */
  private static @Nullable LightQuery light(Planned.Select select) {
    return select.resolved().size() == 1
            && select.resolved().values().stream().allMatch(Tables.Stored.class::isInstance)
        ? LightQuery.of(select.plan(), SessionFunction.READ_DELTA.sqlName()::equals)
        : null;
  }

  /** The last few of a plan's columns, with their names. */
  private static List<ResultColumn> columns(List<String> names, List<DataType> types) {
    int first = types.size() - names.size();
    return IntStream.range(0, names.size())
        .mapToObj(i -> new ResultColumn(names.get(i), types.get(first + i)))
        .toList();
  }

  public @Nullable PointRead pointRead() {
    return planned instanceof Planned.Select select ? select.pointRead() : null;
  }

  public boolean mayRunOnLoop() {
    return pointRead() != null || light != null;
  }

  /**
   * The function of each column, if it selects only the session's deltas, as they are or cast to an
   * integer or text; otherwise none.
   */
  List<SessionFunction> askedDeltas() {
    if (!(planned.plan() instanceof Plan.Project(Plan input, List<Expr> selected))
        || !input.equals(Plan.Values.ONE_ROW)) {
      return List.of();
    }
    List<SessionFunction> asked =
        selected.stream()
            .map(CompiledPlan::uncast)
            .flatMap(
                it ->
                    Stream.of(SessionFunction.LAST_COMMIT_DELTA, SessionFunction.READ_DELTA)
                        .filter(
                            function ->
                                it instanceof Expr.SessionCall call
                                    && call.name().equals(function.sqlName())))
            .toList();
    return asked.size() == selected.size() ? asked : List.of();
  }

  private static Expr uncast(Expr selected) {
    return selected instanceof Expr.Cast cast
            && List.of(DataType.INTEGER, DataType.BIGINT, DataType.TEXT).contains(cast.type())
        ? cast.operand()
        : selected;
  }

  /** The name as it was written, in a plan that names one table. */
  TableName soleName() {
    return planned.resolved().keySet().iterator().next().name();
  }

  public boolean readsTables() {
    return planned.resolved().values().stream().anyMatch(Tables.Stored.class::isInstance);
  }

  /** Whether each of its names still means what it meant. */
  public boolean holdsFor(Tables tables) {
    return planned.resolved().entrySet().stream()
        .allMatch(name -> tables.resolve(name.getKey()).equals(name.getValue()));
  }
}
