package io.isochron.engine.rows;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import org.jspecify.annotations.Nullable;

/** The key that a lookup is searching for, and buffers that serve all its keys and runs. */
final class Probe {
  private final long delta;
  private byte[] key = Bytes.EMPTY;
  private long hash;
  private @Nullable Stretch stretch;

  Probe(long delta) {
    this.delta = delta;
  }

  void aimAt(byte[] nextKey) {
    key = nextKey;
    hash = Hash.of(key);
  }

  long delta() {
    return delta;
  }

  byte[] key() {
    return key;
  }

  long hash() {
    return hash;
  }

  Stretch stretch() {
    if (stretch == null) {
      stretch = new Stretch();
    }
    return stretch;
  }
}
