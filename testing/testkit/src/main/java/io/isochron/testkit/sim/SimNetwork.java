package io.isochron.testkit.sim;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A network in a {@link SimWorld} that delays, reorders, loses, repeats and cuts off messages. */
public final class SimNetwork {
  private static final Duration LATENCY = Duration.ofNanos(500_000);
  private static final Duration LONG_DELAY = Duration.ofSeconds(8);

  /** Sees each request as it arrives, before its handler runs, and may inject a fault there. */
  public interface Tap {
    void arriving(String from, String to, Method<?, ?> method, Object request);
  }

  private record Link(String from, String to) {}

  private final SimWorld world;

  /** Carries messages, whatever happens to their senders. */
  private final SimProcess wires;

  private final Map<String, Endpoint> endpoints = new HashMap<>();
  private final Set<Link> cut = new HashSet<>();
  private Set<String> lossy = Set.of();
  private double faultRate;
  private Tap tap = (_, _, _, _) -> {};

  public SimNetwork(SimWorld world) {
    this.world = world;
    wires = world.newProcess("network");
  }

  /** Gives a process an address, until it dies. */
  public Network attach(SimProcess process, String address) {
    Endpoint endpoint = new Endpoint(process, address);
    endpoints.put(address, endpoint);
    process.onDeath(
        () -> {
          endpoints.remove(address, endpoint);
          List.copyOf(endpoint.unanswered.values()).forEach(Runnable::run);
        });
    return endpoint;
  }

  /**
   * Makes this share of messages get lost, the same share come twice, and the same come very late.
   */
  public void faultRate(double rate) {
    faultRate = rate;
  }

  /** Loses everything that one address sends to another. */
  public void cut(String from, String to) {
    cut.add(new Link(from, to));
  }

  /**
   * Loses half of what passes between some addresses and the others, in place of any earlier ones.
   */
  public void loseHalfOf(Collection<String> addresses) {
    lossy = Set.copyOf(addresses);
  }

  public void heal() {
    cut.clear();
  }

  public void tap(Tap tap) {
    this.tap = tap;
  }

  private void send(String from, String to, Runnable arrival) {
    if (cut.contains(new Link(from, to))
        || happens()
        || lossy.contains(from) != lossy.contains(to) && world.random().nextBoolean()) {
      return;
    }
    for (int copies = happens() ? 2 : 1; copies > 0; copies--) {
      world.schedule(
          happens() ? world.random().nextLong(LONG_DELAY.toNanos()) : world.delay(LATENCY),
          wires,
          arrival);
    }
  }

  private boolean happens() {
    return world.random().nextDouble() < faultRate;
  }

  private static IsochronException unreachable(String address, String why) {
    return SqlState.NODE_UNREACHABLE.error(address + " " + why);
  }

  private final class Endpoint implements Network {
    private final SimProcess process;
    private final String address;
    private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers =
        new HashMap<>();

    /** For each request that is here, how to tell its caller that the connection has broken. */
    private final Map<Long, Runnable> unanswered = new TreeMap<>();

    private long lastRequest;

    Endpoint(SimProcess process, String address) {
      this.process = process;
      this.address = address;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String to, Method<Q, R> method, Q request, Duration timeout) {
      CompletableFuture<byte[]> reply = new CompletableFuture<>();
      Scheduler.Timer timer =
          process.after(
              timeout,
              () -> reply.completeExceptionally(unreachable(to, "did not answer in time")));
      Futures.always(reply, timer::cancel);
      Consumer<CompletableFuture<byte[]>> respond =
          outcome ->
              send(
                  to,
                  address,
                  () -> world.schedule(0, process, () -> Futures.forward(outcome, reply)));
      byte[] bytes = method.request().encode(request);
      if (process.isAlive()) {
        send(
            address,
            to,
            () -> {
              tap.arriving(address, to, method, request);
              Endpoint callee = endpoints.get(to);
              if (callee == null) {
                respond.accept(
                    CompletableFuture.failedFuture(unreachable(to, "refused the connection")));
              } else {
                callee.receive(method, bytes, respond);
              }
            });
      }
      CompletableFuture<R> decoded = new CompletableFuture<>();
      Futures.when(
          reply,
          answer -> decoded.complete(method.reply().decode(answer)),
          decoded::completeExceptionally);
      return decoded;
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(
          method.name(),
          bytes -> handler.apply(method.request().decode(bytes)).thenApply(method.reply()::encode));
    }

    private void receive(
        Method<?, ?> method, byte[] request, Consumer<CompletableFuture<byte[]>> respond) {
      long number = ++lastRequest;
      unanswered.put(
          number,
          () ->
              respond.accept(
                  CompletableFuture.failedFuture(unreachable(address, "closed the connection"))));
      world.schedule(
          0,
          process,
          () -> {
            CompletableFuture<byte[]> outcome = handle(method, request);
            Futures.always(
                outcome,
                () -> {
                  if (outcome.isCompletedExceptionally()
                      && !(outcome.exceptionNow() instanceof IsochronException)) {
                    process.halt(outcome.exceptionNow());
                  }
                  if (process.isAlive() && unanswered.remove(number) != null) {
                    respond.accept(outcome);
                  }
                });
          });
    }

    private CompletableFuture<byte[]> handle(Method<?, ?> method, byte[] request) {
      Function<byte[], CompletableFuture<byte[]>> handler = handlers.get(method.name());
      try {
        return handler != null
            ? handler.apply(request)
            : CompletableFuture.failedFuture(
                unreachable(address, "is not serving " + method.name()));
      } catch (IsochronException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }
}
