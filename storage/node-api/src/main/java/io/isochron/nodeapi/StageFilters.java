package io.isochron.nodeapi;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.core.bytes.BloomFilter;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.MemoryFile;
import io.isochron.engine.CopyId;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Optional;

/**
 * Bloom filters of the keys in a node's latest large stages, in memory that the gateways on its
 * machine map. From a commit until its apply, they tell which keys a copy still has right.
 *
 * <p>The filters lie in a ring, and are overwritten without asking anyone. The writer first shows
 * how far it will write, and a reader looks at that last. Thread-safe.
 */
public final class StageFilters {
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(LITTLE_ENDIAN);
  private static final VarHandle WORD = LONG.varHandle();

  /** About one key in a hundred then seems changed that is not. */
  private static final int BITS_A_KEY = 12;

  /** The count of all bytes that the writer has put in the ring, or is about to. */
  private static final long HEAD = 0;

  /** Each slot has the position of the last filter that was given it. */
  private static final long SLOTS = 64;

  private static final int SLOT_COUNT = 1 << 14;
  private static final long RING = SLOTS + Long.BYTES * SLOT_COUNT;

  // The words before a filter.
  private static final int WRITE = 0;
  private static final int SHARD = 8;
  private static final int DIGEST = 16;
  private static final int LENGTH = 24;
  private static final int HEADER_BYTES = 32;

  private final MemorySegment memory;
  private final long ringBytes;

  /** Reads the memory of a {@link Writer}. */
  public StageFilters(MemorySegment memory) {
    this.memory = memory;
    ringBytes = memory.byteSize() - RING;
  }

  /** Whether it is certain that a staged change does not have the key of this hash. */
  public boolean lacks(CopyId shard, Change change, long hash) {
    try {
      long start = (long) WORD.getVolatile(memory, slotOf(change.write(), shard));
      if (word(start + WRITE) != change.write()
          || word(start + SHARD) != asWord(shard)
          || word(start + DIGEST) != change.manifest().digest()) {
        return false;
      }
      int length = (int) word(start + LENGTH);
      long bits = word(start + HEADER_BYTES + BloomFilter.wordAt(length, hash));
      VarHandle.loadLoadFence();
      return !BloomFilter.mayHold(bits, hash) && head() - start <= ringBytes;
    } catch (IllegalStateException unmapped) {
      return false;
    }
  }

  private long head() {
    return (long) WORD.getVolatile(memory, HEAD);
  }

  private long word(long position) {
    return memory.get(LONG, RING + Math.floorMod(position, ringBytes));
  }

  /** The shards of one write to a table never share a slot. */
  private static long slotOf(long write, CopyId shard) {
    return SLOTS + Long.BYTES * (Hash.of(write, shard.table(), 0) + shard.shard() & SLOT_COUNT - 1);
  }

  private static long asWord(CopyId shard) {
    return (long) shard.table() << Integer.SIZE | shard.shard();
  }

  /** The node's end. */
  public static final class Writer {
    private final MemoryFile file;
    private final StageFilters ring;

    private Writer(MemoryFile file) {
      this.file = file;
      ring = new StageFilters(file.memory());
      // An unused slot holds 0, which must count as overwritten.
      WORD.setVolatile(ring.memory, HEAD, 2 * ring.ringBytes);
    }

    /** Empty where the system cannot share memory. */
    public static Optional<Writer> create(long bytes) {
      return MemoryFile.create(RING + (bytes + HEADER_BYTES & -Long.BYTES)).map(Writer::new);
    }

    public MemoryFile.Name name() {
      return file.name();
    }

    /** Shows the keys of exactly the chunks that a manifest sums up, unless they are too many. */
    public void add(long write, CopyId shard, Manifest manifest, List<PackedBatch> chunks) {
      long rows = chunks.stream().mapToLong(PackedBatch::rows).sum();
      long bytes = Long.BYTES * (1 + rows * BITS_A_KEY / Long.SIZE);
      if (HEADER_BYTES + bytes > Math.min(ring.ringBytes, Integer.MAX_VALUE / 2)) {
        return;
      }
      byte[] filter = new byte[(int) bytes];
      for (PackedBatch chunk : chunks) {
        addAll(chunk.keyHashes(), filter);
      }
      byte[] header = new byte[HEADER_BYTES];
      Bytes.setLong(header, WRITE, write);
      Bytes.setLong(header, SHARD, asWord(shard));
      Bytes.setLong(header, DIGEST, manifest.digest());
      Bytes.setLong(header, LENGTH, filter.length);
      append(slotOf(write, shard), header, filter);
    }

    private static void addAll(long[] hashes, byte[] filter) {
      for (long hash : hashes) {
        BloomFilter.add(filter, hash);
      }
    }

    private synchronized void append(long slot, byte[] header, byte[] filter) {
      long start = ring.head();
      WORD.setVolatile(ring.memory, HEAD, start + header.length + filter.length);
      VarHandle.fullFence();
      copy(header, start);
      copy(filter, start + header.length);
      WORD.setVolatile(ring.memory, slot, start);
    }

    private void copy(byte[] bytes, long position) {
      long at = position % ring.ringBytes;
      int first = (int) Math.min(bytes.length, ring.ringBytes - at);
      MemorySegment.copy(bytes, 0, ring.memory, JAVA_BYTE, RING + at, first);
      MemorySegment.copy(bytes, first, ring.memory, JAVA_BYTE, RING, bytes.length - first);
    }
  }
}
