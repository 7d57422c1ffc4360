package io.isochron.executor.eval;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Subscripts and ANY. They take a constant array apart once, however many rows they see. */
final class ArrayReads implements Evaluator {
  /** Null for a subscript. */
  private final @Nullable Comparison comparison;

  private final DataType arrayType;
  private final DataType result;
  private final Evaluator array;
  private final Evaluator other;
  private final Evaluators evaluators;

  /** Computes the result from the other argument alone. */
  private @Nullable Evaluator ofConstant;

  ArrayReads(Expr.Call call, Evaluators evaluators) {
    this.evaluators = evaluators;
    comparison = ArrayFunctions.comparisonOf(call);
    List<Expr> arguments = comparison == null ? call.arguments() : call.arguments().reversed();
    arrayType = arguments.getFirst().type();
    result = call.type();
    array = evaluators.of(arguments.getFirst());
    other = evaluators.of(arguments.getLast());
  }

  static boolean handles(Expr.Call call) {
    return call.name().equals(ArrayFunctions.SUBSCRIPT)
        || ArrayFunctions.comparisonOf(call) != null;
  }

  @Override
  public Vector evaluate(Rows rows) {
    Rows others = new Rows(rows.count(), other.evaluate(rows));
    if (array instanceof Constant && rows.count() > 0) {
      if (ofConstant == null) {
        ofConstant = readingOften(elements(array.evaluate(Rows.ONE), 0));
      }
      return ofConstant.evaluate(others);
    }
    Vector arrays = array.evaluate(rows);
    Vector out = result.newVector(rows.count());
    for (int row = 0; row < rows.count(); row++) {
      out.append(reading(elements(arrays, row)).evaluate(others.slice(row, row + 1)), 0);
      evaluators.allowance().grow(out.byteSize());
    }
    return out;
  }

  private @Nullable Vector elements(Vector arrays, int row) {
    if (arrays.isNull(row)) {
      return null;
    }
    long bytes = ((BytesVector) arrays).length(row);
    evaluators.allowance().use(ArrayFunctions.UNPACKED_COPIES * bytes);
    evaluators.allowance().spend(bytes);
    return Elements.unpack(arrayType, arrays, row);
  }

  private Evaluator readingOften(@Nullable Vector elements) {
    if (elements == null || elements.size() == 0) {
      return reading(elements);
    }
    evaluators.keep(elements.byteSize());
    if (comparison == Comparison.EQUAL) {
      return new InConstants(
          rows -> rows.column(0), arrayType.element(), () -> elements, evaluators);
    }
    return reading(comparison == null ? elements : extremes(elements));
  }

  /** The least, the greatest, and a NULL if there is one. They decide all comparisons but =. */
  private Vector extremes(Vector elements) {
    ValueOrder order = ValueOrder.of(arrayType.element());
    int least = 0;
    int most = 0;
    int unknown = 0;
    for (int i = 0; i < elements.size(); i++) {
      if (elements.isNull(i)) {
        unknown = i;
      } else {
        least =
            elements.isNull(least) || order.compare(elements, i, elements, least) < 0 ? i : least;
        most = elements.isNull(most) || order.compare(elements, i, elements, most) > 0 ? i : most;
      }
    }
    return elements.select(new int[] {least, most, unknown}, 3);
  }

  private Evaluator reading(@Nullable Vector elements) {
    if (elements == null) {
      return evaluators.constant(result, new Expr.Literal(result, null)::toVector);
    }
    return comparison == null ? subscript(elements) : any(comparison, elements);
  }

  private Evaluator subscript(Vector elements) {
    return rows -> {
      LongVector indexes = (LongVector) rows.column(0);
      Vector out = elements.emptyLike(rows.count());
      for (int row = 0; row < rows.count(); row++) {
        if (indexes.isNull(row) || indexes.get(row) < 1 || indexes.get(row) > elements.size()) {
          out.appendNull();
        } else {
          out.append(elements, (int) indexes.get(row) - 1);
          evaluators.allowance().grow(out.byteSize());
        }
      }
      return out;
    };
  }

  private Evaluator any(Comparison how, Vector elements) {
    ValueOrder order = ValueOrder.of(arrayType.element());
    return rows -> {
      Vector values = rows.column(0);
      LongVector answers = new LongVector(rows.count());
      for (int row = 0; row < rows.count(); row++) {
        boolean found = false;
        boolean unknown = false;
        for (int i = 0; i < elements.size() && !found; i++) {
          boolean hasNull = values.isNull(row) || elements.isNull(i);
          unknown |= hasNull;
          found = !hasNull && how.holds(order.compare(values, row, elements, i));
        }
        if (unknown && !found) {
          answers.appendNull();
        } else {
          answers.append(found ? 1 : 0);
        }
      }
      return answers;
    };
  }
}
