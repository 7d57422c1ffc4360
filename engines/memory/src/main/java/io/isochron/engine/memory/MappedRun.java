package io.isochron.engine.memory;

import io.isochron.core.batch.StoredRow;
import io.isochron.engine.rows.packing.FlatFrame;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * A resident run, read by another process that the engine knows nothing of. A run never changes,
 * and the engine wipes its stamp before its blocks are used again. So bytes that were copied while
 * the stamp still stood are the run's, and no others are ever looked at. Thread-safe.
 */
final class MappedRun implements HashedRun {
  /** A larger row or frame is left to the node, so that no read holds a gateway's loop for long. */
  private static final int MOST_BYTES = 64 << 10;

  private static final ThreadLocal<byte[]> FRAME =
      ThreadLocal.withInitial(() -> new byte[MOST_BYTES + Long.BYTES]);

  /** Ends a lookup that only the engine's own node can answer. */
  static final class Unreadable extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unreadable() {
      super(null, null, false, false);
    }
  }

  private final MemorySegment memory;
  private final long stamp;
  private final RunIndex index;
  private final Blocks.Place place;
  private final long stampAddress;

  /** Reading pages that the engine has given back would have the system make them anew. */
  private volatile boolean isGone;

  MappedRun(MemorySegment shared, long stamp, RunIndex index, Blocks.Place place) {
    this.stamp = stamp;
    this.index = index;
    this.place = place;
    memory = place.isInline() ? MemorySegment.ofArray(place.inline()) : shared;
    stampAddress = address(place.stampAt());
  }

  boolean isGone() {
    return isGone;
  }

  long stamp() {
    return stamp;
  }

  @Override
  public RunIndex index() {
    if (isGone) {
      throw new Unreadable();
    }
    return index;
  }

  @Override
  public long word(long position) {
    long word = memory.get(Blocks.WORD, address(position));
    requireStamp();
    return word;
  }

  @Override
  public void read(long position, byte[] into, int length) {
    if (length > MOST_BYTES) {
      throw new Unreadable();
    }
    int blockBytes = 1 << place.blockBits();
    for (int done = 0, piece; done < length; done += piece) {
      long next = position + done;
      piece = Math.min(length - done, blockBytes - ((int) next & blockBytes - 1));
      MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, address(next), into, done, piece);
    }
    requireStamp();
  }

  private long address(long position) {
    int bits = place.blockBits();
    return place.isInline()
        ? position
        : (long) place.blocks()[(int) (position >>> bits)] << bits | position & (1L << bits) - 1;
  }

  private void requireStamp() {
    VarHandle.loadLoadFence();
    if (!place.isInline() && memory.get(Blocks.WORD, stampAddress) != stamp) {
      isGone = true;
      throw new Unreadable();
    }
  }

  @Override
  public FlatFrame frame(HashIndex of, int number) {
    if (place.isInline()) {
      return of.frame(number);
    }
    byte[] frame = FRAME.get();
    read(of.framesAt() + of.frameStart(number), frame, of.frameLength(number));
    return new FlatFrame(frame, 0);
  }

  @Override
  public StoredRow search(byte[] key, long delta) {
    throw new Unreadable();
  }
}
