package io.isochron.executor.eval;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.function.Arguments;
import io.isochron.executor.function.Casts;
import io.isochron.executor.function.Functions;
import io.isochron.executor.function.Kernel;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.KeyBits;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns expressions into evaluators for one run of a query. */
public final class Evaluators {
  private final Scope scope;
  private final Allowance allowance;
  private final Map<List<DataType>, KeyTable> numberings = new HashMap<>(0);

  public Evaluators(Scope scope) {
    this.scope = scope;
    allowance = new Allowance(scope);
  }

  public Allowance allowance() {
    return allowance;
  }

  /** Whether an expression has one value for the whole run of a plan. */
  public static boolean isConstant(Expr expr) {
    return switch (expr) {
      case Expr.Input _ -> false;
      case Expr.Literal _, Expr.Parameter _, Expr.Outer _ -> true;
      case Expr.SessionCall call -> call.arguments().isEmpty();
      default -> {
        for (Expr operand : ExprTrees.operands(expr)) {
          if (!isConstant(operand)) {
            yield false;
          }
        }
        yield true;
      }
    };
  }

  /** The value of an expression that reads no column, as a vector of one row. */
  public Vector value(Expr expr) {
    long before = allowance.alive();
    try {
      return compile(expr).evaluate(Rows.ONE);
    } finally {
      allowance.settle(before);
    }
  }

  /** Whether conditions that read no column all hold. None is tested after one that does not. */
  public boolean allHold(List<Expr> constants) {
    return constants.isEmpty() || matcher(constants).apply(Rows.ONE).size() > 0;
  }

  /** Computes a column for each expression. */
  public UnaryOperator<Rows> projection(List<Expr> exprs) {
    return batchwise(operands(exprs))::apply;
  }

  /** Counts what an operator has made of one batch until it is given the next. */
  private <T> Function<Rows, T> batchwise(Function<Rows, T> operator) {
    return new Function<>() {
      private long made;

      @Override
      public T apply(Rows rows) {
        long others = allowance.alive() - made;
        made = 0;
        allowance.settle(others);
        allowance.beginBatch(rows.count());
        try {
          T result = operator.apply(rows);
          made = result instanceof Rows ? allowance.alive() - others : 0;
          return result;
        } finally {
          allowance.settle(others + made);
        }
      }
    };
  }

  /** As {@link #projection}, for use inside another expression. */
  UnaryOperator<Rows> operands(List<Expr> exprs) {
    List<Branch> branches = branches(exprs);
    return rows -> Branch.evaluate(branches, rows);
  }

  /** Finds the rows that meet every condition. Each sees only the rows that met those before it. */
  public Function<Rows, Selection> matcher(List<Expr> conditions) {
    return batchwise(matching(conditions));
  }

  private Function<Rows, Selection> matching(List<Expr> conditions) {
    List<Branch> branches = branches(conditions);
    return rows -> {
      Selection selection = new Selection(rows.count());
      for (int i = 0; i < branches.size() && selection.size() > 0; i++) {
        selection.keepTrue((LongVector) branches.get(i).evaluate(rows, selection));
      }
      return selection;
    };
  }

  /** Computes the columns for the rows that meet every condition, and for no others. */
  public UnaryOperator<Rows> sieve(List<Expr> conditions, List<Expr> columns) {
    if (conditions.isEmpty()) {
      return projection(columns);
    }
    Function<Rows, Selection> matcher = matching(conditions);
    List<Branch> outputs = branches(columns);
    return batchwise(rows -> Branch.evaluate(outputs, rows, matcher.apply(rows)))::apply;
  }

  /** See {@link Scope#keep}. */
  void keep(long bytes) {
    scope.keep(bytes);
  }

  /** A table that numbers distinct keys by position. The columns of one small table share it. */
  KeyTable numbering(List<DataType> types, Rows keys) {
    KeyTable table = numberings.get(types);
    if (table == null
        || table.size() != keys.count()
        || !Arrays.equals(table.find(keys), IntStream.range(0, keys.count()).toArray())) {
      table = KeyTable.of(types, keys);
      keep(table.byteSize());
      numberings.put(types, table);
    }
    return table;
  }

  Evaluator of(Expr expr) {
    if (isConstant(expr)) {
      return constant(expr.type(), () -> value(expr));
    }
    Expr.Input time = ByDistinctTime.onlyInput(expr);
    if (time == null) {
      return compile(expr);
    }
    Expr alone = ExprTrees.mapInputs(expr, _ -> new Expr.Input(0, time.type()));
    return counted(new ByDistinctTime(time.index(), bare(alone), allowance));
  }

