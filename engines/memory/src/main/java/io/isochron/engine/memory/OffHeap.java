package io.isochron.engine.memory;

import static java.util.Objects.requireNonNull;

import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The native memory of one engine, within a budget, as numbered blocks of one size. Thread-safe.
 *
 * <p>Blocks are cut from slabs. Giving a slab back to the system makes every thread check in, and a
 * fresh one faults on each page, so some are kept idle. The lowest free block is taken first, which
 * lets the last slabs empty.
 */
final class OffHeap {
  static final int NO_BLOCK = -1;

  private static final int LEAST_BLOCK_BYTES = 4 << 10;
  private static final int MOST_BLOCK_BYTES = 64 << 10;
  private static final int SLAB_BLOCKS = 128;

  /** A budget has at least this many blocks, since each run wastes half of one. */
  private static final int LEAST_BLOCKS = 1 << 17;

  /** Threads that find no free block at the same moment each add a slab. */
  private static final long MOST_SPARE_SLABS = 1024;

  /** A block's size, as a power of two. */
  final int blockBits;

  private final long budget;

  /** Holds every block at the place of its number. Null if no other process is to read them. */
  final @Nullable MemoryFile shared;

  /** The slabs that exist, or are being made or given back. */
  private final BitSet numbered = new BitSet();

  private volatile @Nullable MemorySegment[] slabs = new MemorySegment[0];
  private final Map<Integer, Arena> arenas = new ConcurrentHashMap<>();
  private final BitSet free = new BitSet();
  private int freeCount;
  private boolean closed;

  /** The blocks that are taken, and what their runs keep on the heap. */
  private volatile long usedBytes;

  OffHeap(long budget, boolean isShared) {
    this.budget = budget;
    int blockBytes = Math.clamp(budget / LEAST_BLOCKS, LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES);
    blockBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(blockBytes));
    long mostBytes = budget + MOST_SPARE_SLABS * slabBytes();
    shared = isShared ? MemoryFile.create(mostBytes).orElse(null) : null;
  }

  private long slabBytes() {
    return (long) SLAB_BLOCKS << blockBits;
  }

  long budget() {
    return budget;
  }

  long freeBytes() {
    return budget - usedBytes;
  }

  MemorySegment slabOf(int block) {
    return requireNonNull(slabs[block / SLAB_BLOCKS]);
  }

  /** Where a block begins in its slab. */
  long offsetOf(int block) {
    return (long) (block % SLAB_BLOCKS) << blockBits;
  }

  /** Counts bytes against the budget, if it has room for them. A negative count gives them back. */
  synchronized boolean tryCharge(long bytes) {
    boolean fits = bytes <= 0 || bytes <= freeBytes();
    usedBytes += fits ? bytes : 0;
    return fits;
  }

  /** A block with any contents, or {@link #NO_BLOCK} if the budget has no room. */
  int tryTake() {
    if (!tryCharge(1 << blockBits)) {
      return NO_BLOCK;
    }
    while (true) {
      synchronized (this) {
        int block = free.nextSetBit(0);
        if (block >= 0) {
          free.clear(block);
          freeCount--;
          return block;
        }
      }
      addSlab();
    }
  }

  /** Makes a slab for later writes, unless enough are waiting. Returns whether it did. */
  boolean prepareSlab() {
    synchronized (this) {
      if (closed
          || (long) freeCount + SLAB_BLOCKS > Math.min(usedBytes / 8, freeBytes()) >> blockBits) {
        return false;
      }
    }
    addSlab();
    return true;
  }

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed when its slab is given back.
  private void addSlab() {
    Arena arena = Arena.ofShared();
    int number;
    synchronized (this) {
      number = numbered.nextClearBit(0);
      numbered.set(number);
    }
    MemorySegment slab =
        shared == null
            ? NativeMemory.allocate(slabBytes(), arena)
            : shared.commit(number * slabBytes(), slabBytes(), arena);
    synchronized (this) {
      @Nullable MemorySegment[] all = Arrays.copyOf(slabs, Math.max(slabs.length, number + 1));
      all[number] = slab;
      slabs = all;
      arenas.put(number, arena);
      free.set(number * SLAB_BLOCKS, (number + 1) * SLAB_BLOCKS);
      freeCount += SLAB_BLOCKS;
    }
  }

  /**
   * Takes back the first {@code count} of these blocks. It is quick, since a reader may call it.
   */
  synchronized void giveBack(int[] blocks, int count) {
    for (int i = 0; i < count; i++) {
      free.set(blocks[i]);
    }
    freeCount += count;
    usedBytes -= (long) count << blockBits;
    if (closed) {
      trim();
    }
  }

  /** Gives empty slabs back to the system, while more are idle than the next writes may need. */
  void trim() {
    for (int number; (number = removeSpareSlab()) >= 0; ) {
      requireNonNull(arenas.remove(number)).close();
      synchronized (this) {
        numbered.clear(number); // Only now, since closing wipes the pages at that number.
      }
    }
  }

  /** Its number, or -1. */
  private synchronized int removeSpareSlab() {
    long kept = closed ? 0 : (usedBytes / 4 >> blockBits) + SLAB_BLOCKS;
    for (int number = slabs.length - 1; number >= 0 && freeCount - SLAB_BLOCKS >= kept; number--) {
      int first = number * SLAB_BLOCKS;
      if (free.nextClearBit(first) >= first + SLAB_BLOCKS) {
        free.clear(first, first + SLAB_BLOCKS);
        freeCount -= SLAB_BLOCKS;
        slabs[number] = null;
        return number;
      }
    }
    return -1;
  }

  /** Frees the idle slabs, and from now on each slab as it empties. */
  synchronized void close() {
    closed = true;
    trim();
    if (shared != null) {
      shared.close();
    }
  }
}
