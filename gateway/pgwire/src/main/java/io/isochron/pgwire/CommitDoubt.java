package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;

/**
 * Whether a connection has begun a commit of which its client has yet to hear. Clients send a
 * statement again after 57P01, so such a connection must not end with that code. Thread-safe.
 */
final class CommitDoubt {
  private volatile boolean untold;
  private boolean ended;

  /** Throws if the connection has been ended, since its client may have been told 57P01. */
  synchronized void beginCommit() {
    if (ended) {
      throw Conversation.connectionLost();
    }
    untold = true;
  }

  /** The answers so far will reach the client before any later error. */
  void told() {
    if (untold) {
      untold = false;
    }
  }

  /** Lets no further commit begin, and returns the connection's last error. */
  synchronized IsochronException end(IsochronException reason) {
    ended = true;
    return explain(reason);
  }

  IsochronException explain(IsochronException error) {
    return untold && error.state() == SqlState.TERMINATED
        ? SqlState.OUTCOME_UNKNOWN.error(
            "the transaction may have been saved: " + error.getMessage(), error)
        : error;
  }
}
