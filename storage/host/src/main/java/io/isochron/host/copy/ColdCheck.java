package io.isochron.host.copy;

import io.isochron.catalog.state.ColdRange;
import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;

/** Compares cold files with the versions that they should hold. It waits for the cold store. */
public interface ColdCheck {
  /**
   * Throws {@code DAMAGED} unless a range's files hold exactly those of a scan's versions that
   * ended.
   */
  void confirm(CopyId id, Scan scan, ColdRange range, BatchCursor versions);
}
