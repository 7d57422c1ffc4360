package io.isochron.gateway;

import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.rpc.Loop;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An engine node's network, which counts the requests that arrive and can refuse lookups. */
record CountingNetwork(String node, Network real) implements Network {
  private static final Map<Method<?, ?>, Long> CALLS = new ConcurrentHashMap<>();
  private static volatile String refusing = "";
  private static final Map<String, CompletableFuture<Void>> PAUSED = new ConcurrentHashMap<>();
  private static volatile SqlState refusal = SqlState.UNAVAILABLE;

  /** At all nodes together. */
  static long calls(Method<?, ?> method) {
    return CALLS.getOrDefault(method, 0L);
  }

  /** A node takes no request, as if it were paused, until the result is completed. */
  static CompletableFuture<Void> pause(String name) {
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    PAUSED.put(name, resumed);
    return resumed;
  }

  static void refuseLookupsOf(String name) {
    failLookups(name, SqlState.UNAVAILABLE);
  }

  /** On the nodes whose names match. */
  static void failLookups(String pattern, SqlState state) {
    refusal = state;
    refusing = pattern;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return real.call(address, method, request, timeout);
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    real.serve(
        method,
        request -> {
          CALLS.merge(method, 1L, Long::sum);
          CompletableFuture<Void> resumed = PAUSED.get(node);
          if (resumed != null && !resumed.isDone()) {
            return resumed.thenCompose(_ -> handler.apply(request));
          }
          return node.matches(refusing)
                  && (method.equals(ReadCalls.LOOKUP) || method.equals(ReadCalls.LOOKUPS))
              ? CompletableFuture.failedFuture(refusal.error("it is told to refuse"))
              : handler.apply(request);
        });
  }

  @Override
  public @Nullable Loop currentLoop() {
    return real.currentLoop();
  }
}
