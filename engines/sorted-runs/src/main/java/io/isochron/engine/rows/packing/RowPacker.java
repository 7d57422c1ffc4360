package io.isochron.engine.rows.packing;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Packs batches of entries as groups of rows, a column at a time, in buffers that it reuses. */
public final class RowPacker {
  /** A row with more bytes of strings than this is a group of its own. */
  public static final int LARGE_ROW_BYTES = 64 << 10;

  /** About what the rows of a group take at most. */
  private static final int GROUP_BYTES = 2 << 20;

  /** A column is sparse if less than one version in so many has it... */
  private static final int SPARSE_SHARE = 3;

  /** ...or too few to pay for its place in the frame. */
  private static final int LEAST_DENSE_ROWS = 8;

  private final ColumnPacker head = new ColumnPacker();
  private final ColumnPacker body = new ColumnPacker();
  private final SparseEncoder sparseEncoder = new SparseEncoder();
  private byte[] data = Bytes.EMPTY;
  private int[] widths = {};
  private int[] sizes = {};
  private int[] starts = {};
  private int[] bodies = {};
  private long[] hashes = {};
  private long[] upserts = {};

  /**
   * Hands over the groups of a batch that is in order of key and then SYS_FROM. If it lacks them,
   * SYS_FROM is {@code delta}, SYS_TO is CURRENT and OP is UPSERT.
   */
  public void pack(Batch entries, long delta, Consumer<PackedRows> out) {
    measure(entries);
    long perRow = fitsOneGroup(entries) ? 0 : (long) Long.BYTES * entries.ids().length;
    for (int from = 0, to; from < entries.rows(); from = to) {
      int widest = widths[from];
      long bytes = perRow + widest;
      int limit = widest > LARGE_ROW_BYTES ? from + 1 : Math.min(entries.rows(), from + Batch.ROWS);
      for (to = from + 1;
          to < limit && bytes < GROUP_BYTES && widths[to] <= LARGE_ROW_BYTES;
          to++) {
        widest = Math.max(widest, widths[to]);
        bytes += perRow + widths[to];
      }
      out.accept(
          widest > LARGE_ROW_BYTES
              ? packLarge(entries, from, delta)
              : packGroup(entries.slice(from, to), delta, widest));
    }
  }

  /** As {@link #pack} for entries that have their SYS_FROM, but the groups may be kept. */
  public List<PackedRows> packToKeep(Batch entries) {
    List<PackedRows> groups = new ArrayList<>();
    pack(
        entries,
        0,
        rows -> {
          groups.add(
              new PackedRows(
                  rows.frame(),
                  rows.data(),
                  rows.starts().clone(),
                  rows.keys(),
                  rows.hashes().clone()));
          data = Bytes.EMPTY;
        });
    return groups;
  }

  /** A column takes a word a row at most, and if it is dense a third of the rows have it. */
  private static boolean fitsOneGroup(Batch entries) {
    long bytes = entries.byteSize() + (long) Long.BYTES * entries.rows() * entries.ids().length;
    if (bytes <= GROUP_BYTES) {
      return true;
    }
    bytes = 0;
    for (Vector vector : entries.vectors()) {
      long present = 0;
      for (int first = 0; first < entries.rows(); first += Long.SIZE) {
        present += Long.bitCount(vector.presentBits(first));
      }
      bytes += Long.BYTES * Math.min(entries.rows(), SPARSE_SHARE * present);
      if (vector instanceof BytesVector strings && entries.rows() > 0) {
        bytes += strings.end(entries.rows() - 1) - strings.start(0);
      }
    }
    return bytes <= GROUP_BYTES;
  }

