package io.isochron.engine.columns;

import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.Scan;
import java.util.List;
import java.util.stream.Stream;

/**
 * A copy at one moment. Immutable.
 *
 * @param current oldest first
 * @param history runs of versions that have ended, each in order of key and then of SYS_FROM
 */
record Contents<P extends Piece>(long applied, long floor, List<P> current, List<Run> history) {
  List<Run> runs() {
    return Stream.concat(current.stream().map(Piece::run), history.stream()).toList();
  }

  long memoryBytes() {
    return current.stream().mapToLong(Piece::memoryBytes).sum();
  }

  /** The scan that a rewrite of these runs must keep. */
  Scan everythingIn(List<Run> runs) {
    int[] ids = runs.stream().map(Run::ids).reduce(new int[0], ColumnIds::union);
    return Scan.history(floor, applied, ids);
  }
}
