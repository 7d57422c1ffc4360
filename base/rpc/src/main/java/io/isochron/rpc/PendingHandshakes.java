package io.isochron.rpc;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * A bounded share of something, such as sockets or memory, for clients that have begun a step and
 * not finished it. When it is used up, the client that has taken longest must go. Turning the
 * newest away instead would let a few silent clients lock out all others. Thread-safe.
 */
public final class PendingHandshakes {
  private final long capacity;
  private final LinkedHashSet<Place> places = new LinkedHashSet<>();
  private long used;

  public PendingHandshakes(long capacity) {
    this.capacity = capacity;
  }

  /** One client's share. */
  public final class Place {
    private final long size;
    private final Runnable evict;

    private Place(long size, Runnable evict) {
      this.size = size;
      this.evict = evict;
    }

    /** Does nothing after the first time, or after an eviction. */
    public void leave() {
      synchronized (PendingHandshakes.this) {
        used -= places.remove(this) ? size : 0;
      }
    }
  }

  /** {@code evict} may be run later, on any thread, and must free what the client holds. */
  public Place enter(long size, Runnable evict) {
    Place place = new Place(size, evict);
    List<Place> evicted = new ArrayList<>();
    synchronized (this) {
      while (used + size > capacity && !places.isEmpty()) {
        evicted.add(places.getFirst());
        evicted.getLast().leave();
      }
      places.add(place);
      used += size;
    }
    evicted.forEach(oldest -> oldest.evict.run());
    return place;
  }
}
