package io.isochron.feeds.follow;

import io.isochron.core.error.IsochronException;
import java.util.List;

/** Where a follower's events go. Any number of threads may send between two commits. */
public interface Outlet extends AutoCloseable {
  /** A failure after which {@link #open} tells where to go on. */
  final class Interrupted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Interrupted(IsochronException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Discards what is not committed, if it can, and returns the delta after which to go on. */
  long open(Registration consumer);

  /** Whether events need their keys. */
  boolean isKeyed();

  void send(List<Event> events);

  /** Returns once all that was sent, which is everything up to a delta, has been handed over. */
  void commit(long delta);

  @Override
  void close();
}