  Evaluator constant(DataType type, Supplier<Vector> value) {
    return new Constant(type, value, this);
  }

  List<Branch> branches(List<Expr> exprs) {
    List<Branch> branches = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      branches.add(new Branch(expr, of(expr)));
    }
    return branches;
  }

  private Evaluator compile(Expr expr) {
    Evaluator bare = bare(expr);
    if (expr instanceof Expr.Input || expr instanceof Expr.Literal || bare instanceof Constant) {
      return bare;
    }
    return counted(bare);
  }

  /** Once an expression is computed, its own values are alive and those of its operands are not. */
  private Evaluator counted(Evaluator bare) {
    return rows -> {
      long before = allowance.alive();
      Vector values = bare.evaluate(rows);
      allowance.settle(before + (values instanceof BytesVector ? values.byteSize() : 0));
      allowance.spend(values.byteSize());
      return values;
    };
  }

  private Evaluator bare(Expr expr) {
    return switch (expr) {
      case Expr.Input input -> rows -> rows.column(input.index());
      case Expr.Literal literal -> _ -> literal.toVector();
      case Expr.Untyped untyped -> of(untyped.text());
      case Expr.Cast cast when Casts.changesNothing(cast.operand().type(), cast.type()) ->
          of(cast.operand());
      case Expr.Cast cast -> call(Casts.kernel(cast), List.of(cast.operand()), cast.type(), true);
      case Expr.Call call when ArrayReads.handles(call) -> new ArrayReads(call, this);
      case Expr.Call call ->
          call(Functions.kernel(call), call.arguments(), call.type(), Functions.isStrict(call));
      case Expr.Compare compare -> Comparisons.compare(compare, this);
      case Expr.In in -> Comparisons.in(in, this);
      case Expr.MayBeIn in -> {
        Evaluator operand = of(in.operand());
        yield rows -> {
          Vector values = operand.evaluate(rows);
          return Logic.unknownWhereNull(KeyBits.test(in.filter(), values), values);
        };
      }
      case Expr.InBuckets in -> HashBuckets.test(in, of(in.operand()));
      case Expr.Mapped mapped -> new Mapping(mapped, this);
      case Expr.IsNull isNull -> Logic.isNull(of(isNull.operand()));
      case Expr.Fails fails -> Logic.fails(branches(List.of(fails.operand())).getFirst());
      case Expr.Raise raise ->
          _ -> {
            throw raise.state().error(raise.message());
          };
      case Expr.Not not -> Logic.not(of(not.operand()));
      case Expr.And and -> Logic.connective(branches(and.operands()), 0);
      case Expr.Or or -> Logic.connective(branches(or.operands()), 1);
      case Expr.Case when -> Logic.choice(when, this);
      case Expr.Coalesce coalesce -> Logic.coalesce(coalesce, this);
      case Expr.Parameter _, Expr.Outer _ -> rows -> scope.resolve(expr, rows);
      case Expr.SessionCall _, Expr.Subquery _ -> {
        UnaryOperator<Rows> arguments = operands(ExprTrees.operands(expr));
        yield rows ->
            rows.count() == 0
                ? expr.type().newVector(0)
                : scope.resolve(expr, arguments.apply(rows));
      }
    };
  }

  private Evaluator call(Kernel kernel, List<Expr> operands, DataType type, boolean strict) {
    UnaryOperator<Rows> projection = operands(operands);
    List<DataType> types = ExprTrees.types(operands);
    return rows -> {
      Rows arguments = projection.apply(rows);
      Selection present = strict ? withoutNulls(arguments) : null;
      Rows given = present == null ? arguments : present.of(arguments);
      Vector values = kernel.apply(new Arguments(given, types, type, scope.zone(), allowance));
      return given.count() == rows.count() ? values : requireNonNull(present).spread(values);
    };
  }

  /** The rows in which no column is NULL, or null if it is plain that they all are such. */
  private static @Nullable Selection withoutNulls(Rows rows) {
    Selection present = null;
    for (Vector column : rows.columns()) {
      if (column.mayHaveNulls()) {
        Selection some = present == null ? new Selection(rows.count()) : present;
        present = some.keep(i -> !column.isNull(some.get(i)));
      }
    }
    return present;
  }
}
