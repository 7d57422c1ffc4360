package io.isochron.rpc;

import io.isochron.core.run.Scheduler;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * One of something for each network thread, so that they share no lock and hand nothing over. All
 * other threads share one more, whose timers are the scheduler's. Thread-safe.
 */
public final class PerLoop<T> {
  private final Network network;
  private final Function<Loop, T> make;
  private final Map<Loop, T> onLoops = new ConcurrentHashMap<>();
  private final T elsewhere;

  public PerLoop(Network network, Scheduler scheduler, Function<Loop, T> make) {
    this.network = network;
    this.make = make;
    elsewhere = make.apply(scheduler::after);
  }

  /** The caller's own. */
  public T get() {
    Loop loop = network.currentLoop();
    if (loop == null) {
      return elsewhere;
    }
    T own = onLoops.get(loop);
    return own != null ? own : onLoops.computeIfAbsent(loop, make);
  }
}
