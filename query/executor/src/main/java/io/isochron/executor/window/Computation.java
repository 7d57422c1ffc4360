package io.isochron.executor.window;

import io.isochron.core.batch.Vector;

/** Gives the values of one window call, for one partition after another. */
interface Computation {
  /** Says that the next partition has the sorted rows {@code from} up to {@code to}. */
  void begin(long from, long to);

  /** Appends the values of the partition's next rows. If a row fails, none after it has a value. */
  void append(long from, long to, Vector out);
}
