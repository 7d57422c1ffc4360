package io.isochron.core.batch;

import io.isochron.core.bytes.ByteSource;

/**
 * Builds a batch of SYS_FROM and some value columns, a row at a time and up to a size. A row's
 * values may come in any order, and its NULLs cost nothing. One thread.
 */
public final class RowGatherer {
  /** What a row takes in each vector, even as a NULL. */
  private static final int CELL_BYTES = Long.BYTES;

  private final int[] ids;
  private final long mostBytes;
  private final int mostRows;

  /** By id, a value column's place; or 0, which is that of SYS_FROM, if it is not wanted. */
  private final int[] places;

  /** Only the values, without the NULLs. */
  private final Vector[] values;

  /** For each column, a bit for each row that has a value. */
  private final long[][] present;

  private int row = -1;
  private long bytes;

  /** For up to so many rows of these value columns, which ascend. It takes at least one. */
  public RowGatherer(int[] columns, int rows, long mostBytes) {
    ids = ColumnIds.union(columns, ColumnIds.SYS_FROM);
    this.mostBytes = mostBytes;
    mostRows = (int) Math.min(rows, mostBytes / ((long) CELL_BYTES * ids.length) + 1);
    places = new int[ids[ids.length - 1] + 1];
    for (int i = ColumnIds.firstValue(ids); i < ids.length; i++) {
      places[ids[i]] = i;
    }
    values = Batch.newVectors(ids, mostRows);
    present = new long[ids.length][Math.ceilDiv(mostRows, Long.SIZE)];
  }

  public int rows() {
    return row + 1;
  }

  /** How many more rows it may take, if their strings are short. */
  public int room() {
    return rows() > 0 && bytes >= mostBytes ? 0 : mostRows - rows();
  }

  /** Begins the next row, for which there must be {@link #room}. */
  public void begin(long sysFrom) {
    row++;
    bytes += (long) CELL_BYTES * ids.length;
    ((LongVector) values[0]).append(sysFrom);
  }

  public boolean wants(int id) {
    return id < places.length && places[id] != 0;
  }

  /** Gives the row its value in a column, unless that is not wanted. */
  public void add(int id, long value) {
    if (wants(id)) {
      ((LongVector) marked(id)).append(value);
    }
  }

  public void add(int id, byte[] data, int from, int length) {
    if (wants(id)) {
      ((BytesVector) marked(id)).append(data, from, length);
      bytes += length;
    }
  }

  /** Gives it values as {@link RowCodec} writes them. */
  public void addAll(ByteSource in) {
    while (in.remaining() > 0) {
      int id = (int) in.readUnsigned();
      if (id >= places.length) {
        return;
      } else if (ColumnIds.holdsBytes(id)) {
        int length = in.readCount();
        add(id, in.array(), in.skip(length), length);
      } else {
        add(id, in.readSigned());
      }
    }
  }

  /** Adds a whole row. */
  public void add(StoredRow whole) {
    begin(whole.sysFrom());
    addAll(new ByteSource(whole.values()));
  }

  private Vector marked(int id) {
    present[places[id]][row >>> 6] |= 1L << row;
    return values[places[id]];
  }

  /** The rows. Nothing may be added afterwards. */
  public Batch finish() {
    for (int i = 1; i < ids.length; i++) {
      values[i].spread(0, present[i], rows());
    }
    return new Batch(rows(), ids, values);
  }
}
