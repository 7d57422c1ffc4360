package io.isochron.sql.bind;

import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import io.isochron.executor.SequenceCalls;
import io.isochron.executor.plan.Expr;
import io.isochron.sql.VolatileFunction;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Puts an INSERT's defaults among its VALUES, where their order decides which numbers a row draws
 * or reads. The writer would else compute them after all of that row's values.
 */
final class SharedNumbers {
  private final Schema schema;
  private final Assignments assignments;

  private final boolean draws;
  private final boolean reads;

  /** Make it once the statement's own values are bound. */
  SharedNumbers(Schema schema, Assignments assignments, Binding binding) {
    this.schema = schema;
    this.assignments = assignments;

    draws = binding.callsAny(VolatileFunction.DRAWING);
    reads = binding.callsAny(VolatileFunction.READING);
  }

  /**
   * The columns to compute for each row of VALUES, in PostgreSQL's order: the table's for one row,
   * and for several that of the list, with the other defaults last.
   *
   * @param counted those of the targets whose given values count
   * @param given their values
   */
  List<Column> columnsOfValues(List<Column> targets, List<Column> counted, List<List<Expr>> given) {
    int rows = given.size();
    boolean isShared =
        draws && (reads || defaultsCall(VolatileFunction.READING))
            || draws
                && (rows == 1 || counted.size() < targets.size())
                && given.stream().anyMatch(SharedNumbers::mayUseSequence)
            || reads && rows == 1 && defaultsCall(VolatileFunction.DRAWING);
    return isShared
        ? Stream.concat(rows == 1 ? Stream.empty() : targets.stream(), schema.columns().stream())
            .distinct()
            .filter(it -> counted.contains(it) || usesNumbers(it))
            .toList()
        : counted;
  }

  /** A row of the counted columns, as one of those that are to be computed. */
  List<Expr> row(List<Column> columns, List<Column> counted, List<Expr> given) {
    return columns.equals(counted)
        ? given
        : columns.stream()
            .map(
                it ->
                    counted.contains(it)
                        ? given.get(counted.indexOf(it))
                        : assignments.defaultOf(it))
            .toList();
  }

  private static boolean mayUseSequence(List<Expr> row) {
    return !SequenceCalls.in(row).isEmpty();
  }

  private boolean defaultsCall(Set<VolatileFunction> functions) {
    return schema.defaults().values().stream()
        .anyMatch(it -> VolatileFunction.mayBeCalledBy(functions, it));
  }

  private boolean usesNumbers(Column column) {
    return Stream.ofNullable(schema.defaults().get(column.id()))
        .anyMatch(it -> VolatileFunction.mayUseSequence(it.expression()));
  }
}
