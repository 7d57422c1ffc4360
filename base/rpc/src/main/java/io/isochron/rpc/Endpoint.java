package io.isochron.rpc;

import io.isochron.core.disk.DescriptorLimit;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What all the connections of one node share. */
final class Endpoint {
  /** A method that this node answers. */
  record Served<Q, R>(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}

  static final long NO_ERA = 0;

  final Credentials credentials;
  final Consumer<Throwable> halt;
  final Map<String, Served<?, ?>> served = new ConcurrentHashMap<>();

  /** Accepted connections whose callers have yet to prove themselves. */
  final PendingHandshakes strangers =
      new PendingHandshakes(DescriptorLimit.forStrangers(Inbound.MOST_STRANGERS));

  /** Null until the node has learned it. */
  volatile @Nullable UUID cluster;

  volatile long era = NO_ERA;
  volatile boolean callsAnotherCluster;
  volatile boolean awaitsArrivingReplies;

  Endpoint(Credentials credentials, Consumer<Throwable> halt) {
    this.credentials = credentials;
    this.halt = halt;
  }
}
