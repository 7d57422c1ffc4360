package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.machine.NameLocks;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a gateway's sessions wait, in the order of their arrival, for a table that another write
 * holds. Thread-safe.
 */
public final class TableQueues {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(50);

  /**
   * How long a session waits.
   *
   * @param lockTimeout for any write
   * @param maxWait for writes that are brief
   * @param cancellation throws if its statement has been cancelled
   */
  public record Patience(Duration lockTimeout, Duration maxWait, Runnable cancellation) {}

  /** Gateways race for a table, so the one nearest to the catalog gives way after so many wins. */
  private static final int WINS_IN_A_ROW = 3;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Obstacles obstacles;

  /** Guarded by this. No queue is empty. */
  private final Map<Integer, Line> queues = new HashMap<>();

  TableQueues(Catalog catalog, Scheduler scheduler, Obstacles obstacles) {
    this.obstacles = obstacles;
    this.catalog = catalog;
    this.scheduler = scheduler;
  }

  /**
   * Makes an attempt to take tables, and again in its turn whenever it is refused with {@code
   * TABLE_BUSY} for a write that is worth waiting for.
   *
   * @param wanted those of the tables that the caller knows, and does not hold yet
   */
  public <T> T inTurn(List<Integer> wanted, Patience patience, Supplier<T> attempt) {
    return inTurn(wanted, patience, _ -> {}, attempt);
  }

  /** The same, telling of each table that turns out to be busy. */
  public <T> T inTurn(
      List<Integer> wanted, Patience patience, IntConsumer busy, Supplier<T> attempt) {
    Waiter waiter = new Waiter(patience);
    try {
      wanted.stream().filter(this::isContended).findFirst().ifPresent(waiter::queueFor);
      while (true) {
        waiter.awaitTurn();
        long delta = catalog.state().lastDelta();
        try {
          long began = scheduler.nanoTime();
          T taken = attempt.get();
          waiter.won(Duration.ofNanos(scheduler.nanoTime() - began));
          return taken;
        } catch (IsochronException e) {
          Table table = busyTable(e, delta);
          if (table == null) {
            throw e;
          }
          busy.accept(table.id());
          waiter.lost(table, e);
        }
      }
    } finally {
      waiter.leave();
    }
  }

  /** The same for an attempt that locks names. There is no queue for those. */
  public <T> T pastNameLocks(Patience patience, Supplier<T> attempt) {
    Waiter waiter = new Waiter(patience);
    while (true) {
      try {
        return attempt.get();
      } catch (IsochronException e) {
        waiter.awaitEnd(NameLocks.holder(e).orElseThrow(() -> e), e);
      }
    }
  }

  /** Waits, without a place in the queue, until no brief write holds a table. */
  void awaitBriefHolder(int table, Deadline deadline) {
    meet(holder(table));
    catalog.changed().await(() -> holder(table) == null || isHeldForLong(table), deadline);
  }

  /** Whether a write that is not brief holds a table. */
  public boolean isHeldForLong(int table) {
    OpenWrite holder = holder(table);
    return holder != null && !holder.brief();
  }

  /** Its holder may have renamed or dropped it since the delta at which it was asked for. */
  private @Nullable Table busyTable(IsochronException error, long askedAt) {
    CatalogState state = catalog.state();
    String name = error.fields().get(IsochronException.Field.TABLE);
    return error.state() != SqlState.TABLE_BUSY || name == null
        ? null
        : state.table(name, state.lastDelta()).or(() -> state.table(name, askedAt)).orElse(null);
  }

  /** Whether a write holds a table, or one of this gateway waits for it. */
  synchronized boolean isContended(int table) {
    return queues.containsKey(table) || holder(table) != null;
  }

  private @Nullable OpenWrite holder(int id) {
    CatalogState state = catalog.state();
    Table table = state.tables().get(id);
    return table == null ? null : state.writes().get(table.lockedBy());
  }

  private void meet(@Nullable OpenWrite holder) {
    if (holder != null) {
      obstacles.meet(holder.id());
    }
  }

