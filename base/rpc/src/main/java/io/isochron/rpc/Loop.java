package io.isochron.rpc;

import java.time.Duration;

/** Where callbacks wait their turn, so that work for a network thread can stay on that thread. */
@FunctionalInterface
public interface Loop {
  /**
   * Runs an action, which must not block, after a delay. On a network thread, no delay means after
   * the messages that have already arrived, and before what they caused is sent.
   */
  void after(Duration delay, Runnable action);
}
