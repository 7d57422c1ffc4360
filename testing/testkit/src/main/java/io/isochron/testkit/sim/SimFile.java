package io.isochron.testkit.sim;

import io.isochron.core.bytes.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** A simulated file's bytes, and how many of them are safe. */
final class SimFile implements SimEntry {
  private byte[] data;
  private int size;
  private int synced;
  private boolean named = true;

  /** The bytes that a failed sync left in the cache alone, which no later sync writes. */
  private final BitSet unwritten = new BitSet();

  SimFile(byte[] data) {
    this.data = data;
    size = data.length;
    synced = size;
  }

  int size() {
    return size;
  }

  /** Whether its bytes count against the disk's capacity. */
  boolean isNamed() {
    return named;
  }

  void unlink() {
    named = false;
  }

  void append(byte[] bytes, int from, int length) {
    if (length > data.length - size) {
      data = Arrays.copyOf(data, Bytes.grown(data.length, (long) size + length));
    }
    System.arraycopy(bytes, from, data, size, length);
    size += length;
  }

  void read(int position, byte[] into, int from, int length) {
    System.arraycopy(data, position, into, from, length);
  }

  void sync() {
    synced = size;
  }

  /** As Linux does, it gives up on the bytes and still shows them to readers. */
  void failSync() {
    unwritten.set(synced, size);
    synced = size;
  }

  void evict() {
    unwritten.stream().forEach(at -> data[at] = 0);
    unwritten.clear();
  }

  void flip(long bit) {
    data[Objects.checkIndex((int) (bit / 8), size)] ^= (byte) (1 << bit % 8);
  }

  @Override
  public long bytes() {
    return size;
  }

  @Override
  public SimFile copy() {
    return new SimFile(Arrays.copyOf(data, size));
  }

  @Override
  public SimFile afterPowerLoss(RandomGenerator random) {
    evict();
    int length =
        switch (random.nextInt(4)) {
          case 0 -> synced;
          case 1 -> size;
          default -> random.nextInt(synced, size + 1);
        };
    byte[] kept = Arrays.copyOf(data, length);
    if (length > synced && random.nextInt(3) == 0) {
      // Sectors reach the platter in any order, so a hole may lie before bytes that arrived.
      int from = random.nextInt(synced, length);
      int to = random.nextInt(from, length) + 1;
      boolean zeros = random.nextBoolean();
      for (int at = from; at < to; at++) {
        kept[at] = zeros ? 0 : (byte) random.nextInt();
      }
    }
    return new SimFile(kept);
  }
}
