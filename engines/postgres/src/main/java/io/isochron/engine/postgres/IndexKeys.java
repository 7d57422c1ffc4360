package io.isochron.engine.postgres;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code sys_key}, the one indexed column. It is the encoded key, unless that is too
 * long for a B-tree: then its start, and a digest of the whole.
 */
final class IndexKeys {
  private static final int MOST_BYTES = 2000;

  /** Below every key, and above the empty one of a mark. */
  private static final byte[] LEAST = {0};

  private IndexKeys() {}

  static byte[] of(byte[] key) {
    if (key.length <= MOST_BYTES) {
      return key;
    }
    try {
      return ByteBuffer.allocate(MOST_BYTES + 32)
          .put(key, 0, MOST_BYTES)
          .put(MessageDigest.getInstance("SHA-256").digest(key))
          .array();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  static byte[][] of(BytesVector keys) {
    byte[][] all = new byte[keys.size()][];
    Arrays.setAll(all, row -> of(keys.get(row)));
    return all;
  }

  /** A range of {@code sys_key} that has at least the keys of a range, and no mark. */
  static KeyRange covering(KeyRange keys) {
    byte[] to = keys.to();
    return new KeyRange(
        keys.from().length == 0 ? LEAST : start(keys.from()),
        to == null || to.length <= MOST_BYTES ? to : past(to));
  }

  /** The first place after a key at which the index and the keys are cut alike, if there is one. */
  static byte @Nullable [] past(byte[] key) {
    return KeyRange.startingWith(start(key)).to();
  }

  private static byte[] start(byte[] key) {
    return Arrays.copyOf(key, Math.min(key.length, MOST_BYTES));
  }
}
