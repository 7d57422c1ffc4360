package io.isochron.executor.eval;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import io.isochron.executor.function.Arguments;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Subscripts and ANY. They take a constant array apart once, however many rows they see. */
final class ArrayReads {
  /** Given an array's elements, computes the result from the other argument alone. */
  private final Function<Vector, Evaluator> reader;

  private final DataType arrayType;
  private final DataType result;
  private @Nullable Evaluator ofConstant;

  private ArrayReads(DataType arrayType, DataType result, Function<Vector, Evaluator> reader) {
    this.arrayType = arrayType;
    this.result = result;
    this.reader = reader;
  }

  static boolean handles(Expr.Call call) {
    return call.name().equals(ArrayFunctions.SUBSCRIPT)
        || ArrayFunctions.comparisonOf(call) != null;
  }

  static Evaluator of(Expr.Call call, Evaluators evaluators) {
    Comparison comparison = ArrayFunctions.comparisonOf(call);
    List<Expr> arguments = comparison == null ? call.arguments() : call.arguments().reversed();
    DataType type = arguments.getFirst().type();
    Evaluator array = evaluators.of(arguments.getFirst());
    Evaluator other = evaluators.of(arguments.getLast());
    ArrayReads reads =
        new ArrayReads(
            type,
            call.type(),
            comparison == null
                ? ArrayReads::subscript
                : elements -> evaluators.of(any(comparison, type.element(), elements)));
    return rows -> reads.evaluate(array, rows, new Rows(rows.count(), other.evaluate(rows)));
  }

  private Vector evaluate(Evaluator array, Rows rows, Rows others) {
    if (array instanceof Constant && rows.count() > 0) {
      if (ofConstant == null) {
        ofConstant = reading(array.evaluate(Rows.ONE), 0);
      }
      return ofConstant.evaluate(others);
    }
    Vector arrays = array.evaluate(rows);
    Vector out = result.newVector(rows.count());
    for (int row = 0; row < rows.count(); row++) {
      out.append(reading(arrays, row).evaluate(others.slice(row, row + 1)), 0);
    }
    return out;
  }

  private Evaluator reading(Vector arrays, int row) {
    return arrays.isNull(row)
        ? new Constant(result, new Expr.Literal(result, null)::toVector)
        : reader.apply(Elements.unpack(arrayType, arrays, row));
  }

  private static Evaluator subscript(Vector elements) {
    return rows -> {
      LongVector indexes = (LongVector) rows.column(0);
      Vector out = elements.emptyLike(rows.count());
      for (int row = 0; row < rows.count(); row++) {
        if (indexes.isNull(row) || indexes.get(row) < 1 || indexes.get(row) > elements.size()) {
          out.appendNull();
        } else {
          out.append(elements, (int) indexes.get(row) - 1);
          Arguments.checkSize(out.byteSize());
        }
      }
      return out;
    };
  }

  private static Expr any(Comparison comparison, DataType type, Vector elements) {
    Expr value = new Expr.Input(0, type);
    List<Expr> literals =
        IntStream.range(0, elements.size())
            .<Expr>mapToObj(i -> Expr.Literal.of(type, elements, i))
            .toList();
    if (literals.isEmpty()) {
      return Expr.Literal.FALSE;
    }
    return comparison == Comparison.EQUAL
        ? new Expr.In(value, literals)
        : new Expr.Or(ExprTrees.map(literals, it -> new Expr.Compare(comparison, value, it)));
  }
}
