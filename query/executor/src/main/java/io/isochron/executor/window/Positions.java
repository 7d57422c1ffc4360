package io.isochron.executor.window;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.executor.plan.WindowCall;

/** The window functions that depend on a row's place: ranks, and the values of other rows. */
final class Positions implements Computation {
  private interface Value {
    void append(long row, Vector out);
  }

  private final String name;
  private final RowReader arguments;
  private final RowReader others;
  private final Peers peers;
  private final Frames frames;
  private final Value value;
  private final Growth growth;
  private long first;
  private long size;

  /** The partition's first row that has an argument for {@code ntile}. */
  private long firstTiled;

  Positions(
      WindowCall.Positional call,
      RowReader arguments,
      RowReader marks,
      Frames frames,
      Growth growth) {
    name = call.name();
    this.arguments = arguments;
    this.growth = growth;
    others = arguments.another();
    peers = new Peers(marks);
    this.frames = frames;
    value =
        switch (name) {
          case "row_number" -> (row, out) -> appendLong(row - first + 1, out);
          case "rank" -> (row, out) -> appendLong(peers.at(row).start() - first + 1, out);
          case "dense_rank" -> (row, out) -> appendLong(peers.at(row).group() + 1, out);
          case "percent_rank" ->
              (row, out) -> appendShare(peers.at(row).start() - first, Math.max(size - 1, 1), out);
          case "cume_dist" -> (row, out) -> appendShare(peers.at(row).end() - first, size, out);
          case "ntile" -> this::appendTile;
          case "lag" -> (row, out) -> appendNeighbour(row, -1, out);
          case "lead" -> (row, out) -> appendNeighbour(row, 1, out);
          default -> this::appendFromFrame;
        };
  }

  @Override
  public void begin(long from, long to) {
    first = from;
    size = to - from;
    firstTiled = from;
    peers.begin(from, to);
    frames.begin(from, to);
  }

  @Override
  public void append(long from, long to, Vector out) {
    for (long row = from; row < to; row++) {
      value.append(row, out);
      growth.appended(out);
    }
  }

  private static void appendLong(long value, Vector out) {
    ((LongVector) out).append(value);
  }

  private static void appendShare(long part, long whole, Vector out) {
    appendLong(Double.doubleToLongBits((double) part / whole), out);
  }

  /**
   * The first tiles take one row more than the others. As in PostgreSQL, they begin at the first
   * row whose argument is not NULL, and are sized for the whole partition.
   */
  private void appendTile(long row, Vector out) {
    if (arguments.isNull(firstTiled, 0)) {
      firstTiled++;
      out.appendNull();
      return;
    }
    long place = row - firstTiled;
    long tiles = positive(arguments.longAt(firstTiled, 0), SqlState.INVALID_NTILE);
    long small = size / tiles;
    long large = size % tiles;
    long tile = place < large * (small + 1) ? place / (small + 1) : (place - large) / small;
    appendLong(tile + 1, out);
  }

  private void appendNeighbour(long row, int direction, Vector out) {
    long other = row + direction * secondArgument(row);
    if (hasNullDistance(row)) {
      out.appendNull();
    } else if (other >= first && other < first + size) {
      others.appendTo(out, other, 0);
    } else if (arguments.width() == 3) {
      arguments.appendTo(out, row, 2);
    } else {
      out.appendNull();
    }
  }

  /** {@code first_value}, {@code last_value} and {@code nth_value}. */
  private void appendFromFrame(long row, Vector out) {
    if (hasNullDistance(row)) {
      out.appendNull();
      return;
    }
    long start = frames.start(row);
    long end = frames.end(row, start);
    long wanted =
        name.equals("last_value")
            ? end - 1
            : start + positive(secondArgument(row), SqlState.INVALID_NTH_VALUE) - 1;
    if (wanted >= start && wanted < end) {
      others.appendTo(out, wanted, 0);
    } else {
      out.appendNull();
    }
  }

  private boolean hasNullDistance(long row) {
    return arguments.width() > 1 && arguments.isNull(row, 1);
  }

  private long secondArgument(long row) {
    return arguments.width() > 1 ? arguments.longAt(row, 1) : 1;
  }

  private long positive(long argument, SqlState invalid) {
    if (argument <= 0) {
      throw invalid.error("argument of " + name + " must be greater than zero");
    }
    return argument;
  }
}
