package io.isochron.rpc;

/** Kinds of traffic that get connections of their own, so that none queues behind another. */
public enum Lane {
  /** Small messages that steer the cluster. */
  CONTROL,
  /** Key lookups and freshness checks, which a client is waiting for. */
  LOOKUP,
  /** Rows on their way in or out. */
  BULK,
  /**
   * Entries on their way into the catalog's log, and to its followers. Nothing else waits for this
   * lane's thread, so its handlers may take the log's locks.
   */
  LOG
}
