package io.isochron.coordinator.history;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * How hard a move of history may work, and for whom.
 *
 * @param piecesAtOnce each keeps one thread of one engine node busy
 * @param pieceRows about how many of a shard's versions make a piece
 * @param rests after each piece, wait this many times as long as it took
 * @param maxWait how long to wait, at least, for a copy that can serve
 * @param cancelled ends the move with {@code CANCELLED}
 * @param paused keeps it from beginning further pieces
 * @param warnings is told from time to time what is holding the move up
 */
public record Pace(
    int piecesAtOnce,
    int pieceRows,
    int rests,
    Duration maxWait,
    BooleanSupplier cancelled,
    BooleanSupplier paused,
    Consumer<String> warnings) {
  /** A few seconds' work, which fills a few files. */
  private static final int PIECE_ROWS = 1_000_000;

  /** For a move that never pauses. */
  public Pace(
      int piecesAtOnce,
      int pieceRows,
      int rests,
      Duration maxWait,
      BooleanSupplier cancelled,
      Consumer<String> warnings) {
    this(piecesAtOnce, pieceRows, rests, maxWait, cancelled, () -> false, warnings);
  }

  /** For a statement. Where nodes are few, each has cores to spare and takes two pieces. */
  public static Pace brisk(
      CatalogState state, Duration maxWait, BooleanSupplier cancelled, Consumer<String> warnings) {
    int nodes = engineNodes(state);
    return new Pace(nodes + Math.min(nodes, 32), PIECE_ROWS, 0, maxWait, cancelled, warnings);
  }

  /** For a policy, which reads should not notice. */
  static Pace gentle(CatalogState state, Duration maxWait, BooleanSupplier cancelled) {
    return new Pace(
        Math.max(2, engineNodes(state) / 4), PIECE_ROWS, 1, maxWait, cancelled, _ -> {});
  }

  /** This pace for a move that serves several statements. */
  Pace sharedBy(BooleanSupplier givenUp, BooleanSupplier unwanted, Consumer<String> everyone) {
    return new Pace(piecesAtOnce, pieceRows, rests, maxWait, givenUp, unwanted, everyone);
  }

  /** This pace with no rests, and at each further level with twice the pieces. */
  Pace hastened(int levels) {
    return levels == 0
        ? this
        : new Pace(piecesAtOnce << levels - 1, pieceRows, 0, maxWait, cancelled, paused, warnings);
  }

  /** A move of less than one piece in all mostly waits for the store, and need not be gentle. */
  Pace suiting(Step step) {
    return hastened(step.rows() < pieceRows ? 2 : 0);
  }

  static int engineNodes(CatalogState state) {
    return (int) state.nodes().values().stream().filter(Node::isEngine).count();
  }
}
