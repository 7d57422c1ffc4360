package io.isochron.engine.memory;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * The bytes of one run, in blocks of native memory. One thread appends, and once it has finished
 * any may read. So that thousands of tiny copies fit, a few bytes stay on the heap instead.
 */
final class Blocks {
  private static final int MOST_HEAP_BYTES = 2 << 10;
  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** No client can guess a stamp, and so none can write a row that passes for one. */
  private static final SecureRandom STAMPS = new SecureRandom();

  /**
   * Where another process finds the bytes.
   *
   * @param inline the bytes themselves, if there are no blocks
   */
  record Place(int blockBits, int[] blocks, long stampAt, byte[] inline) {
    boolean isInline() {
      return blocks.length == 0;
    }
  }

  private final OffHeap memory;
  private BooleanSupplier makeRoom;
  private byte[] few = Bytes.EMPTY;
  private int[] blocks = {};
  private int count;
  private long size;
  private long chargedBytes;

  /** Names finished bytes in shared memory, and is their last word until they are freed. */
  private long stamp;

  /** If the budget has no room, it calls {@code makeRoom} until that says there is none to make. */
  Blocks(OffHeap memory, BooleanSupplier makeRoom) {
    this.memory = memory;
    this.makeRoom = makeRoom;
  }

  long size() {
    return size;
  }

  /** What it counts for in the budget. */
  long memoryBytes() {
    return chargedBytes + ((long) count << memory.blockBits);
  }

  /** Counts heap that is freed together with these bytes. */
  void charge(long heapBytes) {
    while (!memory.tryCharge(heapBytes)) {
      requireRoom();
    }
    chargedBytes += heapBytes;
  }

  private void requireRoom() {
    if (!makeRoom.getAsBoolean()) {
      throw SqlState.OUT_OF_MEMORY.error(
          "the memory engine's %d MiB are full".formatted(memory.budget() >> 20));
    }
  }

  /** Appends bytes, or throws {@code OUT_OF_MEMORY}. */
  void append(byte[] bytes, int from, int length) {
    if (count == 0 && size + length <= MOST_HEAP_BYTES) {
      charge(length);
      few = Arrays.copyOf(few, few.length + length);
      System.arraycopy(bytes, from, few, (int) size, length);
      size += length;
      return;
    }
    if (count == 0) {
      size = 0;
      write(few, 0, few.length);
      few = Bytes.EMPTY;
    }
    write(bytes, from, length);
  }

  private void write(byte[] bytes, int from, int length) {
    for (int done = 0, piece; done < length; done += piece, size += piece) {
      if (size >>> memory.blockBits == count) {
        addBlock();
      }
      int block = blocks[count - 1];
      piece = Math.min(length - done, room(size));
      MemorySegment.copy(
          bytes,
          from + done,
          memory.slabOf(block),
          ValueLayout.JAVA_BYTE,
          offset(block, size),
          piece);
    }
  }

  private void addBlock() {
    if (count == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * count + 1);
    }
    while ((blocks[count] = memory.tryTake()) == OffHeap.NO_BLOCK) {
      requireRoom();
    }
    count++;
  }

  /** Ends the appending, and lets go of whatever {@code makeRoom} refers to. */
  void finish() {
    long drawn = memory.shared == null ? 0 : STAMPS.nextLong() | 1;
    if (areShared()) {
      byte[] last = new byte[((int) -size & Long.BYTES - 1) + Long.BYTES];
      Bytes.setLong(last, last.length - Long.BYTES, drawn);
      append(last, 0, last.length);
    }
    stamp = drawn;
    makeRoom = () -> false;
  }

  /** Whether other processes read this engine's runs, in place or from a layout. */
  boolean haveReaders() {
    return memory.shared != null;
  }

  /** Whether other processes read these bytes in place. */
  boolean areShared() {
    return memory.shared != null && count > 0;
  }

  long stamp() {
    return stamp;
  }

  Place place() {
    return new Place(memory.blockBits, Arrays.copyOf(blocks, count), size - Long.BYTES, few);
  }

  /** Eight bytes that lie within one cache line. */
  long word(long position) {
    if (count == 0) {
      return Bytes.getLong(few, (int) position);
    }
    int block = blocks[(int) (position >>> memory.blockBits)];
    return memory.slabOf(block).get(WORD, offset(block, position));
  }

  void read(long position, byte[] into, int at, int length) {
    if (count == 0) {
      System.arraycopy(few, (int) position, into, at, length);
      return;
    }
    for (int done = 0, piece; done < length; done += piece) {
      long next = position + done;
      int block = blocks[(int) (next >>> memory.blockBits)];
      piece = Math.min(length - done, room(next));
      MemorySegment.copy(
          memory.slabOf(block), ValueLayout.JAVA_BYTE, offset(block, next), into, at + done, piece);
    }
  }

  private int room(long position) {
    return (1 << memory.blockBits) - within(position);
  }

  private long offset(int block, long position) {
    return memory.offsetOf(block) + within(position);
  }

  private int within(long position) {
    return (int) position & (1 << memory.blockBits) - 1;
  }

  void free() {
    if (stamp != 0 && areShared()) {
      int last = blocks[count - 1];
      memory.slabOf(last).set(WORD, offset(last, size - Long.BYTES), 0);
      VarHandle.fullFence();
    }
    memory.giveBack(blocks, count);
    memory.tryCharge(-chargedBytes);
    count = 0;
    chargedBytes = 0;
  }
}