  /** Packs a row by itself and with one copy, since it may be a good part of the heap. */
  private PackedRows packLarge(Batch entries, int row, long delta) {
    int firstValue = ColumnIds.firstValue(entries.ids());
    Batch alone = entries.project(Arrays.copyOf(entries.ids(), firstValue)).slice(row, row + 1);
    int widest = widths[row];
    PackedRows bare = packGroup(alone, delta, widest);
    int headBytes = bare.starts()[1];
    ByteSink bytes =
        new ByteSink(
            headBytes + widest + 2 * Varints.MOST_BYTES * entries.ids().length + Frame.SLACK);
    bytes.extend(headBytes);
    RowCodec.encode(entries, row, bytes);
    int[] ids =
        IntStream.of(entries.ids())
            .skip(firstValue)
            .filter(id -> !entries.column(id).isNull(row))
            .toArray();
    Frame empty = bare.frame();
    Frame frame =
        new Frame(
            1,
            widest,
            headBytes,
            Field.constant(bytes.size() - headBytes),
            empty.deletion(),
            empty.from(),
            empty.to(),
            empty.key(),
            0,
            List.of(),
            ids);
    return new PackedRows(
        frame, bytes.array(), new int[] {0, bytes.size()}, bare.keys(), bare.hashes());
  }

  /** Packs a batch as one group, whatever its size. */
  public PackedRows packWhole(Batch entries) {
    measure(entries);
    return packGroup(entries, 0, Arrays.stream(widths, 0, entries.rows()).max().orElseThrow());
  }

  private void measure(Batch entries) {
    int rows = entries.rows();
    if (widths.length < rows) {
      int capacity = Bytes.grown(widths.length, rows);
      widths = new int[capacity];
      sizes = new int[capacity];
      starts = new int[capacity + 1];
      bodies = new int[capacity];
      hashes = new long[capacity];
      upserts = new long[capacity];
    }
    int[] sums = widths;
    Arrays.fill(sums, 0, rows, 0);
    for (Vector vector : entries.vectors()) {
      if (vector instanceof BytesVector strings) {
        int[] offsets = strings.offsets();
        for (int row = 0; row < rows; row++) {
          sums[row] += offsets[row + 1] - offsets[row];
        }
      }
    }
  }

  private PackedRows packGroup(Batch entries, long delta, int widest) {
    int rows = entries.rows();
    head.begin(rows);
    body.begin(rows);
    Field deletion = addToHead(entries, ColumnIds.OP, ColumnIds.UPSERT);
    Field from = addToHead(entries, ColumnIds.SYS_FROM, delta);
    Field to = addToHead(entries, ColumnIds.SYS_TO, ColumnIds.CURRENT);
    Form key = head.addKeys(entries.keys());
    List<SparseEncoder.Column> sparse = new ArrayList<>();
    List<Frame.Column> dense = addValues(entries, findUpserts(entries), sparse);
    int[] sparseIds = new int[sparse.size()];
    Arrays.setAll(sparseIds, i -> sparse.get(i).id());
    if (!sparse.isEmpty()) {
      body.tails.add(sparseEncoder.encode(sparse, rows));
    }
    Field size = addSizes(rows);
    // A row takes a byte even if all its fields are constant, so that rows can be counted.
    int headBytes = Math.max(1, head.fields.bytes());
    assemble(rows, headBytes);
    BytesVector keys = entries.keys();
    for (int row = 0; row < rows; row++) {
      hashes[row] = keys.hash(row);
    }
    Frame frame =
        new Frame(
            rows,
            widest,
            headBytes,
            size,
            deletion,
            from,
            to,
            key,
            body.fields.bytes(),
            dense,
            sparseIds);
    return new PackedRows(frame, data, starts, keys, hashes);
  }

  private Field addToHead(Batch entries, int id, long ifAbsent) {
    return entries.has(id) ? head.fields.add(entries.longs(id).values()) : Field.constant(ifAbsent);
  }

