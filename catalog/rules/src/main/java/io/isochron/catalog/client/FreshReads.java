package io.isochron.catalog.client;

import io.isochron.catalog.Catalog.Latest;
import io.isochron.catalog.Catalog.Proven;
import io.isochron.catalog.Catalog.Scope;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.RecentChanges;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MedianLatency;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Loop;
import io.isochron.rpc.Network;
import io.isochron.rpc.PerLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets all of a node's reads share checks of freshness. A read is served by the first check to
 * succeed among those that began after it arrived. A check begins as a read arrives or as another
 * check ends, so a small cluster needs no timer. It is answered on the loop that began it, so only
 * reads that come too fast for a check each are handed between loops. Thread-safe, and loops share
 * no lock.
 */
final class FreshReads {
  /** The members can answer this many gateways as fast as they ask... */
  private static final int UNPACED_GATEWAYS = 4;

  /** ...and each further one adds this to the least time between a gateway's checks. */
  private static final long GAP_A_GATEWAY_NANOS = 40_000;

  /** How many checks begin in the time that one takes. So a catalog that is busy is asked less. */
  private static final int OVERLAP = 2;

  /** How often reads that still wait are checked for again, or timed out. */
  private static final Duration SWEEP = Duration.ofMillis(5);

  /** Reads that have waited this long are also checked for without a leader, and as often. */
  static final Duration LEADERLESS_AFTER = Duration.ofMillis(25);

  /**
   * Reads with the same limit that arrived between the same two checks share their futures.
   *
   * @param unheard completes first, if it is proven which tables have changed, but they still lack
   *     their state
   */
  private record Group(
      long firstCheck,
      Duration limit,
      long since,
      CompletableFuture<CatalogState> fresh,
      CompletableFuture<RecentChanges> unheard) {}

  /** A check that has yet to begin. */
  private static final class Check {
    final long number;
    final AtomicBoolean isDue = new AtomicBoolean();
    volatile boolean isWanted;
    volatile boolean lastHasEnded;

    Check(long number) {
      this.number = number;
    }
  }

  private record Gateways(Map<String, Node> among, long count) {}

  private final Freshness freshness;
  private final CatalogMirror follower;
  private final Scheduler clock;
  private final Network network;
  private final Waiters forAll;
  private final Waiters forReads;
  private final MedianLatency usual =
      new MedianLatency(Duration.ofNanos(50_000), SWEEP.multipliedBy(4));

  private final AtomicReference<Check> next = new AtomicReference<>(new Check(0));
  private volatile long checkedAt;
  private volatile long tablesCheckedAt;
  private volatile Gateways gateways = new Gateways(Map.of(), 0);

  FreshReads(Freshness freshness, CatalogMirror follower, Network network, Scheduler clock) {
    this.freshness = freshness;
    this.follower = follower;
    this.network = network;
    this.clock = clock;
    checkedAt = clock.nanoTime() - SWEEP.toNanos();
    tablesCheckedAt = checkedAt;
    forAll = new Waiters();
    forReads = new Waiters();
  }

  CompletableFuture<CatalogState> fresh(Duration limit) {
    return await(forAll.own.get(), limit).fresh;
  }

  CompletableFuture<Proven> provenForTables(Duration limit) {
    Group group = await(forAll.own.get(), limit);
    CompletableFuture<Proven> proven =
        group.fresh.thenApply(it -> new Proven(it, Scope.EVERYTHING));
    var _ =
        group.unheard.thenAccept(
            changes -> {
              if (changes.tables() == 0) {
                proven.complete(new Proven(follower.state(), Scope.TABLES));
              }
            });
    return proven;
  }

  CompletableFuture<CatalogState> freshForReads(Duration limit) {
    CatalogState fresh = freshNow();
    return fresh != null
        ? CompletableFuture.completedFuture(fresh)
        : await(forReads.own.get(), limit).fresh;
  }

  CompletableFuture<Latest> freshForTable(int table, Duration limit) {
    CatalogState known = follower.state();
    RecentChanges atHand = freshness.changesNow(known.index());
    if (!atHand.mayConcern(table)) {
      return CompletableFuture.completedFuture(latest(known, atHand));
    }
    Group group = await(forReads.own.get(), limit);
    CompletableFuture<Latest> latest = group.fresh.thenApply(Latest::of);
    var _ =
        group.unheard.thenAccept(
            changes -> {
              if (!changes.mayConcern(table)) {
                latest.complete(latest(follower.state(), changes));
              }
            });
    return latest;
  }

