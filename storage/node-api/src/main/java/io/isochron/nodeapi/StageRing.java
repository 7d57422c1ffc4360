package io.isochron.nodeapi;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import io.isochron.core.run.MemoryFile;
import io.isochron.engine.CopyId;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Optional;

/**
 * A record for each of a node's latest stages of a shard, in memory that the gateways on its
 * machine map. Records are overwritten without asking anyone. The writer first shows how far it
 * will write, and a reader looks at that last. Thread-safe.
 */
final class StageRing {
  static final long NONE = -1;

  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(LITTLE_ENDIAN);
  private static final VarHandle WORD = LONG.varHandle();

  /** The count of all bytes that the writer has put in the ring, or is about to. */
  private static final long HEAD = 0;

  /** Each slot has the position of the last record that was given it. */
  private static final long SLOTS = 64;

  private static final int SLOT_COUNT = 1 << 14;
  private static final long RING = SLOTS + Long.BYTES * SLOT_COUNT;

  // The words before a record.
  private static final int WRITE = 0;
  private static final int SHARD = 8;
  private static final int DIGEST = 16;
  private static final int HEADER_BYTES = 24;

  private final MemorySegment memory;
  private final long ringBytes;

  StageRing(MemorySegment memory) {
    this.memory = memory;
    ringBytes = memory.byteSize() - RING;
  }

  /** Where a change's record begins, or {@link #NONE}. Nothing counts until {@link #isIntact}. */
  long find(CopyId shard, Change change) {
    long start = (long) WORD.getVolatile(memory, slotOf(change.write(), shard));
    return isIntact(start + HEADER_BYTES)
            && word(start + WRITE) == change.write()
            && word(start + SHARD) == asWord(shard)
            && word(start + DIGEST) == change.manifest().digest()
        ? start + HEADER_BYTES
        : NONE;
  }

  /** Any position will do, since it may have come from bytes that were being overwritten. */
  long word(long position) {
    return memory.get(LONG, RING + Math.floorMod(position & -Long.BYTES, ringBytes));
  }

  void read(long position, byte[] into, int length) {
    long at = Math.floorMod(position, ringBytes);
    int first = (int) Math.min(length, ringBytes - at);
    MemorySegment.copy(memory, JAVA_BYTE, RING + at, into, 0, first);
    MemorySegment.copy(memory, JAVA_BYTE, RING, into, first, length - first);
  }

  /** Whether all that has been read of a record so far was the record's. */
  boolean isIntact(long record) {
    VarHandle.loadLoadFence();
    return head() - (record - HEADER_BYTES) <= ringBytes;
  }

  private long head() {
    return (long) WORD.getVolatile(memory, HEAD);
  }

  static long inWholeWords(long bytes) {
    return bytes + Long.BYTES - 1 & -Long.BYTES;
  }

  /** The shards of one write to a table never share a slot. */
  private static long slotOf(long write, CopyId shard) {
    return SLOTS + Long.BYTES * (Hash.of(write, shard.table(), 0) + shard.shard() & SLOT_COUNT - 1);
  }

  private static long asWord(CopyId shard) {
    return (long) shard.table() << Integer.SIZE | shard.shard();
  }

  /** The node's end. */
  static final class Writer {
    private final MemoryFile file;
    private final StageRing ring;

    private Writer(MemoryFile file) {
      this.file = file;
      ring = new StageRing(file.memory());
      // An unused slot holds 0, which must count as overwritten.
      WORD.setVolatile(ring.memory, HEAD, 2 * ring.ringBytes);
    }

    /** Empty where the system cannot share memory. */
    static Optional<Writer> create(long bytes) {
      return MemoryFile.create(RING + inWholeWords(bytes + HEADER_BYTES)).map(Writer::new);
    }

    MemoryFile.Name name() {
      return file.name();
    }

    /** Adds a record, unless it is too large. Each of its parts begins at a whole word. */
    synchronized void add(long write, CopyId shard, Manifest manifest, List<byte[]> parts) {
      long bytes = HEADER_BYTES + parts.stream().mapToLong(it -> inWholeWords(it.length)).sum();
      if (bytes > ring.ringBytes) {
        return;
      }
      byte[] header = new byte[HEADER_BYTES];
      Bytes.setLong(header, WRITE, write);
      Bytes.setLong(header, SHARD, asWord(shard));
      Bytes.setLong(header, DIGEST, manifest.digest());

      long start = ring.head();
      WORD.setVolatile(ring.memory, HEAD, start + bytes);
      VarHandle.fullFence();
      long position = copy(header, start);
      for (byte[] part : parts) {
        position = copy(part, position);
      }
      WORD.setVolatile(ring.memory, slotOf(write, shard), start);
    }

    private long copy(byte[] bytes, long position) {
      long at = position % ring.ringBytes;
      int first = (int) Math.min(bytes.length, ring.ringBytes - at);
      MemorySegment.copy(bytes, 0, ring.memory, JAVA_BYTE, RING + at, first);
      MemorySegment.copy(bytes, first, ring.memory, JAVA_BYTE, RING, bytes.length - first);
      return position + inWholeWords(bytes.length);
    }
  }
}
