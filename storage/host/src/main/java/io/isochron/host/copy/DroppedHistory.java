package io.isochron.host.copy;

import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;

/**
 * What this node's copies had dropped for the cold store before this run, whether or not the
 * catalog still knows of it. Every call blocks.
 */
public interface DroppedHistory {
  /** The oldest delta from which {@link #scan} has every version of a copy with this floor. */
  long reach(CopyId id, long floor);

  /**
   * Scans a copy as if it had dropped nothing. The cursor throws {@code NODE_UNREACHABLE} while the
   * cold store is away, and {@code DAMAGED} if a file is gone.
   */
  BatchCursor scan(CopyId id, Copy copy, Scan scan);

  /** For when the copies follow a recovered catalog, whose deltas may be others. */
  void forget();
}
