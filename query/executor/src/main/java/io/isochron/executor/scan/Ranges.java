package io.isochron.executor.scan;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.Scan;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.fragment.Layout;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For each restricted column, the least and greatest value that a row may have, in one run. */
final class Ranges {
  /** Each end is a vector of one row, or null if that side is open. */
  private record Range(@Nullable Vector least, @Nullable Vector most) {
    static final Range ALL = new Range(null, null);

    boolean isPoint() {
      return least != null && most != null && ValueOrder.STORED.compare(least, 0, most, 0) == 0;
    }

    boolean isEmpty() {
      return least != null && most != null && ValueOrder.STORED.compare(least, 0, most, 0) > 0;
    }
  }

  private final Layout layout;
  private final Map<ScanColumn.Stored, Range> ranges = new LinkedHashMap<>();
  private boolean empty;

  Ranges(List<Restriction> restrictions, Layout layout, Evaluators evaluators) {
    this.layout = layout;
    for (Restriction restriction : restrictions) {
      Vector values = restriction.nearestValues(evaluators);
      if (values.size() == 0) {
        empty = true;
        continue;
      }
      Comparison comparison = restriction.comparison();
      Range old = ranges.getOrDefault(restriction.column(), Range.ALL);
      Range range =
          new Range(
              comparison.holds(-1) ? old.least : tighter(old.least, extremeValue(values, -1), 1),
              comparison.holds(1) ? old.most : tighter(old.most, extremeValue(values, 1), -1));
      empty |= range.isEmpty();
      ranges.put(restriction.column(), range);
    }
  }

  private static Vector extremeValue(Vector values, int sign) {
    return values.select(new int[] {extreme(values, sign)}, 1);
  }

  /** The row of the least value for a sign of -1, and of the greatest for 1. */
  static int extreme(Vector values, int sign) {
    int best = 0;
    for (int row = 1; row < values.size(); row++) {
      best = sign * ValueOrder.STORED.compare(values, row, values, best) > 0 ? row : best;
    }
    return best;
  }

  private static Vector tighter(@Nullable Vector old, Vector offered, int sign) {
    return old == null || sign * ValueOrder.STORED.compare(offered, 0, old, 0) > 0 ? offered : old;
  }

  /** Whether no row can meet the restrictions. */
  boolean isEmpty() {
    return empty;
  }

  /** How many leading columns of the key they fix. {@link #keys} begins with those. */
  int fixedColumns() {
    int fixed = 0;
    while (fixed < layout.keyColumns().size()
        && ranges.getOrDefault(layout.keyColumns().get(fixed), Range.ALL).isPoint()) {
      fixed++;
    }
    return fixed;
  }

  /** The value of each column that they fix, by its id. */
  Map<Integer, Vector> points() {
    Map<Integer, Vector> points = new LinkedHashMap<>();
    ranges.forEach(
        (column, range) -> {
          if (range.isPoint()) {
            points.put(column.id(), requireNonNull(range.least));
          }
        });
    return points;
  }

  /** The key columns that are fixed, and then the range of the next one. */
  KeyRange keys() {
    List<Vector> from = new ArrayList<>();
    List<Vector> to = new ArrayList<>();
    for (ScanColumn.Stored column : layout.keyColumns()) {
      Range range = ranges.getOrDefault(column, Range.ALL);
      Stream.ofNullable(range.least).forEach(from::add);
      Stream.ofNullable(range.most).forEach(to::add);
      if (!range.isPoint()) {
        break;
      }
    }
    return new KeyRange(prefix(from), KeyRange.startingWith(prefix(to)).to());
  }

  private byte[] prefix(List<Vector> values) {
    return values.isEmpty()
        ? Bytes.EMPTY
        : layout.keyCodec().encode(values.toArray(Vector[]::new)).get(0);
  }

  /** The ranges of the columns outside the key, by which engines skip blocks. */
  List<Scan.Bound> bounds() {
    List<Scan.Bound> bounds = new ArrayList<>();
    ranges.forEach(
        (column, range) -> {
          if (!layout.keyColumns().contains(column)) {
            bounds.add(bound(column, range));
          }
        });
    return bounds;
  }

  private static Scan.Bound bound(ScanColumn.Stored column, Range range) {
    return column.type().holdsBytes()
        ? new Scan.BytesBound(
            column.id(),
            range.least instanceof BytesVector least ? least.get(0) : Bytes.EMPTY,
            range.most instanceof BytesVector most ? most.get(0) : null)
        : new Scan.LongBound(
            column.id(),
            range.least instanceof LongVector least ? least.get(0) : Long.MIN_VALUE,
            range.most instanceof LongVector most ? most.get(0) : Long.MAX_VALUE);
  }
}
