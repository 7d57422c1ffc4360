package io.isochron.core.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing buffer to write to. One thread at a time. */
public final class ByteSink {
  private static final int MOST_PRINTED =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, 32 << 20, 512 << 20);

  private byte[] bytes;
  private boolean isForPrinting;
  private int size;
  private @Nullable Borrower borrower;
  private int format = Format.CURRENT;

  /** Takes over an array that would otherwise be copied to a place in a sink, or declines to. */
  public interface Borrower {
    boolean takes(int at, byte[] array);
  }

  public ByteSink() {
    this(64);
  }

  public ByteSink(int capacity) {
    bytes = new byte[capacity];
  }

  /**
   * For values as clients see them, which padding and repeated columns can make millions of times
   * larger than what was counted. It fails with 53200 before it could exhaust the heap.
   */
  public static ByteSink forPrinting(int capacity) {
    ByteSink sink = new ByteSink(capacity);
    sink.isForPrinting = true;
    return sink;
  }

  /** The {@link Format} in which codecs write here. */
  public int format() {
    return format;
  }

  /** Returns this, now to be written in a format. */
  public ByteSink inFormat(int chosen) {
    format = chosen;
    return this;
  }

  public int size() {
    return size;
  }

  /** The backing array, valid until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Forgets everything past {@code newSize}. */
  public void truncate(int newSize) {
    size = newSize;
  }

  /**
   * Adds {@code count} bytes for the caller to fill in {@link #array}; returns where they begin.
   */
  public int extend(int count) {
    int at = size;
    if (count > bytes.length - at) {
      grow((long) at + count);
    }
    size = at + count;
    return at;
  }

  private void grow(long needed) {
    if (isForPrinting && needed > MOST_PRINTED) {
      throw SqlState.OUT_OF_MEMORY.error(
          "one row takes more than %d MB when it is written out; select fewer or shorter values"
              .formatted(MOST_PRINTED >> 20));
    }
    int capacity = Bytes.grown(bytes.length, needed);
    bytes = Arrays.copyOf(bytes, isForPrinting ? Math.min(capacity, MOST_PRINTED) : capacity);
  }

  public void writeByte(int value) {
    int at = extend(1);
    bytes[at] = (byte) value;
  }

  public void writeInt(int value) {
    int at = extend(Integer.BYTES);
    Bytes.setInt(bytes, at, value);
  }

  public void writeLong(long value) {
    int at = extend(Long.BYTES);
    Bytes.setLong(bytes, at, value);
  }

  /** Seven bits a byte, low bits first. */
  public void writeUnsigned(long value) {
    int at = extend(10);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    size = at + 1;
  }

  /** Zigzag coded, so that small negative numbers stay short. */
  public void writeSigned(long value) {
    writeUnsigned(value << 1 ^ value >> 63);
  }

  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  public void write(byte[] source, int from, int length) {
    int at = extend(length);
    System.arraycopy(source, from, bytes, at, length);
  }

  /** The length, then the bytes. */
  public void writeSized(byte[] source) {
    writeUnsigned(source.length);
    if (borrower == null || !borrower.takes(size, source)) {
      write(source);
    }
  }

  /** From now on offers it each array of {@link #writeSized}. */
  public void lendTo(@Nullable Borrower next) {
    borrower = next;
  }

  public void writeString(String text) {
    writeSized(text.getBytes(UTF_8));
  }
}