  private static Latest latest(CatalogState state, RecentChanges changes) {
    return new Latest(state, Math.max(state.lastDelta(), changes.lastDelta()));
  }

  @Nullable CatalogState freshNow() {
    return stateAt(freshness.readIndexNow());
  }

  @Nullable CatalogState whollyFreshNow() {
    return stateAt(freshness.indexNow());
  }

  private @Nullable CatalogState stateAt(long index) {
    if (index == Freshness.UNKNOWN) {
      return null;
    }
    CatalogState state = follower.stateKnowing(index);
    return state.index() >= index ? state : null;
  }

  private Group await(Queue queue, Duration limit) {
    long now = clock.nanoTime();
    Group group = queue.join(limit, now);
    // Read again, since the check that it has just queued for may be over already.
    Check check = next.get();
    check.isWanted = true;
    if (check.lastHasEnded || now - checkedAt >= usual.nanos() / OVERLAP) {
      beginSoon(check, queue.loop, now);
    } else if (queue.isOnNetwork) {
      queue.loop.after(Duration.ZERO, () -> beginIfFree(check));
    }
    return group;
  }

  /** By the end of the loop's turn its reads have made their lookups, which have yet to leave. */
  private void beginIfFree(Check check) {
    if (freshness.canTravelWithLookup()) {
      begin(check);
    }
  }

  /** On a network thread that is at the end of its turn, so all the reads of a turn share it. */
  private void beginSoon(Check check, Loop loop, long now) {
    if (!check.isDue.get() && check.isDue.compareAndSet(false, true)) {
      long gap = leastGapNanos();
      long pause = Math.clamp(checkedAt + gap - now, 0, gap);
      loop.after(Duration.ofNanos(pause), () -> begin(check));
    }
  }

  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  private long leastGapNanos() {
    Map<String, Node> nodes = follower.state().nodes();
    Gateways known = gateways;
    if (known.among != nodes) {
      known =
          new Gateways(
              nodes, nodes.values().stream().filter(it -> it.role().equals(Node.GATEWAY)).count());
      gateways = known;
    }
    return leastGapNanos(known.count);
  }

  /** The least time between one node's requests, so that so many together ask at a bounded rate. */
  static long leastGapNanos(long askers) {
    return Math.max(0, askers - UNPACED_GATEWAYS) * GAP_A_GATEWAY_NANOS;
  }

  /** Begins a check, unless it has begun. */
  private void begin(Check check) {
    Check following = new Check(check.number + 1);
    if (!next.compareAndSet(check, following)) {
      return;
    }
    long number = check.number;
    long began = clock.nanoTime();
    checkedAt = began;
    long readIndex = freshness.readIndexNow();
    if (readIndex != Freshness.UNKNOWN) {
      forReads.serveOnceAt(readIndex, number);
      if (!forAll.waitFor(number)) {
        end(following, began);
        return;
      }
    }
    Futures.when(
        follower.checkWith(freshness),
        proof -> {
          long now = clock.nanoTime();
          usual.record(now - began);
          end(following, now);
          if (!forReads.serveOnceAt(proof.readIndex(), number)) {
            forReads.onEachQueue(number, queue -> queue.tell(number, proof.changes()));
          }
          forAll.serveOnceAt(proof.index(), number);
        },
        _ -> {});
  }

  /** Serves the reads that arrived before the last check began, and so before this one. */
  private void checkTables(long now) {
    tablesCheckedAt = now;
    long number = next.get().number - 1;
    Futures.when(
        freshness.checkTables(),
        state -> {
          RecentChanges none = new RecentChanges(state.lastDelta(), 0);
          forReads.onEachQueue(number, queue -> queue.serve(number));
          forAll.onEachQueue(number, queue -> queue.tell(number, none));
        },
        _ -> {});
  }

  private void end(Check following, long now) {
    following.lastHasEnded = true;
    if (following.isWanted) {
      beginSoon(following, forReads.own.get().loop, now);
    }
  }

