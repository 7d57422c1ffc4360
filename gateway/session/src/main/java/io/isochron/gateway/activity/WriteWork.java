package io.isochron.gateway.activity;

import io.isochron.core.bytes.Since;
import java.util.List;

/**
 * What one session is doing for an open write.
 *
 * @param rows the changes that it has taken, and that the catalog does not know of
 * @param awaited the ids of the tables that it is asking for
 */
@Since(5)
public record WriteWork(long write, Phase phase, long rows, Wait waitsFor, List<Integer> awaited) {
  /** In the order in which a write's sessions count: that of the latest is the write's. */
  public enum Phase {
    IDLE,
    RECEIVING,
    PREPARED,
    CHECKING,
    COMMITTING
  }

  /** Likewise. */
  public enum Wait {
    CLIENT,
    NOTHING,
    CATALOG,
    NODES
  }
}
