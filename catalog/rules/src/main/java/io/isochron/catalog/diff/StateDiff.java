package io.isochron.catalog.diff;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import java.util.List;

/**
 * What changed from one state to the next. It follows from the records' declarations, as their
 * codecs do, so a new rule or component needs nothing here. States share what did not change, and
 * that is never looked into.
 */
public final class StateDiff {
  private static final Differ STATE = Differ.of(CatalogState.class);

  private StateDiff() {}

  /** Adds the rows that new changes carry to {@code rows}, and writes all else to {@code out}. */
  public static void write(
      CatalogState before, CatalogState after, ByteSink out, List<byte[]> rows) {
    STATE.write(before, after, new Differ.Out(out, rows));
  }

  public static CatalogState apply(CatalogState before, ByteSource in, List<byte[]> rows) {
    return (CatalogState) STATE.apply(before, new Differ.In(in, rows.iterator()));
  }
}
