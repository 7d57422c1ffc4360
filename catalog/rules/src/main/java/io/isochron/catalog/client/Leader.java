package io.isochron.catalog.client;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Leading;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The member that leads, as far as this node knows. Thread-safe, and no call blocks.
 *
 * <p>When a call fails, all members are asked at once who leads, so a paused one delays nobody.
 * Calls to the old leader are given up as soon as another is found.
 */
final class Leader {
  private static final Duration ASK_EVERY = Duration.ofMillis(40);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

  record Found(String address, Leading leading) {}

  private record Sent(long id, String address, CompletableFuture<?> reply) {}

  private final Network network;
  private final Scheduler scheduler;
  private final Supplier<Collection<String>> addresses;
  private final Set<String> asked = new HashSet<>();
  private final Map<Long, Sent> sent = new TreeMap<>();

  /** Calls that wait for a leader, each until its timeout. */
  private final Map<Long, Consumer<Found>> waiting = new TreeMap<>();

  /** What each member said when it was last asked whether it leads. */
  private final Map<String, String> refusals = new TreeMap<>();

  /** The members that others have named, which this node's own state may be too old to list. */
  private final Set<String> referred = new TreeSet<>();

  private long nextId;
  private volatile @Nullable Found last;
  private boolean trusted;
  private boolean searching;

  Leader(Network network, Scheduler scheduler, Supplier<Collection<String>> addresses) {
    this.network = network;
    this.scheduler = scheduler;
    this.addresses = addresses;
  }

  Optional<Found> last() {
    return Optional.ofNullable(last);
  }

  /** As {@link Network#call}. Waiting for a leader to be found may take the timeout once more. */
  <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    whenFound(reply, timeout, leader -> send(leader.address(), method, request, timeout, reply));
    return reply;
  }

  CompletableFuture<Found> find(Duration timeout) {
    CompletableFuture<Found> found = new CompletableFuture<>();
    whenFound(found, timeout, found::complete);
    return found;
  }

  private void whenFound(CompletableFuture<?> reply, Duration timeout, Consumer<Found> action) {
    Found leader;
    boolean search = false;
    long id;
    synchronized (this) {
      id = nextId++;
      leader = trusted ? last : null;
      if (leader == null) {
        waiting.put(id, action);
        search = !searching;
        searching = true;
      }
    }
    if (leader != null) {
      action.accept(leader);
      return;
    }
    scheduler.after(timeout, () -> stopWaiting(id, reply));
    if (search) {
      askAll();
    }
  }

  private void stopWaiting(long id, CompletableFuture<?> reply) {
    synchronized (this) {
      if (waiting.remove(id) == null) {
        return;
      }
    }
    reply.completeExceptionally(
        SqlState.NODE_UNREACHABLE.error("the catalog has no leader: " + refusals()));
  }

  private <Q, R> void send(
      String address,
      Method<Q, R> method,
      Q request,
      Duration timeout,
      CompletableFuture<R> reply) {
    long id;
    synchronized (this) {
      id = nextId++;
      sent.put(id, new Sent(id, address, reply));
    }
    Futures.when(
        network.call(address, method, request, timeout),
        value -> {
          forget(id, false);
          reply.complete(value);
        },
        failure -> {
          forget(id, isUnreachable(failure));
          reply.completeExceptionally(failure);
        });
  }

  private synchronized void forget(long id, boolean failed) {
    if (sent.remove(id) != null && failed) {
      trusted = false;
    }
  }

  static boolean isUnreachable(Throwable failure) {
    return failure instanceof IsochronException error && error.state() == SqlState.NODE_UNREACHABLE;
  }

  private void askAll() {
    List<String> idle = new ArrayList<>();
    synchronized (this) {
      searching = !waiting.isEmpty();
      if (!searching) {
        return;
      }
      Set<String> candidates = new LinkedHashSet<>(addresses.get());
      candidates.addAll(referred);
      for (String address : candidates) {
        if (asked.add(address)) {
          idle.add(address);
        }
      }
    }
    for (String address : idle) {
      Futures.when(
          network.call(address, CatalogMethods.LEADER, Done.DONE, ASK_TIMEOUT),
          leading -> answered(new Found(address, leading)),
          failure -> refused(address, failure));
    }
    scheduler.after(ASK_EVERY, this::askAll);
  }

  synchronized String refusals() {
    return refusals.toString();
  }

  private void refused(String address, Throwable failure) {
    synchronized (this) {
      refusals.put(address, String.valueOf(failure.getMessage()));
    }
    Futures.when(
        network.call(address, CatalogMethods.MEMBERS, Done.DONE, ASK_TIMEOUT),
        members -> referredBy(address, members.addresses()),
        _ -> referredBy(address, List.of()));
  }

  private synchronized void referredBy(String address, List<String> members) {
    referred.addAll(members);
    asked.remove(address);
  }

  private void answered(Found leader) {
    synchronized (this) {
      asked.remove(leader.address());
      refusals.remove(leader.address());
    }
    adopt(leader, false);
  }

  /** Turns at once to a member that a majority has just confirmed. Cheap if it is no news. */
  void confirm(String member, UUID clusterId, CatalogState state) {
    Found known = last;
    if (known == null || !known.leading().member().equals(member)) {
      Node listed = state.nodes().get(member);
      if (listed != null) {
        adopt(new Found(listed.address(), new Leading(member, clusterId)), true);
      }
    }
  }

  /** The addresses of the catalog's members. */
  static List<String> listedIn(Map<String, Node> nodes) {
    return CatalogMethods.Members.among(nodes).addresses();
  }

  private void adopt(Found leader, boolean confirmed) {
    List<Sent> abandoned;
    List<Consumer<Found>> released;
    synchronized (this) {
      if (trusted && !confirmed) {
        return;
      }
      last = leader;
      trusted = true;
      abandoned =
          sent.values().stream().filter(call -> !call.address().equals(leader.address())).toList();
      abandoned.forEach(call -> sent.remove(call.id()));
      released = List.copyOf(waiting.values());
      waiting.clear();
    }
    abandoned.forEach(
        call ->
            call.reply()
                .completeExceptionally(
                    SqlState.NODE_UNREACHABLE.error("the catalog has a new leader")));
    released.forEach(action -> action.accept(leader));
  }
}
