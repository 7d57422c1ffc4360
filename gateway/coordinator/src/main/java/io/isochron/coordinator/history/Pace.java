package io.isochron.coordinator.history;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * How hard a move of history may work, and for whom.
 *
 * @param piecesAtOnce each keeps one thread of one engine node busy
 * @param pieceRows about how many of a shard's versions make a piece
 * @param rests after each piece, wait this many times as long as it took
 * @param maxWait how long to wait, at least, for a copy that can serve
 * @param cancelled ends the move with {@code CANCELLED}
 * @param paused keeps it from beginning further pieces
 * @param piecesBesideReads a further limit on the pieces at once, which may change at any time
 * @param warnings is told from time to time what is holding the move up
 */
public record Pace(
    int piecesAtOnce,
    int pieceRows,
    int rests,
    Duration maxWait,
    BooleanSupplier cancelled,
    BooleanSupplier paused,
    IntSupplier piecesBesideReads,
    Consumer<String> warnings) {
  /** A few seconds' work, which fills a few files. */
  private static final int PIECE_ROWS = 1_000_000;

  /** For a move that never pauses or gives way. */
  public Pace(
      int piecesAtOnce,
      int pieceRows,
      int rests,
      Duration maxWait,
      BooleanSupplier cancelled,
      Consumer<String> warnings) {
    this(
        piecesAtOnce,
        pieceRows,
        rests,
        maxWait,
        cancelled,
        () -> false,
        () -> Integer.MAX_VALUE,
        warnings);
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

  /**
   * This pace, but on only a quarter of the engine nodes' cores while clients read by key.
   * Priorities are not enough: with more cores busy, those reads are slower all the same.
   *
   * @param cores of each host
   */
  public Pace givingWay(CatalogState state, int cores, BooleanSupplier clientsRead) {
    long hosts =
        state.nodes().values().stream()
            .filter(Node::isEngine)
            .map(node -> node.address().replaceFirst(":\\d+$", ""))
            .distinct()
            .count();
    int few = Math.max(2, (int) hosts * Math.max(1, cores / 4));
    IntSupplier limit = () -> clientsRead.getAsBoolean() ? few : Integer.MAX_VALUE;
    return new Pace(piecesAtOnce, pieceRows, rests, maxWait, cancelled, paused, limit, warnings);
  }

  /** Whether the nth of a step's workers, from 0, may begin another piece now. */
  boolean admits(int worker, Step step) {
    return !paused.getAsBoolean() && (isBrief(step) || worker < piecesBesideReads.getAsInt());
  }

  /** This pace for a move that serves several statements. */
  Pace sharedBy(BooleanSupplier givenUp, BooleanSupplier unwanted, Consumer<String> everyone) {
    return new Pace(
        piecesAtOnce, pieceRows, rests, maxWait, givenUp, unwanted, piecesBesideReads, everyone);
  }

  /** This pace with no rests, and at each further level with twice the pieces. */
  Pace hastened(int levels) {
    return levels == 0
        ? this
        : new Pace(
            piecesAtOnce << levels - 1,
            pieceRows,
            0,
            maxWait,
            cancelled,
            paused,
            piecesBesideReads,
            warnings);
  }

  Pace suiting(Step step) {
    return hastened(isBrief(step) ? 2 : 0);
  }

  /** A move of less than one piece in all mostly waits for the store, and need not be gentle. */
  private boolean isBrief(Step step) {
    return step.rows() < pieceRows;
  }

  static int engineNodes(CatalogState state) {
    return (int) state.nodes().values().stream().filter(Node::isEngine).count();
  }
}