  /** Guarded by the queues. */
  private static final class Line {
    final Deque<Waiter> waiters = new ArrayDeque<>();
    int wins;
    Duration lastAttempt = Duration.ZERO;
  }

  private final class Waiter {
    private final Runnable cancellation;
    private final Deadline forAny;
    private final Deadline forBrief;
    private @Nullable Integer table;

    Waiter(Patience patience) {
      cancellation = patience.cancellation;
      forAny = scheduler.deadline(patience.lockTimeout);
      forBrief = scheduler.deadline(OwnedWrites.atLeastAMoment(patience.maxWait));
    }

    void won(Duration attempt) {
      synchronized (TableQueues.this) {
        Line line = queues.get(table);
        if (line != null) {
          line.wins++;
          line.lastAttempt = attempt;
        }
      }
    }

    /** Queues for a table that it was refused, or gives up. */
    void lost(Table busy, IsochronException refusal) {
      OpenWrite holder = holder(busy.id());
      meet(holder);
      if (wouldWaitFor(holder)) {
        queueFor(busy.id());
      } else if (holder == null || holder.brief()) {
        throw SqlState.UNAVAILABLE.error(
            "other small writes kept table \"%s\" busy for all of max_wait, and nothing was saved"
                .formatted(busy.name()));
      } else {
        throw refusal;
      }
    }

    /** Waits until a write has ended or has let names go, or gives up. */
    void awaitEnd(long write, IsochronException refusal) {
      OpenWrite first = catalog.state().writes().get(write);
      long step = first == null ? 0 : first.definitions().step();
      BooleanSupplier over =
          () -> {
            OpenWrite holder = catalog.state().writes().get(write);
            return holder == null || holder.definitions().step() != step;
          };
      do {
        cancellation.run();
        obstacles.meet(write);
        if (!wouldWaitFor(catalog.state().writes().get(write))) {
          throw refusal;
        }
      } while (!catalog.changed().await(over, scheduler.deadline(BETWEEN_CHECKS)));
    }

    private boolean wouldWaitFor(@Nullable OpenWrite holder) {
      return !forAny.hasPassed() || (holder == null || holder.brief()) && !forBrief.hasPassed();
    }

    /** Once waiting is no use, one more attempt gets the catalog's own word for that. */
    void awaitTurn() {
      Integer id = table;
      if (id == null) {
        return;
      }
      BooleanSupplier over =
          () -> {
            OpenWrite holder = holder(id);
            return holder == null && isFirstFor(id) || !wouldWaitFor(holder);
          };
      do {
        do {
          cancellation.run();
          meet(holder(id));
        } while (!catalog.changed().await(over, scheduler.deadline(BETWEEN_CHECKS)));
      } while (givesWay(id));
    }

    private boolean givesWay(int id) {
      Duration pause;
      synchronized (TableQueues.this) {
        Line line = requireNonNull(queues.get(id));
        if (line.wins < WINS_IN_A_ROW || !isFirstFor(id)) {
          return false;
        }
        line.wins = 0;
        pause = line.lastAttempt;
      }
      catalog.changed().await(() -> holder(id) != null, scheduler.deadline(pause));
      return true;
    }

    private boolean isFirstFor(int id) {
      synchronized (TableQueues.this) {
        return equals(requireNonNull(queues.get(id)).waiters.peekFirst());
      }
    }

    void queueFor(Integer id) {
      if (!id.equals(table)) {
        leave();
        table = id;
        synchronized (TableQueues.this) {
          queues.computeIfAbsent(id, _ -> new Line()).waiters.add(this);
        }
      }
    }

    void leave() {
      Integer id = table;
      table = null;
      if (id != null) {
        synchronized (TableQueues.this) {
          queues.computeIfPresent(
              id, (_, line) -> line.waiters.remove(this) && line.waiters.isEmpty() ? null : line);
        }
        catalog.changed().raise();
      }
    }
  }
}
