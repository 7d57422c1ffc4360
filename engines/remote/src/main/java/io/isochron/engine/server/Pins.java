package io.isochron.engine.server;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The history that open copies and running reads still count on. A read holds no snapshot in the
 * server, so these keep its rows from being purged or dropped. Thread-safe.
 */
final class Pins {
  private final Map<Generation, Set<Pin>> held = new HashMap<>();

  /** Keeps a generation, and its versions that end after a floor, until it is closed. */
  final class Pin implements AutoCloseable {
    private final Generation generation;
    private volatile long floor;

    private Pin(Generation generation, long floor) {
      this.generation = generation;
      this.floor = floor;
    }

    Generation generation() {
      return generation;
    }

    long floor() {
      return floor;
    }

    void raise(long newFloor) {
      synchronized (Pins.this) {
        floor = Math.max(floor, newFloor);
      }
    }

    /** Another pin, which stays at the present floor. */
    Pin copy() {
      synchronized (Pins.this) {
        return pin(generation, floor);
      }
    }

    /** The lowest floor of any pin on this generation. */
    long lowest() {
      synchronized (Pins.this) {
        return held.getOrDefault(generation, Set.of()).stream()
            .mapToLong(Pin::floor)
            .reduce(floor, Math::min);
      }
    }

    @Override
    public void close() {
      synchronized (Pins.this) {
        Set<Pin> pins = held.get(generation);
        if (pins != null && pins.remove(this) && pins.isEmpty()) {
          held.remove(generation);
        }
      }
    }
  }

  synchronized Pin pin(Generation generation, long floor) {
    Pin pin = new Pin(generation, floor);
    held.computeIfAbsent(generation, _ -> new HashSet<>()).add(pin);
    return pin;
  }

  synchronized boolean holds(Generation generation) {
    return held.containsKey(generation);
  }
}
