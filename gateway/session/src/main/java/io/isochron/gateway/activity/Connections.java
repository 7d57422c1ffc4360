package io.isochron.gateway.activity;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClientSessions;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Rights;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.gateway.locks.GatewayLocks;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.Peers;
import io.isochron.pgwire.Client;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This gateway's sessions, and the way to those of the other gateways. Thread-safe. */
public final class Connections {
  /** A process id is its gateway's number, and then so many bits of a counter. */
  private static final int COUNTER_BITS = 21;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Method<Done, Reports> REPORTS =
      Method.of("sessions", Lane.CONTROL, Done.class, Reports.class);
  private static final Method<Interrupt, Interrupted> INTERRUPT =
      Method.of("interrupt-session", Lane.CONTROL, Interrupt.class, Interrupted.class);

  private static final Duration GLANCE = Duration.ofMillis(500);
  private static final Method<Done, Work> WORK =
      Method.of("work", Lane.CONTROL, Done.class, Work.class);

  /** What some gateways' sessions are doing for writes, and what they say of their feeds. */
  @Since(5)
  public record Work(List<WriteWork> writes, List<StoppedFeed> feeds) {}

  /** Those of one gateway. */
  public record Reports(List<Activity.Report> sessions) {}

  /**
   * Asks to cancel a session's statement, or to end the session.
   *
   * @param onlyOf the users whose sessions the asker may interrupt; null for all
   */
  public record Interrupt(int pid, boolean terminates, @Nullable List<String> onlyOf) {}

  /** What came of an {@link Interrupt}. */
  public record Interrupted(boolean found, boolean permitted) {}

  private record Connected(SessionState session, Client client) {}

  private final Peers peers;
  private final Network network;
  private final GatewayLocks advisoryLocks;
  private final Headcount headcount;
  private final Map<Integer, Connected> byPid = new ConcurrentHashMap<>();
  private final AtomicInteger counter = new AtomicInteger();

  public Connections(Catalog catalog, Network network, Scheduler scheduler) {
    this.network = network;
    peers = new Peers(catalog, network, scheduler);
    advisoryLocks = new GatewayLocks(catalog, scheduler);
    headcount = new Headcount(peers);
  }

  /** Begins to answer the other gateways. */
  public void start() {
    network.serve(REPORTS, _ -> peers.scheduler().spawn(this::reports));
    network.serve(WORK, _ -> peers.scheduler().spawn(this::work));
    network.serve(INTERRUPT, request -> CompletableFuture.completedFuture(interruptOwn(request)));
    headcount.serve(network);
  }

  public Headcount headcount() {
    return headcount;
  }

  public GatewayLocks advisoryLocks() {
    return advisoryLocks;
  }

  /** One that no session of the cluster has. */
  public int nextProcessId() {
    ClientSessions all = peers.catalog().state().sessions();
    int first = all.gatewayNumbers().getOrDefault(peers.catalog().boot().node(), 0) << COUNTER_BITS;
    while (true) {
      int pid = first | counter.incrementAndGet() & (1 << COUNTER_BITS) - 1;
      if (pid != 0 && !byPid.containsKey(pid)) {
        return pid;
      }
    }
  }

  /** Lists a session until its connection closes. */
  public void add(SessionState session, Client client) {
    byPid.put(client.processId(), new Connected(session, client));
    client.onClose(() -> byPid.remove(client.processId()));
  }

  /** The temporary schemas of this gateway's sessions. */
  public Set<String> temporarySchemas() {
    return byPid.values().stream()
        .flatMap(it -> Stream.ofNullable(it.session.temporary().name()))
        .collect(Collectors.toSet());
  }

  private Reports reports() {
    return new Reports(
        byPid.values().stream()
            .map(it -> it.session.report())
            .sorted(Comparator.comparingInt(Activity.Report::pid))
            .toList());
  }

  /** The sessions of every gateway that is up, with a warning for each that is silent. Blocks. */
  public List<Activity.Report> ofAllGateways(CatalogState state, Consumer<IsochronException> warn) {
    Map<String, CompletableFuture<Reports>> replies = new TreeMap<>();
    state.nodes().values().stream()
        .filter(node -> node.role().equals(Node.GATEWAY) && node.up())
        .forEach(node -> replies.put(node.name(), peers.call(node, REPORTS, Done.DONE, TIMEOUT)));
    List<Activity.Report> all = new ArrayList<>();
    replies.forEach(
        (gateway, reply) -> {
          try {
            all.addAll(Futures.join(reply).sessions());
          } catch (IsochronException silence) {
            warn.accept(
                SqlState.WARNING.error(gateway + " did not answer, so its sessions are left out"));
          }
        });
    return all;
  }

  private Work work() {
    List<SessionState> sessions = byPid.values().stream().map(Connected::session).toList();
    return new Work(
        sessions.stream().flatMap(it -> Stream.ofNullable(it.work())).toList(),
        sessions.stream().flatMap(it -> Stream.ofNullable(it.activity().feed())).toList());
  }

  /** That of the gateways that answer at once. Blocks. */
  public Work workOfAllGateways(CatalogState state) {
    Work none = new Work(List.of(), List.of());
    List<Work> all =
        state.nodes().values().stream()
            .filter(
                node -> state.formatVersion() >= 5 && node.role().equals(Node.GATEWAY) && node.up())
            .map(node -> peers.call(node, WORK, Done.DONE, GLANCE).exceptionally(_ -> none))
            .toList()
            .stream()
            .map(Futures::join)
            .toList();
    return new Work(
        all.stream().flatMap(it -> it.writes.stream()).toList(),
        all.stream().flatMap(it -> it.feeds.stream()).toList());
  }

  /** Interrupts a session of any gateway for a user. Returns whether there was one. Blocks. */
  public boolean interrupt(CatalogState state, Rights asker, int pid, boolean terminates) {
    Map<String, Integer> numbers = state.sessions().gatewayNumbers();
    Node gateway =
        state.nodes().values().stream()
            .filter(node -> Objects.equals(numbers.get(node.name()), pid >> COUNTER_BITS))
            .findAny()
            .orElse(null);
    if (gateway == null) {
      return false;
    }
    List<String> onlyOf =
        asker.isSuperuser()
            ? null
            : state.access().rolesOf(asker.user()).stream()
                .filter(role -> !state.rights(role).isSuperuser())
                .toList();
    Interrupted outcome;
    try {
      outcome =
          Futures.join(
              peers.call(gateway, INTERRUPT, new Interrupt(pid, terminates, onlyOf), TIMEOUT));
    } catch (IsochronException e) {
      throw SqlState.UNAVAILABLE.error(
          "%s, which process %d would be on, did not answer; see sys.nodes"
              .formatted(gateway.name(), pid),
          e);
    }
    if (outcome.found && !outcome.permitted) {
      asker.requireSuperuser(
          "interrupt the session of a superuser, or of a role that they are not in");
    }
    return outcome.found;
  }

  private Interrupted interruptOwn(Interrupt request) {
    Connected target = byPid.get(request.pid);
    if (target == null
        || request.onlyOf != null && !request.onlyOf.contains(target.session.login().name())) {
      return new Interrupted(target != null, false);
    }
    if (request.terminates) {
      target.client.terminate(
          SqlState.TERMINATED.error("terminating connection due to administrator command"));
    } else {
      target.session.watchdog().cancel();
    }
    return new Interrupted(true, true);
  }
}
