package io.isochron.pgwire;

import io.isochron.core.batch.Batch;

/**
 * How many statements to offer a session at once. Halving finds the one that fails in few tries,
 * and where only a few can go together, few are looked at.
 */
public final class GroupSize {
  private int most = Batch.ROWS;

  /** For the next try. If it is 1, a statement runs alone, and a pair is offered after it. */
  public int next() {
    return most == 1 ? most++ : most;
  }

  /** Whether it is worth waiting for more statements than have arrived. */
  boolean wantsMany() {
    return most == Batch.ROWS;
  }

  public void note(int offered, int done) {
    if (done == offered) {
      most = Math.min(2 * most, Batch.ROWS);
    } else {
      most = done == 0 ? offered / 2 : Math.min(2 * done + 2, Batch.ROWS);
    }
  }

  /** Other statements have come, of which nothing is known. */
  void reset() {
    most = Batch.ROWS;
  }
}
