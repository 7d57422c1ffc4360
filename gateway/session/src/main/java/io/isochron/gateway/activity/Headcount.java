package io.isochron.gateway.activity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Limit;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.executor.exchange.ReportUser;
import io.isochron.gateway.session.Cancellation;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts users' connections and reports over all gateways, for those who have a limit. A newcomer
 * is counted here before the others are asked, so of two at once at least one sees the other. A
 * gateway that is silent counts as having none. Thread-safe.
 */
public final class Headcount {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A report that must wait looks again after one to three times this. */
  private static final Duration PAUSE = Duration.ofMillis(25);

  private static final Method<Question, Count> COUNT =
      Method.of("headcount", Lane.CONTROL, Question.class, Count.class);

  /** Asks what a user has on a gateway. */
  @Since(5)
  public record Question(String user) {}

  /** What a user has on some gateways. */
  @Since(5)
  public record Count(int connections, int reports) {
    static final Count NONE = new Count(0, 0);

    Count plus(Count other) {
      return new Count(connections + other.connections, reports + other.reports);
    }
  }

  /** A statement that is a report, or waits to be one, until it ends. */
  private static final class Place {
    final BooleanSupplier lasts;
    boolean isCounted;

    Place(BooleanSupplier lasts) {
      this.lasts = lasts;
    }
  }

  private final Peers peers;
  private final Map<String, Integer> connections = new HashMap<>();

  /** Each user's, in the order in which they came. */
  private final Map<String, List<Place>> reports = new HashMap<>();

  Headcount(Peers peers) {
    this.peers = peers;
  }

  void serve(Network network) {
    network.serve(COUNT, question -> completedFuture(here(question.user)));
  }

  /**
   * Counts a connection until it closes, or fails with 53300. Does not block.
   *
   * @param onClose takes what is to be run then
   */
  public CompletableFuture<Done> connect(String user, Consumer<Runnable> onClose) {
    int count = addConnections(user, 1);
    AtomicBoolean isCounted = new AtomicBoolean(true);
    Runnable leave =
        () -> {
          if (isCounted.getAndSet(false)) {
            var _ = addConnections(user, -1);
          }
        };
    onClose.accept(leave);
    Integer limit = peers.catalog().state().access().limit(user, Limit.CONNECTIONS);
    if (limit == null) {
      return completedFuture(Done.DONE);
    }
    return (count > limit ? completedFuture(Count.NONE) : elsewhere(user))
        .thenApply(
            others -> {
              if (count + others.connections > limit) {
                leave.run();
                throw SqlState.TOO_MANY_CONNECTIONS.error(
                    "too many connections for role \"%s\"".formatted(user));
              }
              return Done.DONE;
            });
  }

  private synchronized int addConnections(String user, int more) {
    int count = connections.merge(user, more, Integer::sum);
    if (count == 0) {
      connections.remove(user);
      reports.remove(user);
    }
    return count;
  }

  /**
   * Waits until a statement is within its user's limit on reports. It then counts while it lasts.
   *
   * @param limit the present one; null once it has been removed
   */
  public void awaitReport(
      ReportUser user,
      Supplier<@Nullable Integer> limit,
      BooleanSupplier lasts,
      Cancellation statement) {
    String name = user.name();
    Place place = new Place(lasts);
    synchronized (this) {
      reports.computeIfAbsent(name, _ -> new ArrayList<>()).add(place);
    }
    user.setWaiting(true);
    try {
      for (Integer most = limit.get(); most != null; most = limit.get()) {
        int count = tryToCount(name, place, most);
        if (count > 0 && count + statement.await(elsewhere(name)).reports <= most) {
          return;
        }
        synchronized (this) {
          place.isCounted = false;
        }
        long pause = PAUSE.toNanos();
        peers
            .scheduler()
            .sleep(Duration.ofNanos(peers.scheduler().random().nextLong(pause, 3 * pause)));
        statement.check();
      }
    } catch (RuntimeException e) {
      synchronized (this) {
        placesOf(name).remove(place);
      }
      throw e;
    } finally {
      user.setWaiting(false);
    }
  }

  /** How many count here with it; or 0 if it is not the next, or would be too many. */
  private synchronized int tryToCount(String user, Place place, int most) {
    int count = here(user).reports + 1;
    place.isCounted =
        count <= most
            && placesOf(user).stream()
                .takeWhile(it -> !it.equals(place))
                .allMatch(it -> it.isCounted);
    return place.isCounted ? count : 0;
  }

  private List<Place> placesOf(String user) {
    List<Place> places = reports.getOrDefault(user, new ArrayList<>());
    places.removeIf(it -> !it.lasts.getAsBoolean());
    return places;
  }

  private synchronized Count here(String user) {
    return new Count(
        connections.getOrDefault(user, 0),
        (int) placesOf(user).stream().filter(it -> it.isCounted).count());
  }

  private CompletableFuture<Count> elsewhere(String user) {
    String self = peers.catalog().boot().node();
    CompletableFuture<Count> sum = completedFuture(Count.NONE);
    for (Node node : peers.catalog().state().nodes().values()) {
      if (node.role().equals(Node.GATEWAY) && node.up() && !node.name().equals(self)) {
        sum =
            sum.thenCombine(
                peers
                    .call(node, COUNT, new Question(user), PATIENCE)
                    .exceptionally(_ -> Count.NONE),
                Count::plus);
      }
    }
    return sum;
  }
}
