package io.isochron.executor.operator;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Rows;
import java.util.function.LongConsumer;

/** The window functions that depend on a row's place: ranks, and the values of other rows. */
final class Positions implements Windows.Computation {
  private final WindowCall.Positional call;
  private final Rows arguments;
  private final LongConsumer onGrowth;

  /** How many of this partition's first rows had no argument for {@code ntile}. */
  private int untiled;

  /** {@code onGrowth} hears of the bytes of each result. */
  Positions(WindowCall.Positional call, Rows arguments, LongConsumer onGrowth) {
    this.call = call;
    this.arguments = arguments;
    this.onGrowth = onGrowth;
  }

  @Override
  public void append(Partition partition, Vector out) {
    for (int row = 0; row < partition.size(); row++) {
      append(partition, row, out);
      onGrowth.accept(Rows.byteSize(out, out.size() - 1));
    }
  }

  private void append(Partition partition, int row, Vector out) {
    double size = partition.size();
    switch (call.name()) {
      case "row_number" -> ((LongVector) out).append(row + 1L);
      case "rank" -> ((LongVector) out).append(partition.peersStart(row) + 1L);
      case "dense_rank" -> ((LongVector) out).append(partition.group(row) + 1L);
      case "percent_rank" -> appendDouble(partition.peersStart(row) / Math.max(size - 1, 1), out);
      case "cume_dist" -> appendDouble(partition.peersEnd(row) / size, out);
      case "ntile" -> appendTile(partition, row, out);
      case "lag" -> appendNeighbour(partition, row, -1, out);
      case "lead" -> appendNeighbour(partition, row, 1, out);
      default -> appendFromFrame(partition, row, out);
    }
  }

  private static void appendDouble(double value, Vector out) {
    ((LongVector) out).append(Double.doubleToLongBits(value));
  }

  /**
   * The first tiles take one row more than the others. As in PostgreSQL, they begin at the first
   * row whose argument is not NULL, and are sized for the whole partition.
   */
  private void appendTile(Partition partition, int place, Vector out) {
    LongVector counts = (LongVector) arguments.column(0);
    untiled = place == 0 ? 0 : untiled;
    if (counts.isNull(partition.first() + untiled)) {
      untiled++;
      out.appendNull();
      return;
    }
    int row = place - untiled;
    long tiles = positive(counts.get(partition.first() + untiled), SqlState.INVALID_NTILE);
    long small = partition.size() / tiles;
    long largeTiles = partition.size() % tiles;
    long tile = row < largeTiles * (small + 1) ? row / (small + 1) : (row - largeTiles) / small;
    ((LongVector) out).append(tile + 1);
  }

  private void appendNeighbour(Partition partition, int row, int direction, Vector out) {
    int at = partition.first() + row;
    long other = row + direction * secondArgument(at);
    if (hasNullDistance(at)) {
      out.appendNull();
    } else if (other >= 0 && other < partition.size()) {
      out.append(arguments.column(0), partition.first() + (int) other);
    } else if (arguments.width() == 3) {
      out.append(arguments.column(2), at);
    } else {
      out.appendNull();
    }
  }

  /** {@code first_value}, {@code last_value} and {@code nth_value}. */
  private void appendFromFrame(Partition partition, int row, Vector out) {
    int at = partition.first() + row;
    if (hasNullDistance(at)) {
      out.appendNull();
      return;
    }
    int start = partition.frameStart(call.frame(), row);
    int end = partition.frameEnd(call.frame(), row);
    long wanted =
        call.name().equals("last_value")
            ? end - 1L
            : start + positive(secondArgument(at), SqlState.INVALID_NTH_VALUE) - 1;
    if (wanted >= start && wanted < end) {
      out.append(arguments.column(0), partition.first() + (int) wanted);
    } else {
      out.appendNull();
    }
  }

  private boolean hasNullDistance(int at) {
    return arguments.width() > 1 && arguments.column(1).isNull(at);
  }

  private long secondArgument(int at) {
    return arguments.width() > 1 ? ((LongVector) arguments.column(1)).get(at) : 1;
  }

  private long positive(long argument, SqlState invalid) {
    if (argument <= 0) {
      throw invalid.error("argument of " + call.name() + " must be greater than zero");
    }
    return argument;
  }
}