  /** Sets {@link #upserts} to all ones for each row that has a body, and returns a bit for each. */
  private long[] findUpserts(Batch entries) {
    int rows = entries.rows();
    Arrays.fill(upserts, 0, rows, -1);
    if (entries.has(ColumnIds.OP)) {
      long[] ops = entries.longs(ColumnIds.OP).values();
      for (int row = 0; row < rows; row++) {
        upserts[row] = ops[row] - ColumnIds.DELETE;
      }
    }
    long[] bitmap = new long[Math.ceilDiv(rows, Long.SIZE)];
    for (int word = 0; word < bitmap.length; word++) {
      long bits = 0;
      for (int row = Long.SIZE * word, end = Math.min(rows, row + Long.SIZE); row < end; row++) {
        bits |= upserts[row] & 1L << row;
      }
      bitmap[word] = bits;
    }
    return bitmap;
  }

  /** Adds the dense columns to the body, and lists the sparse ones. */
  private List<Frame.Column> addValues(
      Batch entries, long[] versions, List<SparseEncoder.Column> sparse) {
    int leastDense = Math.max(LEAST_DENSE_ROWS, count(versions) / SPARSE_SHARE);
    List<Frame.Column> dense = new ArrayList<>();
    long[] before = {};
    int nullBit = Frame.NEVER_NULL;
    int[] ids = entries.ids();
    for (int i = ColumnIds.firstValue(ids); i < ids.length; i++) {
      Vector column = entries.vectors()[i];
      long[] present = column.mayHaveNulls() ? present(column, versions) : versions;
      int count = count(present);
      if (count >= leastDense) {
        // Neighbours that are NULL in the same rows share their bit.
        if (!Arrays.equals(present, before)) {
          body.expect(present);
          nullBit = Arrays.equals(present, versions) ? Frame.NEVER_NULL : body.addNullBit();
          before = present;
        }
        dense.add(new Frame.Column(ids[i], nullBit, body.addValues(column)));
      } else if (count > 0) {
        sparse.add(new SparseEncoder.Column(ids[i], column, present));
      }
    }
    return dense;
  }

  private static long[] present(Vector column, long[] versions) {
    long[] present = new long[versions.length];
    for (int word = 0; word < present.length; word++) {
      present[word] = column.presentBits(Long.SIZE * word) & versions[word];
    }
    return present;
  }

  private static int count(long[] bitmap) {
    int count = 0;
    for (long bits : bitmap) {
      count += Long.bitCount(bits);
    }
    return count;
  }

  private Field addSizes(int rows) {
    int bodyBytes = body.fields.bytes();
    for (int row = 0; row < rows; row++) {
      sizes[row] = bodyBytes & (int) upserts[row];
    }
    head.tails.forEach(tail -> tail.addSizes(sizes, rows));
    body.tails.forEach(tail -> tail.addSizes(sizes, rows));
    return head.addSizes(sizes);
  }

  /** Tails go first, since they are written in whole words and spoil what follows them. */
  private void assemble(int rows, int headBytes) {
    int end = 0;
    for (int row = 0; row < rows; row++) {
      end += headBytes + sizes[row];
      starts[row + 1] = end;
    }
    int bodyBytes = body.fields.bytes();
    if (data.length < end + bodyBytes + 2 * Frame.SLACK) {
      data = new byte[end + end / 8 + bodyBytes + 2 * Frame.SLACK];
    }
    Tail key = head.tails.isEmpty() ? null : head.tails.getFirst();
    Tail first = body.tails.isEmpty() ? null : body.tails.getFirst();
    Tail[] others = body.tails.stream().skip(1).toArray(Tail[]::new);
    for (int row = 0; row < rows; row++) {
      int at = starts[row] + headBytes;
      at = key == null ? at : key.write(row, data, at);
      // A deletion's body is written past the last row, which saves a branch.
      int hasBody = (int) upserts[row];
      bodies[row] = at & hasBody | end & ~hasBody;
      at += bodyBytes & hasBody;
      at = first == null ? at : first.write(row, data, at);
      for (Tail tail : others) {
        at = tail.write(row, data, at);
      }
    }
    head.fields.writeTo(data, starts);
    body.fields.writeTo(data, bodies);
  }
}
