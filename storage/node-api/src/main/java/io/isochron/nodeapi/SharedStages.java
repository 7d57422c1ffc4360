package io.isochron.nodeapi;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.BloomFilter;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.MemoryFile;
import io.isochron.engine.CopyId;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's latest large stages, as the gateways on its machine read them from a commit until its
 * apply. One ring has a filter of each stage's keys, and a larger one its chunks. Thread-safe.
 */
public final class SharedStages {
  /** About one key in a hundred then passes a stage's filter that is not in it... */
  private static final int BITS_A_KEY = 12;

  /** ...and one in five hundred a chunk's, of which a stage has dozens. */
  private static final int BITS_A_KEY_OF_CHUNK = 20;

  /** A reader copies a whole chunk, so larger or more are left to the node. */
  private static final int MOST_CHUNK_BYTES = 1 << 20;

  private static final int MOST_CHUNKS = 512;
  private static final ThreadLocal<byte[]> CHUNK = ThreadLocal.withInitial(() -> Bytes.EMPTY);

  /** Where the two rings are. */
  public record Name(MemoryFile.Name filters, MemoryFile.Name chunks) {}

  /** What a stage does to a key. */
  public sealed interface Finding {}

  /** Its last change to the key, as a batch of one row. */
  public record Changed(Batch change) implements Finding {}

  /** The findings that have no row. */
  public enum NoRow implements Finding {
    UNCHANGED,
    /** Only the node can tell. */
    UNKNOWN
  }

  private final StageRing filters;
  private final StageRing chunks;

  public SharedStages(Name name, Function<MemoryFile.Name, MemorySegment> mapper) {
    filters = new StageRing(mapper.apply(name.filters));
    chunks = new StageRing(mapper.apply(name.chunks));
  }

  /** Does not block. */
  public Finding find(CopyId shard, Change change, byte[] key) {
    long hash = Hash.of(key);
    try {
      long filter = filters.find(shard, change);
      if (filter != StageRing.NONE && !mayHold(filters, filter, hash) && filters.isIntact(filter)) {
        return NoRow.UNCHANGED;
      }
      long record = chunks.find(shard, change);
      return record == StageRing.NONE ? NoRow.UNKNOWN : search(record, change, key, hash);
    } catch (IllegalStateException unmapped) {
      return NoRow.UNKNOWN;
    }
  }

  /** A filter follows a word, whose low half is its length. */
  private static boolean mayHold(StageRing ring, long filter, long hash) {
    int at = BloomFilter.wordAt((int) ring.word(filter), hash);
    return BloomFilter.mayHold(ring.word(filter + Long.BYTES + at), hash);
  }

  private Finding search(long record, Change change, byte[] key, long hash) {
    long filter = record + Long.BYTES;
    long chunk = filter + chunks.word(record);
    for (long left = change.manifest().chunks(); left > 0; left--) {
      long lengths = chunks.word(filter);
      int chunkBytes = (int) (lengths >>> Integer.SIZE);
      if (mayHold(chunks, filter, hash)) {
        PackedBatch batch = copyOf(record, chunk, chunkBytes);
        if (batch == null) {
          return NoRow.UNKNOWN;
        }
        int row = batch.find(key);
        if (row >= 0) {
          return new Changed(batch.row(row));
        }
      }
      filter += Long.BYTES + (int) lengths;
      chunk += StageRing.inWholeWords(chunkBytes);
    }
    return chunks.isIntact(record) ? NoRow.UNCHANGED : NoRow.UNKNOWN;
  }

  private @Nullable PackedBatch copyOf(long record, long chunk, int length) {
    if (!chunks.isIntact(record) || length > MOST_CHUNK_BYTES) {
      return null;
    }
    if (CHUNK.get().length < length) {
      CHUNK.set(new byte[length + length / 4]);
    }
    byte[] bytes = CHUNK.get();
    chunks.read(chunk, bytes, length);
    return chunks.isIntact(record) ? PackedBatch.wrap(new ByteSource(bytes, 0, length)) : null;
  }

  /** The node's end. Its methods take exactly the chunks that a manifest sums up, newest first. */
  public static final class Writer {
    private final StageRing.Writer filters;
    private final StageRing.Writer chunks;

    private Writer(StageRing.Writer filters, StageRing.Writer chunks) {
      this.filters = filters;
      this.chunks = chunks;
    }

    /** Empty where the system cannot share memory. */
    public static Optional<Writer> create(long filterBytes, long chunkBytes) {
      return StageRing.Writer.create(filterBytes)
          .flatMap(
              filters -> StageRing.Writer.create(chunkBytes).map(it -> new Writer(filters, it)));
    }

    public Name name() {
      return new Name(filters.name(), chunks.name());
    }

    /** Shows a stage's filter, and returns what shows its chunks too. */
    public Runnable addFilter(
        long write, CopyId shard, Manifest manifest, List<PackedBatch> stage) {
      long rows = stage.stream().mapToLong(PackedBatch::rows).sum();
      byte[] ofAll = emptyFilter(rows, BITS_A_KEY);
      List<byte[]> parts = new ArrayList<>();
      for (PackedBatch chunk : stage) {
        byte[] own = emptyFilter(chunk.rows(), BITS_A_KEY_OF_CHUNK);
        addAll(chunk.keyHashes(), ofAll, own);
        parts.add(word((long) chunk.array().length << Integer.SIZE | own.length));
        parts.add(own);
      }
      filters.add(write, shard, manifest, List.of(word(ofAll.length), ofAll));

      parts.addFirst(word(parts.stream().mapToLong(part -> part.length).sum()));
      stage.forEach(chunk -> parts.add(chunk.array()));
      return stage.size() > MOST_CHUNKS
          ? () -> {}
          : () -> chunks.add(write, shard, manifest, parts);
    }

    private static byte[] emptyFilter(long keys, int bitsAKey) {
      return new byte[Math.toIntExact(Long.BYTES * (1 + keys * bitsAKey / Long.SIZE))];
    }

    private static void addAll(long[] hashes, byte[] one, byte[] other) {
      for (long hash : hashes) {
        BloomFilter.add(one, hash);
        BloomFilter.add(other, hash);
      }
    }

    private static byte[] word(long value) {
      byte[] bytes = new byte[Long.BYTES];
      Bytes.setLong(bytes, 0, value);
      return bytes;
    }
  }
}
