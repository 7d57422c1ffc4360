package io.isochron.sql.bind;

import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.Types;
import io.isochron.sql.Planned;
import io.isochron.sql.PointRead;
import io.isochron.sql.SessionFunction;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.logical.Digits;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans a query, and sees whether it is a point read. */
public final class Selects {
  private Selects() {}

  public static Planned.Select plan(Tokens tokens, Binding binding) {
    Syntax syntax = binding.parse(tokens);
    Relation query =
        ObjectIds.shown(new QueryBinder(binding, syntax).bindTyped(syntax.root(), Scope.EMPTY));
    Plan plan = binding.plan(query);
    // A point read checks only its table, and so would miss a change to a view.
    boolean namesOthers =
        !binding.resolved().values().stream().allMatch(Tables.Stored.class::isInstance);
    return new Planned.Select(
        plan,
        query.names(),
        Digits.declaredTypes(binding.workspace(), query),
        namesOthers ? null : pointRead(plan),
        binding.uses().currentReads(),
        binding.parameterTypes(),
        binding.resolved());
  }

  private static @Nullable PointRead pointRead(Plan plan) {
    Plan source = plan instanceof Plan.Project project ? project.input() : plan;
    if (source instanceof Plan.Limit(Plan input, Expr offset, Expr.Literal count)
        && offset == null
        && ((LongVector) count.toVector()).get(0) > 0) {
      source = input;
    }
    List<List<Expr>> keys = KeyValues.of(source);
    if (keys == null
        || keys.size() != 1
        || !(source instanceof Plan.Filter(Plan.TableScan scan, _))) {
      return null;
    }
    TableRef table = scan.table();
    List<Expr> key = new ArrayList<>();
    for (Column column : table.schema().keyColumns()) {
      Expr part = plain(keys.getFirst().get(key.size()), column.type());
      if (part == null) {
        return null;
      }
      key.add(part);
    }
    List<PointRead.Output> outputs = new ArrayList<>();
    for (Expr column :
        plan instanceof Plan.Project project
            ? project.columns()
            : ExprTrees.columns(plan.types())) {
      PointRead.Output output = output(column, scan);
      if (output == null) {
        return null;
      }
      outputs.add(output);
    }
    if (table.period() == TableRef.Period.AS_OF_DELTA) {
      Expr delta = plain(table.arguments().getFirst(), DataType.BIGINT);
      return delta == null ? null : new PointRead(table, delta, key, outputs);
    }
    return table.period() == TableRef.Period.CURRENT
        ? new PointRead(table, null, key, outputs)
        : null;
  }

  /** The literal or parameter that a constant is, if its values lie as those of a type do. */
  private static @Nullable Expr plain(Expr constant, DataType type) {
    if (!sameForm(constant.type(), type)) {
      return null;
    }
    return switch (constant) {
      case Expr.Literal _, Expr.Parameter _ -> constant;
      case Expr.Cast(Expr.Cast(Expr.Parameter given, DataType padded, _), DataType result, _)
          when padded.equals(DataType.BPCHAR)
              && result.equals(DataType.TEXT)
              && Types.isText(given.type().kind()) ->
          new Expr.Parameter(given.index(), padded);
      case Expr.Cast cast
          when cast.type().precision() == 0
              // A lookup drops the padding itself, but only of a parameter that is called CHAR.
              && (!cast.operand().type().equals(DataType.BPCHAR)
                  || cast.operand() instanceof Expr.Parameter)
              && Types.convertsImplicitly(cast.operand().type().kind(), cast.type().kind()) ->
          plain(cast.operand(), type);
      default -> null;
    };
  }

  private static boolean sameForm(DataType one, DataType other) {
    return one.equals(other)
        || (Types.isInteger(one.kind()) && Types.isInteger(other.kind()))
        || (one.hasSeconds() && one.kind() == other.kind())
        || (Types.isText(one.kind()) && Types.isText(other.kind()));
  }

  private static PointRead.@Nullable Output output(Expr column, Plan.TableScan scan) {
    if (column instanceof Expr.SessionCall call) {
      return call.name().equals(SessionFunction.READ_DELTA.sqlName())
          ? PointRead.Delta.READ_DELTA
          : null;
    }
    if (!(column instanceof Expr.Input input)) {
      return null;
    }
    ScanColumn scanned = scan.columns().get(input.index());
    if (scanned instanceof ScanColumn.Stored(int id, DataType type)) {
      int position = scan.table().schema().keyIds().indexOf(id);
      return position < 0 ? new PointRead.Value(id, type) : new PointRead.KeyPart(position, type);
    }
    return scanned == ScanColumn.Hidden.SYS_FROM ? PointRead.Delta.SYS_FROM : null;
  }
}
