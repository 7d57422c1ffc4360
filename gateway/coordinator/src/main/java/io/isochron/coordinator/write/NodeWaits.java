package io.isochron.coordinator.write;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The writes that are waiting for engine nodes to store or to seal their rows. Thread-safe. */
public final class NodeWaits {
  private final Map<Long, Integer> threads = new ConcurrentHashMap<>();

  <T> T during(long write, Supplier<T> wait) {
    threads.merge(write, 1, Integer::sum);
    try {
      return wait.get();
    } finally {
      threads.computeIfPresent(write, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  public boolean concern(long write) {
    return threads.containsKey(write);
  }
}
