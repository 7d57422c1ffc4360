package io.isochron.catalog.client;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Forward;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Loop;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network on which a node that cannot be reached directly is called through a catalog member, so
 * that one cut link does not cut a node off from the catalog. For small messages only. Thread-safe.
 *
 * <p>A member only passes a request on and its reply back, so no promise rests on the way taken.
 */
public final class Detours implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);
  private static final Duration ECHO_TIMEOUT = Duration.ofMillis(500);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** A message as its bytes, whatever its type. */
  private static final Codec<byte[]> VERBATIM =
      new Codec<>() {
        @Override
        public void write(byte[] message, ByteSink out) {
          out.write(message);
        }

        @Override
        public byte[] read(ByteSource in) {
          int length = in.remaining();
          int from = in.skip(length);
          return Arrays.copyOfRange(in.array(), from, from + length);
        }
      };

  private final Network direct;
  private final Scheduler scheduler;
  private final Supplier<Collection<String>> members;

  /** By the address of a node that is out of reach, that of a member which reaches it. */
  private final Map<String, String> through = new ConcurrentHashMap<>();

  private final Set<String> watched = ConcurrentHashMap.newKeySet();

  /** Is given the addresses of the catalog's members. */
  public Detours(Network direct, Scheduler scheduler, Supplier<Collection<String>> members) {
    this.direct = direct;
    this.scheduler = scheduler;
    this.members = members;
  }

  /** Passes requests on, to the cluster's own nodes only. */
  public static void offer(Network network, Supplier<CatalogState> state) {
    answerEchoes(network);
    network.serve(
        CatalogMethods.FORWARD,
        call -> {
          if (state.get().nodes().values().stream()
              .noneMatch(it -> it.address().equals(call.to()))) {
            throw SqlState.NODE_UNREACHABLE.error("no node of this cluster is at " + call.to());
          }
          return network.call(
              call.to(),
              new Method<>(call.method(), call.version(), call.lane(), VERBATIM, VERBATIM),
              call.request(),
              call.timeout());
        });
  }

  static void answerEchoes(Network network) {
    network.serve(CatalogMethods.ECHO, CompletableFuture::completedFuture);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    String member = through.get(address);
    CompletableFuture<R> reply =
        member == null
            ? direct.call(address, method, request, timeout)
            : forward(member, address, method, request, timeout);
    Futures.onFailure(
        reply,
        failure -> {
          if (Leader.isUnreachable(failure) && watched.add(address)) {
            scheduler.start(() -> watch(address));
          }
        });
    return reply;
  }

  private <Q, R> CompletableFuture<R> forward(
      String member, String address, Method<Q, R> method, Q request, Duration timeout) {
    Forward call =
        new Forward(
            address,
            method.name(),
            method.version(),
            method.lane(),
            method.request().encode(request),
            timeout);
    CompletableFuture<R> reply = new CompletableFuture<>();
    Futures.when(
        direct.call(member, CatalogMethods.FORWARD, call, timeout),
        bytes -> reply.complete(method.reply().decode(bytes)),
        reply::completeExceptionally);
    return reply;
  }

  /** Keeps looking for the best way to an address, for as long as that is not the direct one. */
  private void watch(String address) {
    do {
      String member = detourTo(address);
      if (member == null) {
        through.remove(address);
      } else if (through.put(address, member) == null) {
        LOG.warn("{} does not answer this node, so it is called through {}", address, member);
      }
      scheduler.sleep(BETWEEN_LOOKS);
    } while (through.containsKey(address));
    watched.remove(address);
  }

  /** Null if the address answers directly, or not at all. */
  private @Nullable String detourTo(String address) {
    if (succeeds(direct.call(address, CatalogMethods.ECHO, Done.DONE, ECHO_TIMEOUT))) {
      return null;
    }
    CompletableFuture<String> first = new CompletableFuture<>();
    for (String member : members.get()) {
      if (!member.equals(address)) {
        Futures.when(
            forward(member, address, CatalogMethods.ECHO, Done.DONE, ECHO_TIMEOUT),
            _ -> first.complete(member),
            _ -> {});
      }
    }
    return scheduler.awaitDone(first, ECHO_TIMEOUT) ? first.join() : null;
  }

  private static boolean succeeds(CompletableFuture<?> call) {
    return call.handle((_, failure) -> failure == null).join();
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    direct.serve(method, handler);
  }

  @Override
  public @Nullable Loop currentLoop() {
    return direct.currentLoop();
  }

  @Override
  public boolean hasLookupFor(String address) {
    return direct.hasLookupFor(address);
  }
}
