package io.isochron.engine.memory;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import io.isochron.core.bytes.Since;
import io.isochron.engine.rows.packing.FlatFrame;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a few megabytes of one run by their keys' hashes. It is built once, in the
 * processor's cache, and so never grows and needs no lock.
 *
 * <p>A bucket is a cache line of slots, and a full one spills into the next. A slot is a tag of ten
 * bits of the hash, and a row's offset. The bucket begins with the low byte of each tag, or zero,
 * so that two words say which slots are worth a look. The other three bytes of each slot follow.
 *
 * @param rowsAt where the rows begin among the run's bytes
 * @param places for each frame, where its rows begin after that, above where it is in the next
 * @param rowBytes where the rows end, or 0 if first columns have no slots
 * @param frames the {@link FlatFrame}s. In shared memory they also follow the buckets.
 */
record HashIndex(
    long rowsAt,
    @Since(4) int rowBytes,
    long bucketsAt,
    int buckets,
    long[] places,
    int frameBytes,
    byte[] frames) {
  static final int BUCKET_BYTES = 64;

  private static final int OFFSET_BITS = 22;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int BUCKET_SLOTS = 16;
  private static final int REST_BYTES = 3;
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** With this many keys in the average bucket, one bucket in ten spills. */
  private static final int BUCKET_KEYS = 12;

  /** Offers the offset of each row that may be of a hash, until one is taken. Says if one was. */
  boolean search(HashedRun run, long hash, IntPredicate takes) {
    for (long bucket = firstBucket(hash); ; bucket = nextBucket(bucket)) {
      long low = run.word(bucket);
      long high = run.word(bucket + Long.BYTES);
      for (int slots = candidates(low, high, hash); slots != 0; slots &= slots - 1) {
        int offset = offset(run, bucket, Integer.numberOfTrailingZeros(slots), hash);
        if (offset >= 0 && takes.test(offset)) {
          return true;
        }
      }
      if (!isFull(high)) {
        return false;
      }
    }
  }

  private long firstBucket(long hash) {
    return bucketsAt + (long) BUCKET_BYTES * home(hash, buckets);
  }

  private long nextBucket(long bucket) {
    long next = bucket + BUCKET_BYTES;
    return next == framesAt() ? bucketsAt : next;
  }

  /** A bit for each slot that may be of a hash, given a bucket's first two words. */
  private static int candidates(long low, long high, long hash) {
    long wanted = (tag(hash) & 0xFF) * EACH_BYTE;
    return zeroBytes(low ^ wanted) | zeroBytes(high ^ wanted) << Long.BYTES;
  }

  private static int zeroBytes(long word) {
    long lowBits = 0x7F * EACH_BYTE;
    long tops = ~((word & lowBits) + lowBits | word | lowBits);
    return (int) (tops * 0x0002040810204081L >>> 56);
  }

  /** Whether a bucket with this second word is full, so that a search goes on to the next. */
  private static boolean isFull(long high) {
    return high >>> 56 != 0;
  }

  /** The offset of a candidate's row, or -1 if the rest of its tag is not that of the hash. */
  private static int offset(HashedRun bytes, long bucket, int slot, long hash) {
    // The last three bytes of a word, which so lies within the bucket.
    int rest = (int) (bytes.word(bucket + restAt(slot) + REST_BYTES - Long.BYTES) >>> 40);
    return rest >>> OFFSET_BITS == tag(hash) >>> Byte.SIZE ? rest & OFFSET_MASK : -1;
  }

  private static int restAt(int slot) {
    return BUCKET_SLOTS + REST_BYTES * slot;
  }

  /** The number of a row's frame. */
  int frameOf(int offset) {
    int found = 0;
    for (int left = places.length; left > 1; left -= left / 2) {
      found += left / 2 & ~(offset - (int) (places[found + left / 2] >>> Integer.SIZE) >> 31);
    }
    return found;
  }

  /** The offset at which a frame's rows end. */
  int endOfRows(int number) {
    return number + 1 < places.length ? (int) (places[number + 1] >>> Integer.SIZE) : rowBytes;
  }

  FlatFrame frame(int number) {
    return new FlatFrame(frames, frameStart(number));
  }

  int frameStart(int number) {
    return (int) places[number];
  }

  int frameLength(int number) {
    return (number + 1 < places.length ? frameStart(number + 1) : frameBytes) - frameStart(number);
  }

  long framesAt() {
    return bucketsAt + (long) BUCKET_BYTES * buckets;
  }

  HashIndex withoutFrames() {
    return new HashIndex(rowsAt, rowBytes, bucketsAt, buckets, places, frameBytes, Bytes.EMPTY);
  }

  /** Its low byte is never zero. It leaves out the top six bits, which a shard's keys share. */
  static int tag(long hash) {
    int bits = (int) (hash >>> 48) & 0x3FF;
    return bits | (bits & 0xFF) - 1 >>> 31;
  }

  private static int home(long hash, int buckets) {
    return (int) ((hash & 0xFFFF_FFFFL) * buckets >>> Integer.SIZE);
  }

  /** Collects the rows of one index after another. */
  static final class Builder {
    private final ByteSink frames = new ByteSink(0);
    private final LongVector places = new LongVector(1);

    /** For each key, its slot above the low half of its hash. */
    private final LongVector keys = new LongVector(0);

    private long rowsAt;
    private int rowBytes;
    private byte[] table = Bytes.EMPTY;
    private byte[] counts = Bytes.EMPTY;

    long memoryBytes() {
      return (long) Long.BYTES * keys.values().length + table.length + frames.array().length;
    }

    boolean isEmpty() {
      return places.size() == 0;
    }

    boolean hasRoomFor(PackedRows rows) {
      return isEmpty() || (long) rowBytes + rows.starts()[rows.size()] <= OFFSET_MASK;
    }

    /**
     * Notes rows that are about to be appended at a position, right after the last ones.
     *
     * @param firstWidth that of the key's first column, if each of its values is to get a slot too
     */
    void add(PackedRows rows, long position, @Nullable Integer firstWidth) {
      rowsAt = isEmpty() ? position : rowsAt;
      places.append((long) rowBytes << Integer.SIZE | frames.size());
      FlatFrame.write(rows.frame(), frames);
      if (firstWidth != null) {
        addFirstColumns(rows, firstWidth);
      }
      int count = keys.extend(rows.size());
      long[] out = keys.values();
      long[] hashes = rows.hashes();
      int[] starts = rows.starts();
      for (int row = 0; row < rows.size(); row++) {
        if (rows.endsKey(row)) {
          out[count++] = entry(hashes[row], rowBytes + starts[row]);
        }
      }
      keys.truncate(count);
      rowBytes += starts[rows.size()];
    }

    /** These lead to a key's oldest row, so a search must meet them after the keys' own slots. */
    private void addFirstColumns(PackedRows rows, int width) {
      byte[] data = rows.keys().data();
      for (int row = 0, lastFrom = 0, lastTo = 0; row < rows.size(); row++) {
        int from = rows.keys().start(row);
        int to = Sharding.endOfColumn(data, from, rows.keys().end(row), width);
        if (!Arrays.equals(data, from, to, data, lastFrom, lastTo)) {
          keys.append(entry(Hash.of(data, from, to - from), rowBytes + rows.starts()[row]));
          lastFrom = from;
          lastTo = to;
        }
      }
    }

    private static long entry(long hash, int offset) {
      int tag = tag(hash);
      int slot = tag << 24 | tag >>> Byte.SIZE << OFFSET_BITS | offset;
      return (long) slot << Integer.SIZE | hash & 0xFFFF_FFFFL;
    }

    /** Appends the buckets, and begins afresh. */
    HashIndex finish(Blocks bytes, boolean hasFirstColumns) {
      int buckets = keys.size() / BUCKET_KEYS + 1;
      fillTable(buckets);
      int padding = (int) -bytes.size() & BUCKET_BYTES - 1;
      bytes.append(table, 0, padding);
      bytes.charge(frames.size() + places.byteSize());
      HashIndex index =
          new HashIndex(
              rowsAt,
              hasFirstColumns ? rowBytes : 0,
              bytes.size(),
              buckets,
              Arrays.copyOf(places.values(), places.size()),
              frames.size(),
              frames.toArray());
      bytes.append(table, 0, BUCKET_BYTES * buckets);
      if (bytes.areShared()) {
        bytes.append(frames.array(), 0, frames.size());
      }
      frames.truncate(0);
      places.truncate(0);
      keys.truncate(0);
      rowBytes = 0;
      return index;
    }

    /** Later rows go in first, so that a search meets a key's newest row before its others. */
    private void fillTable(int buckets) {
      if (counts.length < buckets) {
        counts = new byte[buckets + buckets / 8];
        table = new byte[BUCKET_BYTES * counts.length];
      } else {
        Arrays.fill(counts, 0, buckets, (byte) 0);
        Arrays.fill(table, 0, BUCKET_BYTES * buckets, (byte) 0);
      }
      long[] in = keys.values();
      for (int i = keys.size() - 1; i >= 0; i--) {
        int bucket = home(in[i], buckets);
        while (counts[bucket] == BUCKET_SLOTS) {
          bucket = bucket + 1 == buckets ? 0 : bucket + 1;
        }
        int slot = counts[bucket]++;
        int rest = BUCKET_BYTES * bucket + restAt(slot);
        table[BUCKET_BYTES * bucket + slot] = (byte) (in[i] >>> 56);
        table[rest] = (byte) (in[i] >>> 32);
        table[rest + 1] = (byte) (in[i] >>> 40);
        table[rest + 2] = (byte) (in[i] >>> 48);
      }
    }
  }
}
