package io.isochron.cli.kestrel;

import java.time.Duration;

/** Hears how each request of an open loop ends, with the client's own delay kept apart. */
public interface Observer {
  /** A request that could not be sent this long after it fell due is left out, and counted. */
  Duration MOST_LATE = Duration.ofMillis(250);

  /** The request was sent {@code lateNanos} after it fell due. */
  void answered(String gateway, long lateNanos, long tookNanos);

  void failed(long nanosSinceDue);

  void unsent(long nanosSinceDue);
}
