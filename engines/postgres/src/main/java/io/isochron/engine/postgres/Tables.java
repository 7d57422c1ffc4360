package io.isochron.engine.postgres;

import io.isochron.engine.server.Generation;
import io.isochron.engine.server.Layout;
import java.util.List;

/**
 * The qualified names of one copy's two tables.
 *
 * <p>Each table has one row with an empty {@code sys_key}, whose {@code sys_from} is the applied
 * delta. So a table that is truncated, or restored on its own, gives itself away. In the current
 * table that row's {@code sys_rest} is the {@link Layout}; in the history its {@code sys_to} is the
 * floor.
 */
record Tables(String current, String history) {
  /** The condition that picks the row with a table's mark. */
  static final String IS_MARK = "sys_key = ''";

  static Tables of(String namespace, Generation generation) {
    String stem = namespace + "." + generation;
    return new Tables(stem + "_current", stem + "_history");
  }

  List<String> both() {
    return List.of(current, history);
  }
}
