package io.isochron.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One node's door to the others. Thread-safe, and no call blocks.
 *
 * <p>A request may be lost, delayed, overtaken or delivered twice, even after its timeout. Handlers
 * and the callbacks of replies run on a network thread, and must not block.
 */
public interface Network {
  /**
   * Sends a request to {@code host:port}. The future always completes: with the reply, with the
   * handler's {@code IsochronException}, or with {@code NODE_UNREACHABLE}, which leaves open
   * whether the handler ran. A peer that refuses connections fails the call at once.
   */
  <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout);

  /**
   * Answers a method from now on; until then its callers get {@code NODE_UNREACHABLE}. A handler
   * may throw or fail with an {@code IsochronException}. Anything else stops the node.
   */
  <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler);

  /**
   * The network thread that the caller is on, if any. Lookups made on it are sent, and their
   * replies delivered, on that same thread. It is the same object each time.
   */
  default @Nullable Loop currentLoop() {
    return null;
  }

  /**
   * Whether the caller's loop has a lookup for this address that leaves at the end of its turn.
   * Another call to it would share that packet, and wake no further thread.
   */
  default boolean hasLookupFor(String address) {
    return false;
  }
}
