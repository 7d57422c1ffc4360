package io.isochron.executor.context;

import io.isochron.executor.rows.RowCursor;

/** Another gateway, which has offered to compute a slice of a report. */
public interface Peer {
  String name();

  /** Starts the slice, and returns at once. Reading its rows may fail for any reason. */
  RowCursor start(Slice slice);
}
