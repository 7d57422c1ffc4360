package io.isochron.core.packed;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A batch in its packed form, read where it lies. Thread-safe. The bytes carry no checksum and are
 * trusted, so whoever stores or sends them must verify them first.
 */
public final class PackedBatch {
  private static final int CACHE_LINE_BYTES = 64;

  private final byte[] bytes;
  private final int rows;
  private final int[] ids;

  /** Where each column begins, with its length. */
  private final int[] starts;

  private PackedBatch(ByteSource in) {
    bytes = in.array();
    rows = Math.toIntExact(in.readUnsigned());
    ids = new int[in.readCount()];
    starts = new int[ids.length];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = (int) in.readUnsigned();
      starts[i] = in.position();
      in.skip(in.readInt());
    }
  }

  public static byte[] pack(Batch batch) {
    ByteSink out = new ByteSink((int) (batch.byteSize() / 2) + 16 * batch.ids().length);
    pack(batch, out);
    return out.toArray();
  }

  public static void pack(Batch batch, ByteSink out) {
    Scratch scratch = new Scratch();
    IntConsumer columns =
        i -> {
          invariant(batch.vectors()[i].size() == batch.rows(), "a batch's vectors are of its size");
          PackedVector.pack(batch.vectors()[i], scratch, out);
        };
    pack(batch.rows(), batch.ids(), columns, out);
  }

  /** Has each column in turn written to {@code out} as a {@link PackedVector}. */
  public static void pack(int rows, int[] ids, IntConsumer columns, ByteSink out) {
    out.writeUnsigned(rows);
    out.writeUnsigned(ids.length);
    for (int i = 0; i < ids.length; i++) {
      out.writeUnsigned(ids[i]);
      int at = out.extend(Integer.BYTES);
      columns.accept(i);
      Bytes.setInt(out.array(), at, out.size() - at - Integer.BYTES);
    }
  }

  /** Passes over one packed batch, and keeps the source's array without copying it. */
  public static PackedBatch wrap(ByteSource in) {
    return new PackedBatch(in);
  }

  public int rows() {
    return rows;
  }

  /** Ascending. The caller must not change them. */
  public int[] ids() {
    return ids;
  }

  public Batch unpack() {
    return unpack(ids);
  }

  /** Those of the wanted columns that this batch has. */
  public Batch unpack(int[] wantedIds) {
    int[] kept =
        Arrays.equals(wantedIds, ids)
            ? ids
            : IntStream.of(wantedIds).filter(id -> indexOf(id) >= 0).sorted().toArray();
    Vector[] vectors = new Vector[kept.length];
    Arrays.setAll(vectors, i -> column(indexOf(kept[i])).unpack());
    return new Batch(rows, kept, vectors);
  }

  /** In a batch sorted by KEY, the first row with this key; negative if there is none. */
  public int find(byte[] key) {
    return keys().find(key);
  }

  /** The {@link Hash} of each row's KEY. */
  public long[] keyHashes() {
    PackedVector keys = keys();
    long[] hashes = new long[rows];
    if (keys.numberLength() == Long.BYTES) {
      keys.numbers(0, rows, hashes);
      for (int row = 0; row < rows; row++) {
        hashes[row] = Hash.ofWord(Long.reverseBytes(hashes[row] ^ Long.MIN_VALUE));
      }
    } else {
      Arrays.setAll(hashes, ((BytesVector) keys.unpack())::hash);
    }
    return hashes;
  }

  PackedVector keys() {
    return column(indexOf(ColumnIds.KEY));
  }

  /** In a batch sorted by KEY, the first row whose key is not less than this one. */
  public int lowerBound(byte[] key) {
    PackedVector keys = column(indexOf(ColumnIds.KEY));
    int low = 0;
    for (int high = rows; low < high; ) {
      int middle = (low + high) >>> 1;
      if (((BytesVector) keys.select(new int[] {middle}, 1)).compare(0, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Some rows, in ascending order, with those of the wanted columns that this batch has. */
  public Batch select(int[] selection, int[] wantedIds) {
    int[] kept = IntStream.of(wantedIds).filter(id -> indexOf(id) >= 0).sorted().toArray();
    Vector[] vectors = new Vector[kept.length];
    Arrays.setAll(vectors, i -> column(indexOf(kept[i])).select(selection, selection.length));
    return new Batch(selection.length, kept, vectors);
  }

  /** A batch of one row, with every column. */
  public Batch row(int row) {
    int[] selection = {Objects.checkIndex(row, rows)};
    Vector[] vectors = new Vector[ids.length];
    Arrays.setAll(vectors, i -> column(i).select(selection, 1));
    return new Batch(1, ids, vectors);
  }

  /**
   * Loads about the bytes of some rows into the cache, all misses at once. The result means
   * nothing.
   */
  int touch(int from, int to) {
    int sum = 0;
    for (int start : starts) {
      sum += touch(start, from, to);
    }
    return sum;
  }

  /** The same for their keys alone. */
  int touchKeys(int from, int to) {
    return touch(starts[indexOf(ColumnIds.KEY)], from, to);
  }

  private int touch(int start, int from, int to) {
    long length = Bytes.getInt(bytes, start);
    int end = start + (int) (length * to / rows);
    int sum = bytes[end];
    for (int at = start + (int) (length * from / rows); at < end; at += CACHE_LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }

  private int indexOf(int id) {
    return Arrays.binarySearch(ids, id);
  }

  /** By its position among {@link #ids}. */
  PackedVector column(int index) {
    int from = starts[index] + Integer.BYTES;
    ByteSource in = new ByteSource(bytes, from, from + Bytes.getInt(bytes, starts[index]));
    return PackedVector.wrap(in, rows, ColumnIds.holdsBytes(ids[index]));
  }
}
