package io.isochron.coordinator.write;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Bytes;

/**
 * Changes that a later one of their key and round replaces, in a table with {@code newer_by}. They
 * change no row, but only the commit can tell which of them were late. No chunk has a key twice, so
 * each is staged under its key and a suffix. That sorts right after the key, and lets one key's
 * changes fill several pages of a read.
 *
 * @param round the first sequence of the chunks that have the changes which replace them
 * @param changes in order; those that cannot be late are given as deletes
 */
record Superseded(int round, Batch changes) {
  /** The round, and the change's number in it. */
  private static final int SUFFIX_BYTES = Long.BYTES;

  /** The changes as they are staged, numbered from {@code first} on. */
  Batch staged(int first) {
    BytesVector keys = changes.keys();
    BytesVector longer = new BytesVector(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      int length = keys.length(row);
      int at = longer.appendRoom(length + SUFFIX_BYTES);
      System.arraycopy(keys.data(), keys.start(row), longer.data(), at, length);
      Bytes.setBigEndian(longer.data(), at + length, (long) round << Integer.SIZE | (first + row));
    }
    return changes.with(ColumnIds.KEY, longer);
  }

  /** Those of a chunk's rows, of which there are some, that may be late. */
  static Superseded read(Batch staged) {
    LongVector ops = staged.longs(ColumnIds.OP);
    Batch upserts = staged.filter(row -> ops.get(row) == ColumnIds.UPSERT);
    BytesVector longer = upserts.keys();
    BytesVector keys = new BytesVector(upserts.rows());
    for (int row = 0; row < upserts.rows(); row++) {
      keys.append(longer.data(), longer.start(row), longer.length(row) - SUFFIX_BYTES);
    }
    long suffix = Bytes.getBigEndian(staged.keys().data(), staged.keys().end(0) - SUFFIX_BYTES);
    return new Superseded((int) (suffix >>> Integer.SIZE), upserts.with(ColumnIds.KEY, keys));
  }
}
