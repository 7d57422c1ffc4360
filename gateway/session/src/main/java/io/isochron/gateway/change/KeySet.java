package io.isochron.gateway.change;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/** The keys that one statement has met, as long as they fit in its memory. */
final class KeySet {
  /** Roughly what a key takes in the set beyond its bytes. */
  private static final int KEY_OVERHEAD = 112;

  private final Set<ByteBuffer> keys = new HashSet<>();
  private final String wayOut;
  private final Hold memory;
  private long bytesLeft;

  KeySet(long maxBytes, Hold memory, String wayOut) {
    this.memory = memory;
    this.bytesLeft = maxBytes;
    this.wayOut = wayOut;
  }

  /** Returns whether the key is new. */
  boolean add(byte[] key) {
    boolean added = keys.add(ByteBuffer.wrap(key));
    long bytes = added ? key.length + KEY_OVERHEAD : 0;
    bytesLeft -= bytes;
    if (bytesLeft < 0) {
      throw SqlState.NOT_SUPPORTED.error(
          "this statement cannot keep track of more than " + keys.size() + " keys; " + wayOut);
    }
    memory.add(bytes);
    return added;
  }

  boolean contains(BytesVector others, int row) {
    return !keys.isEmpty() && keys.contains(ByteBuffer.wrap(others.get(row)));
  }
}