  /** The reads, on all loops, that need the same part of a proof. */
  private final class Waiters {
    private final List<Queue> queues = new CopyOnWriteArrayList<>();
    final PerLoop<Queue> own =
        new PerLoop<>(
            network,
            clock,
            loop -> {
              Queue queue = new Queue(loop);
              queues.add(queue);
              return queue;
            });

    /** False if they have to wait for the feed. */
    boolean serveOnceAt(long index, long check) {
      Runnable serve = () -> onEachQueue(check, queue -> queue.serve(check));
      boolean isThere = follower.stateKnowing(index).index() >= index;
      if (isThere) {
        serve.run();
      } else if (waitFor(check)) {
        Futures.always(follower.reach(index), serve);
      }
      return isThere;
    }

    boolean waitFor(long check) {
      return queues.stream().anyMatch(queue -> queue.oldestCheck <= check);
    }

    /** Other loops are woken first, so that they work beside this one. */
    void onEachQueue(long check, Consumer<Queue> action) {
      Loop here = network.currentLoop();
      Queue local = null;
      for (Queue queue : queues) {
        if (queue.oldestCheck > check) {
          continue;
        }
        if (queue.loop.equals(here)) {
          local = queue;
        } else if (queue.isOnNetwork) {
          queue.loop.after(Duration.ZERO, () -> action.accept(queue));
        } else {
          action.accept(queue);
        }
      }
      if (local != null) {
        action.accept(local);
      }
    }
  }

  /** The reads that wait on one loop, in order of arrival. Mostly only that loop takes the lock. */
  private final class Queue {
    final Loop loop;
    final boolean isOnNetwork;

    /** The first check that would serve any of them. */
    volatile long oldestCheck = Long.MAX_VALUE;

    private final Deque<Group> waiting = new ArrayDeque<>();
    private boolean sweepDue;

    Queue(Loop loop) {
      this.loop = loop;
      isOnNetwork = loop.equals(network.currentLoop());
    }

    synchronized Group join(Duration limit, long now) {
      long first = next.get().number;
      Group group = waiting.peekLast();
      if (group == null || group.firstCheck != first || !group.limit.equals(limit)) {
        group = new Group(first, limit, now, new CompletableFuture<>(), new CompletableFuture<>());
        waiting.add(group);
        noteOldest();
        sweepSoon();
      }
      return group;
    }

    private void noteOldest() {
      oldestCheck = waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().firstCheck;
    }

    void serve(long check) {
      CatalogState state = follower.state();
      for (Group group = takeServedBy(check); group != null; group = takeServedBy(check)) {
        group.fresh.complete(state);
      }
    }

    void tell(long check, RecentChanges changes) {
      List<Group> proven;
      synchronized (this) {
        proven = waiting.stream().takeWhile(group -> group.firstCheck <= check).toList();
      }
      proven.forEach(group -> group.unheard.complete(changes));
    }

    private synchronized @Nullable Group takeServedBy(long check) {
      Group oldest = oldestCheck <= check ? waiting.remove() : null;
      noteOldest();
      return oldest;
    }

    private void sweepSoon() {
      if (!sweepDue) {
        sweepDue = true;
        loop.after(SWEEP, this::sweep);
      }
    }

    private void sweep() {
      List<Group> late = new ArrayList<>();
      long now = clock.nanoTime();
      boolean stillWaiting;
      long waited;
      synchronized (this) {
        waiting.removeIf(group -> now - group.since >= group.limit.toNanos() && late.add(group));
        noteOldest();
        sweepDue = false;
        stillWaiting = !waiting.isEmpty();
        waited = stillWaiting ? now - waiting.element().since : 0;
        if (stillWaiting) {
          sweepSoon();
        }
      }
      if (stillWaiting && now - checkedAt >= Math.max(SWEEP.toNanos() / 2, leastGapNanos())) {
        begin(next.get());
      }
      if (Math.min(waited, now - tablesCheckedAt) >= LEADERLESS_AFTER.toNanos()) {
        checkTables(now);
      }
      for (Group group : late) {
        group.fresh.completeExceptionally(
            SqlState.UNAVAILABLE.error(
                "the catalog did not confirm the latest delta in time; check that a majority of its members is up"));
      }
    }
  }
}
