package io.isochron.executor.aggregate;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.executor.value.Doubles;
import io.isochron.executor.value.SmallDecimals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Partial groups to which rows are added, and from which they are subtracted.
 *
 * <p>A result can depend on more than a sum: on how a key is spelt, on the greatest scale among
 * some decimals, or on whether a double is NaN. So a group is kept in parts, within which all rows
 * agree on those, and a part goes with its last row. Whoever merges partial groups joins the parts.
 *
 * <p>Its rows are the keys, each call's state, the count of rows as a state, and then what tells
 * the parts apart.
 */
public final class GroupSummary {
  /** Follows the given calls. */
  public static final AggregateCall ROW_COUNT =
      new AggregateCall("count", List.of(), false, Expr.Literal.TRUE, List.of(), DataType.BIGINT);

  private final List<Expr> inputs;

  /** The inputs whose values part a group. */
  private final int[] parting;

  private final List<AggregateCall> calls;
  private final List<DataType> partTypes = new ArrayList<>();
  private final List<Accumulator.Invertible> accumulators;
  private final Groups added;
  private @Nullable Groups subtracted;

  /** Every call must be one that it {@link #supports}. */
  public GroupSummary(List<Expr> keyValues, List<AggregateCall> given) {
    inputs = Groups.inputs(keyValues, given);
    parting =
        IntStream.range(0, given.size())
            .filter(i -> isParting(given.get(i)))
            .map(i -> Groups.inputs(keyValues, given.subList(0, i)).size())
            .toArray();
    calls = Stream.concat(given.stream(), Stream.of(ROW_COUNT)).toList();
    partTypes.addAll(Collections.nCopies(parting.length, DataType.BIGINT));
    for (DataType type : ExprTrees.types(keyValues)) {
      partTypes.add(type.holdsBytes() ? DataType.BYTEA : DataType.BIGINT);
    }
    accumulators = newAccumulators();
    added = new Groups(partTypes, calls, List.copyOf(accumulators));
  }

  public static boolean supports(AggregateCall call) {
    return invertible(call) != null;
  }

  private static Accumulator.@Nullable Invertible invertible(AggregateCall call) {
    return switch (Accumulators.create(call)) {
      case Extreme extreme -> extreme.invertible();
      case Accumulator.Invertible invertible -> invertible;
      default -> null;
    };
  }

  private static boolean isParting(AggregateCall call) {
    Accumulator accumulator = Accumulators.create(call);
    return accumulator instanceof DoubleSum
        || accumulator instanceof ExactSum
            && call.arguments().getFirst().type().equals(DataType.NUMERIC);
  }

  private List<Accumulator.Invertible> newAccumulators() {
    return calls.stream().map(call -> requireNonNull(invertible(call))).toList();
  }

  private Groups subtracted() {
    if (subtracted == null) {
      subtracted = new Groups(partTypes, calls, List.copyOf(newAccumulators()));
    }
    return subtracted;
  }

  /** Takes the columns of {@link Groups#inputs}. */
  public void addRows(Rows rows) {
    added.add(withParts(rows));
  }

  public void subtractRows(Rows rows) {
    subtracted().add(withParts(rows));
  }

  /** Takes what {@link #finish} gives. */
  public void addSummary(Rows summary) {
    added.merge(rotated(summary, summary.width() - parting.length));
  }

  public void subtractSummary(Rows summary) {
    subtracted().merge(rotated(summary, summary.width() - parting.length));
  }

  /** The columns from one on, and then those before it. */
  private static Rows rotated(Rows rows, int first) {
    return rows.columnRange(first, rows.width()).beside(rows.columnRange(0, first));
  }

  private Rows withParts(Rows rows) {
    Vector[] parts = new Vector[parting.length];
    for (int i = 0; i < parts.length; i++) {
      DataType type = inputs.get(parting[i]).type();
      Vector values = rows.column(parting[i]);
      long[] kinds = new long[rows.count()];
      for (int row = 0; row < kinds.length; row++) {
        if (values.isNull(row)) {
          kinds[row] = -1;
        } else if (type.kind() == DataType.Kind.DOUBLE) {
          kinds[row] = DoubleTotal.kindOf(Doubles.get(values, row));
        } else {
          kinds[row] = SmallDecimals.scale(type, values, row);
        }
      }
      parts[i] = new LongVector(kinds, kinds.length);
    }
    return new Rows(rows.count(), parts).beside(rows);
  }

  public long byteSize() {
    return Math.max(added.byteSize(), subtracted == null ? 0 : subtracted.byteSize());
  }

  /** The parts that have rows, or null if a least or greatest value is no longer known. */
  public @Nullable Rows finish() {
    if (subtracted != null) {
      added.subtract(subtracted.partial());
      subtracted = null;
    }
    if (accumulators.stream().anyMatch(Accumulator.Invertible::isExhausted)) {
      return null;
    }
    Count rows = (Count) accumulators.getLast();
    Selection living = new Selection(added.size()).keep(part -> rows.get(part) != 0);
    return rotated(living.of(added.partial()), parting.length);
  }
}
