package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a gateway's statements that have read the same key take turns, since only one of them could
 * commit. Only time depends on it: the catalog decides. Thread-safe.
 */
public final class KeyQueues {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(50);

  private static final class Place {
    final CompletableFuture<Done> isFirst = new CompletableFuture<>();
  }

  private final Scheduler scheduler;

  /** Guarded by this. No queue is empty, and its first has the turn. */
  private final Map<Long, Deque<Place>> queues = new HashMap<>();

  KeyQueues(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The caller must close them. */
  public Turns turns() {
    return new Turns();
  }

  /** One statement's turns, through all its tries. One thread at a time. */
  public final class Turns implements AutoCloseable {
    private final Map<Long, Place> places = new LinkedHashMap<>();
    private List<Long> wanted = List.of();

    private Turns() {}

    /** Takes the turns of all of some ascending keys, unless it would have to wait for any. */
    boolean tryTake(List<Long> keys) {
      wanted = keys;
      synchronized (KeyQueues.this) {
        if (keys.stream().anyMatch(it -> queues.containsKey(it) && !places.containsKey(it))) {
          return false;
        }
        keys.forEach(key -> places.computeIfAbsent(key, this::queueFor));
        return true;
      }
    }

    /**
     * Waits for those that it last asked for. Everybody does in one order, so none waits for ever.
     */
    public void awaitWanted(TableQueues.Patience patience) {
      if (places.keySet().containsAll(wanted)) {
        return;
      }
      close();
      Deadline deadline = scheduler.deadline(OwnedWrites.atLeastAMoment(patience.maxWait()));
      for (long key : wanted) {
        Place place = places.computeIfAbsent(key, this::queueFor);
        while (!scheduler.awaitDone(place.isFirst, BETWEEN_CHECKS)) {
          patience.cancellation().run();
          if (deadline.hasPassed()) {
            throw SqlState.UNAVAILABLE.error(
                "other statements kept changing the same row for all of max_wait, and nothing was saved");
          }
        }
      }
    }

    private Place queueFor(long key) {
      Place place = new Place();
      synchronized (KeyQueues.this) {
        Deque<Place> queue = queues.computeIfAbsent(key, _ -> new ArrayDeque<>(2));
        queue.add(place);
        if (queue.size() == 1) {
          place.isFirst.complete(Done.DONE);
        }
      }
      return place;
    }

    /** Gives up its turns and its places. It may be used again. */
    @Override
    public void close() {
      List<Place> next = new ArrayList<>(0);
      synchronized (KeyQueues.this) {
        places.forEach(
            (key, place) -> {
              Deque<Place> queue = requireNonNull(queues.get(key));
              queue.remove(place);
              if (queue.isEmpty()) {
                queues.remove(key);
              } else {
                next.add(queue.getFirst());
              }
            });
      }
      places.clear();
      next.forEach(it -> it.isFirst.complete(Done.DONE));
    }
  }
}
