package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;

/** Working room that the columns of a batch share, so that it stays in the processor's cache. */
public final class Scratch {
  final Compactor compactor = new Compactor();
  final Dictionary dictionary = new Dictionary();

  /** Strings less the prefix that they share. */
  final BytesVector tails = new BytesVector(0);

  private long[] longs = new long[0];

  /** At least this many longs, holding anything, until the next call. */
  long[] longs(int count) {
    if (longs.length < count) {
      longs = new long[count + count / 8];
    }
    return longs;
  }
}
