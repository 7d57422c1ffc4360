package io.isochron.engine.memory;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.RowGatherer;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.ByteSink;
import io.isochron.engine.rows.packing.FlatFrame;
import io.isochron.engine.rows.packing.Frame;
import org.jspecify.annotations.Nullable;

/** Holds a copy of one entry of a run at a time. One thread. */
final class RowReader {
  /** Enough for any head, and for most whole rows. */
  private static final int GLANCE_BYTES = 64;

  private static final byte[] NONE = {};

  // Most runs lack what is sought, so nothing is allocated before a row is loaded.
  private byte[] row = NONE;
  private @Nullable ByteSink buffer;
  private @Nullable FlatFrame frame;
  private int body;

  /** Returns the entry's size. The buckets follow the rows, so there is always enough to read. */
  int load(HashedRun run, HashIndex index, FlatFrame itsFrame, int offset) {
    copy(run, index.rowsAt() + offset, GLANCE_BYTES);
    int size = itsFrame.rowBytes(row);
    if (size > GLANCE_BYTES) {
      copy(run, index.rowsAt() + offset, size);
    }
    frame = itsFrame;
    buffer = buffer == null ? new ByteSink(192) : buffer;
    body = itsFrame.unpackKey(row, buffer);
    return size;
  }

  private void copy(HashedRun run, long position, int size) {
    row = row.length >= size + Frame.SLACK ? row : new byte[size + Frame.SLACK];
    run.read(position, row, size);
  }

  boolean hasKey(byte[] key) {
    return FlatFrame.isKey(requireNonNull(buffer), key);
  }

  byte[] key() {
    return FlatFrame.key(requireNonNull(buffer));
  }

  long sysFrom() {
    return requireNonNull(frame).sysFrom(row);
  }

  /** Adds the entry as a gatherer's next row. The key cannot be asked for afterwards. */
  void addTo(RowGatherer out) {
    FlatFrame its = requireNonNull(frame);
    if (its.isDeletion(row)) {
      out.add(StoredRow.ABSENT);
    } else {
      out.begin(its.sysFrom(row));
      its.addValues(row, body, requireNonNull(buffer), out);
    }
  }

  /** The key cannot be asked for afterwards. */
  StoredRow stored() {
    FlatFrame its = requireNonNull(frame);
    return its.isDeletion(row)
        ? StoredRow.ABSENT
        : new StoredRow(its.sysFrom(row), its.values(row, body, requireNonNull(buffer)));
  }
}
