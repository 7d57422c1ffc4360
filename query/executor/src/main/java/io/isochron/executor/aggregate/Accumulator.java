package io.isochron.executor.aggregate;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.executor.rows.Rows;

/** The state of one aggregate call for many groups, numbered from 0. One thread at a time. */
public interface Accumulator {
  /** Makes room for so many groups, at least as many as before. */
  void grow(int groups);

  /** Adds each row {@code from} up to {@code to} to the group that {@code groups} gives for it. */
  void add(int[] groups, Rows arguments, int from, int to);

  /** Appends a group's result. More rows may be added afterwards. */
  void appendResult(int group, Vector out);

  /** Roughly the memory that the state takes. */
  long byteSize();

  /** An accumulator whose groups can be begun on engine nodes and finished in the gateway. */
  interface Mergeable extends Accumulator {
    void save(int group, ByteSink out);

    /** Adds to a group what another accumulator of the same call has saved. */
    void merge(int group, ByteSource in);
  }

  /** An accumulator from whose groups rows can be taken again, as {@link GroupSummary} does. */
  interface Invertible extends Mergeable {
    /** Takes from a group what another accumulator has saved of some of the same rows. */
    void subtract(int group, ByteSource in);

    /** Whether some group's result is no longer known, after a subtraction. */
    default boolean isExhausted() {
      return false;
    }
  }
}
