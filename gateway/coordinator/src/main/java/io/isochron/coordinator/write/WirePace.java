package io.isochron.coordinator.write;

import static java.util.Objects.requireNonNullElseGet;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a gateway's bulk rows back while they queue in the network. TCP fills whatever queue there
 * is, once for each connection, and every lookup then waits in it too.
 *
 * <p>While rows flow, it times echoes from the other machines: in turn, and behind chunks. They
 * pace the chunks on each {@link Route}, and the {@link Intake} from clients. Thread-safe; no call
 * blocks.
 */
final class WirePace {
  private static final Logger LOG = LoggerFactory.getLogger(WirePace.class);

  private static final Duration TICK = Duration.ofMillis(4);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** It begins to watch once so many bytes have passed, and ends when none have for a lull. */
  private static final long WORTH_WATCHING_BYTES = 1 << 20;

  private static final long LULL_NANOS = Duration.ofMillis(300).toNanos();
  private static final int TICKS_A_CENSUS = 256;

  /** A flow of rows in which so many echoes were late is logged. */
  private static final int NOTEWORTHY_LATE = 50;

  /** An echo on its way, with the marks of the two windows. */
  private record Echo(Route route, long sentAt, long chunksMark, long intakeMark) {}

  private final Network network;
  private final Scheduler scheduler;
  private final Supplier<List<Node>> otherMachines;
  private final BooleanSupplier areWritesCompeting;

  // Guarded by this.
  private final Intake intake;
  private final Tolerance tolerance = new Tolerance();
  private Map<String, Route> routes = new TreeMap<>();
  private final Map<String, Integer> lateByMachine = new TreeMap<>();
  private boolean isWatching;
  private long unwatchedBytes;
  private long flowedAt;

  /** {@code otherMachines} gives a node on each that rows may go to. */
  WirePace(
      Network network,
      Scheduler scheduler,
      Supplier<List<Node>> otherMachines,
      BooleanSupplier areWritesCompeting) {
    this.areWritesCompeting = areWritesCompeting;
    this.network = network;
    this.scheduler = scheduler;
    this.otherMachines = otherMachines;
    intake = new Intake(scheduler.nanoTime());
  }

  /** Notes bytes from a client, and completes when more may be read from it. */
  CompletableFuture<Done> received(long bytes) {
    CompletableFuture<Done> mayRead;
    synchronized (this) {
      flowed(bytes);
      if (!isWatching || routes.isEmpty()) {
        return CompletableFuture.completedFuture(Done.DONE);
      }
      tolerance.received(bytes);
      mayRead = intake.received(bytes);
    }
    letClientsSend();
    return mayRead;
  }

  private void letClientsSend() {
    List<CompletableFuture<Done>> due;
    synchronized (this) {
      due = intake.due(scheduler.nanoTime());
    }
    due.forEach(mayRead -> mayRead.complete(Done.DONE));
  }

  /** Whether a message that is ready for a node has to wait. */
  synchronized boolean holdsBack(Node node) {
    Route route = routes.get(node.machine());
    return isWatching && route != null && route.holdsBack(scheduler.nanoTime());
  }

  /** Whether a node's machine is slow to answer anything, while most others are not. */
  synchronized boolean lags(Node node) {
    long now = scheduler.nanoTime();
    Route route = routes.get(node.machine());
    return route != null
        && route.lags(now)
        && 2 * routes.values().stream().filter(it -> it.lags(now)).count() <= routes.size();
  }

  /** Notes a message that is about to be sent. */
  synchronized void sending(Node node, long bytes) {
    flowed(bytes);
    Route route = routes.get(node.machine());
    if (isWatching && route != null) {
      tolerance.sent(bytes);
      route.node = node;
      route.sent(bytes, routes.size(), flowedAt);
    }
  }

  /** Sends an echo to a node's machine, unless one is away. */
  void echo(Node node) {
    Echo echo = begin(node);
    if (echo != null) {
      Futures.when(
          network.call(node.address(), HealthCalls.PING, Done.DONE, TIMEOUT),
          _ -> {
            boolean needsAnother = returned(echo);
            letClientsSend();
            if (needsAnother) {
              echo(answerer(echo.route));
            }
          },
          _ -> lost(echo));
    }
  }

  private synchronized @Nullable Echo begin(Node node) {
    Route route = routes.get(node.machine());
    if (!isWatching || route == null || route.hasEchoAway) {
      return null;
    }
    route.echoing(scheduler.nanoTime());
    return new Echo(route, scheduler.nanoTime(), route.window.mark(), intake.window.mark());
  }

  /** Returns whether chunks have been sent since, or clients are held back, which needs another. */
  private synchronized boolean returned(Echo echo) {
    Route route = echo.route;
    long tolerated = tolerance.nanos(routes.size() + 1, areWritesCompeting.getAsBoolean());
    long wait = route.echoed(echo.chunksMark, echo.sentAt, scheduler.nanoTime(), tolerated);
    intake.window.echoed(echo.intakeMark, wait, tolerated);
    if (wait > tolerated) {
      lateByMachine.merge(route.node.machine(), 1, Integer::sum);
    }
    boolean areTicksTooFew = tolerated < 2 * TICK.toNanos();
    return !route.window.isEmpty() || (areTicksTooFew && !intake.isIdle());
  }

  private synchronized void lost(Echo echo) {
    echo.route.lost(scheduler.nanoTime());
  }

  private void flowed(long bytes) {
    long now = scheduler.nanoTime();
    if (!isWatching) {
      unwatchedBytes = now - flowedAt > LULL_NANOS ? bytes : unwatchedBytes + bytes;
      if (unwatchedBytes >= WORTH_WATCHING_BYTES) {
        isWatching = true;
        scheduler.start(this::watch);
      }
    }
    flowedAt = now;
  }

  private void watch() {
    List<Route> inTurn = List.of();
    for (long tick = 0; goesOn(); tick++) {
      inTurn = tick % TICKS_A_CENSUS == 0 ? follow(otherMachines.get()) : inTurn;
      if (!inTurn.isEmpty()) {
        echo(answerer(inTurn.get(Math.floorMod(tick, inTurn.size()))));
      }
      letClientsSend();
      long due = scheduler.nanoTime() + TICK.toNanos();
      scheduler.sleep(TICK);
      ticked(scheduler.nanoTime() - due);
    }
  }

  private synchronized void ticked(long lateNanos) {
    tolerance.ticked(TICK.toNanos(), lateNanos);
  }

  private synchronized Node answerer(Route route) {
    return route.node;
  }

  private synchronized boolean goesOn() {
    isWatching = scheduler.nanoTime() - flowedAt < LULL_NANOS || !intake.isIdle();
    if (!isWatching) {
      if (lateByMachine.values().stream().mapToInt(it -> it).sum() >= NOTEWORTHY_LATE) {
        LOG.info("Bulk rows gave way to queues in the network; late echoes: {}", lateByMachine);
      }
      lateByMachine.clear();
    }
    return isWatching;
  }

  private synchronized List<Route> follow(List<Node> nodes) {
    Map<String, Route> known = routes;
    routes = new TreeMap<>();
    for (Node node : nodes) {
      Route route =
          requireNonNullElseGet(
              known.get(node.machine()), () -> new Route(node, scheduler.nanoTime()));
      route.node = node;
      routes.put(node.machine(), route);
    }
    return List.copyOf(routes.values());
  }
}
