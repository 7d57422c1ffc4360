package io.isochron.engine.columns;

/** A run of a copy's current rows, with whatever its layout keeps beside it. Immutable. */
public interface Piece {
  Run run();

  /** The rows that a merge would keep of it, as far as is known. */
  long weight();

  /** The memory that it takes apart from its run. */
  default long memoryBytes() {
    return 0;
  }
}
