package io.isochron.executor.context;

import io.isochron.core.batch.Vector;
import io.isochron.engine.Scan;
import java.util.List;
import java.util.Map;

/**
 * A read that probably finds few rows, and so is worth trying as a lookup before it is scanned.
 *
 * @param scan of one delta, in order, with SYS_FROM and KEY
 * @param fixesPrefix whether the scan's keys all have one first column; if not, it needs an index
 * @param values of the columns that it fixes, by their ids
 */
public record FewRows(
    Scan scan, List<Integer> shards, boolean fixesPrefix, Map<Integer, Vector> values) {
  /** Its part in some of its shards. */
  public FewRows in(List<Integer> some) {
    return new FewRows(scan, some, fixesPrefix, values);
  }
}
