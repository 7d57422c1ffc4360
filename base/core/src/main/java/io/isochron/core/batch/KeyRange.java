package io.isochron.core.batch;

import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys from {@code from} up to but not including {@code to}; null is no upper bound. */
public record KeyRange(byte[] from, byte @Nullable [] to) {
  public static final KeyRange ALL = new KeyRange(Bytes.EMPTY, null);

  /** The keys that begin with these bytes. */
  public static KeyRange startingWith(byte[] prefix) {
    int length = prefix.length;
    while (length > 0 && prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    if (length == 0) {
      return new KeyRange(prefix, null);
    }
    byte[] to = Arrays.copyOf(prefix, length);
    to[length - 1]++;
    return new KeyRange(prefix, to);
  }

  /** The part of this range past {@code key}, which lies in it. */
  public KeyRange after(byte[] key) {
    return new KeyRange(Arrays.copyOf(key, key.length + 1), to);
  }

  /** Whether every key in this range begins with the first so many bytes of {@link #from}. */
  public boolean sharesPrefix(int length) {
    byte[] past = startingWith(Arrays.copyOf(from, length)).to;
    return past == null || to != null && Arrays.compareUnsigned(to, past) <= 0;
  }

  public boolean isAll() {
    return from.length == 0 && to == null;
  }

  public boolean contains(BytesVector keys, int row) {
    return keys.compare(row, from) >= 0 && (to == null || keys.compare(row, to) < 0);
  }

  /** Whether any key from {@code first} to {@code last}, both included, is in this range. */
  public boolean overlaps(byte[] first, byte[] last) {
    return Arrays.compareUnsigned(last, from) >= 0
        && (to == null || Arrays.compareUnsigned(first, to) < 0);
  }
}
