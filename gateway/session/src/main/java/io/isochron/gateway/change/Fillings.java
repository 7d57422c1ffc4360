package io.isochron.gateway.change;

import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Filling;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.read.OldValues;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes, converts and finds the {@link Filling} of a column. It blocks. */
final class Fillings {
  private Fillings() {}

  /**
   * The record for a new column, unless the cluster's version has none.
   *
   * @param ofOldRows as {@link ColumnDefaults#sharedValue} gives it
   */
  static @Nullable Filling toRecord(@Nullable Vector ofOldRows) {
    if (Format.written() < 5) {
      return null;
    }
    return ofOldRows == null ? Filling.DRAWN : Filling.same(ofOldRows);
  }

  /** A column's record once it has the values of an expression over a schema's columns. */
  static Filling converted(SessionState session, Schema schema, Column old, Filling was, Expr to) {
    if (was.kind() != Filling.Kind.SAME) {
      return was;
    }
    int place = schema.columns().indexOf(old);
    if (!ColumnDefaults.isConstant(to)
        || ExprTrees.inputs(to).stream().anyMatch(it -> it != place)) {
      return Filling.REPLACED;
    }
    return of(session, ExprTrees.mapInputs(to, _ -> value(was, old)));
  }

  /** The value of a filling in which all rows got the same. */
  static Expr value(Filling filling, Column column) {
    return Expr.Literal.of(column.type(), filling.vector(column), 0);
  }

  /** No row need still have the value, so one that a new type cannot hold is no error. */
  private static Filling of(SessionState session, Expr constant) {
    try {
      return Filling.same(Expressions.compute(session, constant, 1));
    } catch (IsochronException e) {
      if (e.state().code().startsWith("22")) {
        return Filling.REPLACED;
      }
      throw e;
    }
  }

  /**
   * How one of today's columns was filled, if that is certain. One from before format 5 has no
   * record, but a backfill shows its value, a serial was drawn, and a delta that wrote no row can
   * only have left NULL.
   */
  static Optional<Filling> find(SessionState session, LogicalTable whole, Column column) {
    Filling filling = whole.latest().schema().fillings().get(column.id());
    if (filling != null) {
      return Optional.of(filling);
    }
    Column before = null;
    for (Table generation : whole.generations()) {
      Column now = generation.schema().columnInPlace(ColumnIds.nth(column.id())).orElse(null);
      if (now != null && before == null) {
        filling = backfilled(generation, now);
      } else if (now != null && before != null && filling != null && filling.value() != null) {
        filling = of(session, OldValues.converted(value(filling, before), now.type()));
      }
      before = now;
    }
    if (filling == null && wasSerial(whole, column)) {
      return Optional.of(Filling.DRAWN);
    }
    return filling == null && wroteNoRow(session, addedAt(whole, column))
        ? Optional.of(new Filling(Filling.Kind.SAME, null))
        : Optional.ofNullable(filling);
  }

  /** Only a serial or an identity has such a default. A rebuild may have converted another. */
  private static boolean wasSerial(LogicalTable whole, Column column) {
    Table.Columns first = firstWith(whole, column);
    ComputedDefault computed =
        first
            .schema()
            .defaults()
            .get(OldValues.counterpart(column, first.schema()).orElseThrow().id());
    return computed != null
        && computed.expression().text().equals(SequenceDefinitions.DRAW)
        && !whole.wasRebuiltBy(first.since());
  }

  private static @Nullable Filling backfilled(Table generation, Column column) {
    List<Backfill> all = generation.schemas().getLast().backfills();
    return all.stream()
        .filter(it -> it.column() == column.id())
        .map(it -> Filling.same(it.vector()))
        .findAny()
        .orElse(null);
  }

  /** A write that undoes others has changed no row of the table yet. */
  private static boolean wroteNoRow(SessionState session, long delta) {
    Cluster cluster = session.cluster();
    return delta > session.definitions().known().committed().lastDelta()
        || cluster
                .catalog()
                .deltas(delta - 1, 1, cluster.deadline(session.settings()))
                .getFirst()
                .rowCount()
            == 0;
  }

  /** The delta that added one of today's columns. */
  static long addedAt(LogicalTable whole, Column column) {
    return firstWith(whole, column).since();
  }

  private static Table.Columns firstWith(LogicalTable whole, Column column) {
    return whole.generations().stream()
        .flatMap(it -> it.schemas().stream())
        .filter(it -> it.schema().columnInPlace(ColumnIds.nth(column.id())).isPresent())
        .findFirst()
        .orElseThrow();
  }
}
