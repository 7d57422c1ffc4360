package io.isochron.engine.rows;

import io.isochron.core.bytes.Bytes;
import java.util.Arrays;

/**
 * A cursor over versions and deletions, which makes no object for each. The fields describe the
 * entry in hand, and hold until the next {@link #advance}.
 */
public abstract class Entries {
  /** Holds the key, and the values as {@link RowCodec} writes them. */
  protected byte[] data = Bytes.EMPTY;

  protected int keyStart;
  protected int keyEnd;
  protected int valuesStart;
  protected int valuesEnd;
  protected long from;
  protected long to;

  /** Whether this is no version, but only ends the key's version before it. */
  protected boolean deletion;

  /** Moves to the next entry, if there is one. */
  protected abstract boolean advance();

  /** Makes another cursor's entry the one in hand. */
  final void take(Entries entry) {
    data = entry.data;
    keyStart = entry.keyStart;
    keyEnd = entry.keyEnd;
    valuesStart = entry.valuesStart;
    valuesEnd = entry.valuesEnd;
    from = entry.from;
    to = entry.to;
    deletion = entry.deletion;
  }

  final int compareKey(byte[] other, int start, int end) {
    return Arrays.compareUnsigned(data, keyStart, keyEnd, other, start, end);
  }
}
