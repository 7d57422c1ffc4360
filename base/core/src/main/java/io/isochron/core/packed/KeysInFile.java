package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.FileView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where the strings of a packed vector lie in a file, so that one can be compared without reading
 * the others. Those bytes are not checked, so only a match proves anything. Thread-safe.
 */
public sealed interface KeysInFile {
  /** About where a row's string begins. */
  long position(int row);

  /** Whether there is such a row, and it is one of these keys. */
  boolean holds(FileView file, int row, BytesVector keys, int key);

  /** As {@link PackedLongs}. */
  record Longs(long start, int width, long base, long step) {
    long get(FileView file, int index) {
      long bit = (long) index * width;
      return width == 0
          ? base
          : base + step * (file.word(start + (bit >>> 3)) >>> (bit & 7) & -1L >>> -width);
    }
  }

  /** As {@link NarrowBytes}. */
  record Text(long start, int length, int width, long mask, long base) {
    long position(long index) {
      return start + (index * width >>> 3);
    }

    /** Eight bytes from this one on. */
    long word(FileView file, long index) {
      return Long.expand(file.word(position(index)) >>> (index * width & 7), mask) + base;
    }
  }

  /** As {@link NumberStrings}. */
  record Numbers(int count, int length, Longs numbers) implements KeysInFile {
    @Override
    public long position(int row) {
      return numbers.start + ((long) row * numbers.width >>> 3);
    }

    @Override
    public boolean holds(FileView file, int row, BytesVector keys, int key) {
      return row < count
          && keys.length(key) == length
          && numbers.get(file, row) == (keys.prefix(key) ^ Long.MIN_VALUE);
    }
  }

  /** As {@link PlainStrings}. */
  record Plain(int count, byte[] prefix, Longs lengths, @Nullable Longs marks, Text text)
      implements KeysInFile {
    @Override
    public long position(int row) {
      return text.position(marks == null ? row * lengths.base : (long) row * text.length / count);
    }

    @Override
    public boolean holds(FileView file, int row, BytesVector keys, int key) {
      byte[] data = keys.data();
      int from = keys.start(key) + prefix.length;
      int to = keys.end(key);
      if (row >= count
          || from > to
          || to - from != lengths.get(file, row)
          || !Arrays.equals(prefix, 0, prefix.length, data, keys.start(key), from)) {
        return false;
      }
      long differing = 0;
      for (long at = start(file, row); from < to; from += Long.BYTES, at += Long.BYTES) {
        int unused = Byte.SIZE * Math.max(0, Long.BYTES - (to - from));
        differing |=
            (Long.reverseBytes(text.word(file, at)) ^ Bytes.prefix(data, from, to)) >>> unused;
      }
      return differing == 0;
    }

    private long start(FileView file, int row) {
      if (marks == null) {
        return row * lengths.base;
      }
      long start = marks.get(file, row / PlainStrings.STRIDE);
      for (int i = row - row % PlainStrings.STRIDE; i < row; i++) {
        start += lengths.get(file, i);
      }
      return start;
    }
  }
}
