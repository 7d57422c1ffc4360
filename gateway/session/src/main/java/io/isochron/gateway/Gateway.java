package io.isochron.gateway;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.User;
import io.isochron.coordinator.history.Archiver;
import io.isochron.coordinator.read.Progress;
import io.isochron.coordinator.read.Reads;
import io.isochron.coordinator.read.ScanTurns;
import io.isochron.coordinator.write.ReplayServer;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.bytes.Format;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.gateway.activity.Connections;
import io.isochron.gateway.change.ChangeLayout;
import io.isochron.gateway.change.ReferentialActions;
import io.isochron.gateway.change.TemporarySweeper;
import io.isochron.gateway.change.TemporaryTables;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.read.SliceRun;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.slice.OtherGateways;
import io.isochron.gateway.slice.SliceServer;
import io.isochron.gateway.traffic.Traffic;
import io.isochron.gateway.users.Evictions;
import io.isochron.gateway.users.FailedLogins;
import io.isochron.gateway.users.Logins;
import io.isochron.gateway.users.Overruns;
import io.isochron.nodeapi.Peers;
import io.isochron.pgwire.Backend;
import io.isochron.pgwire.Client;
import io.isochron.pgwire.PgServer;
import io.isochron.pgwire.ScramVerifier;
import io.isochron.pgwire.Seats;
import io.isochron.pgwire.Session;
import io.isochron.pgwire.Startup;
import io.isochron.rpc.Network;
import io.isochron.sql.Planner;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A running gateway. */
public final class Gateway implements AutoCloseable {
  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(30);
  private static final Duration LOGIN_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration EVENTS_WAIT = Duration.ofSeconds(5);

  private final PgServer server;
  private final Traffic traffic;
  private final Writes writes;
  private final FailedLogins failedLogins;

  private Gateway(PgServer server, Traffic traffic, Writes writes, FailedLogins failedLogins) {
    this.failedLogins = failedLogins;
    this.writes = writes;
    this.traffic = traffic;
    this.server = server;
  }

  /**
   * Starts taking clients, and answering the cluster's pings.
   *
   * @param seats on the network's own loops, so that a point read never changes thread
   * @param disk the node's, on which it keeps a folder of scratch files
   */
  public static Gateway start(
      GatewaySettings settings,
      Catalog catalog,
      Network network,
      Scheduler threads,
      Seats seats,
      Disk disk) {
    Scheduler scheduler = threads.forRequests();
    Cluster cluster =
        new Cluster(
            catalog,
            scheduler,
            new Reads(catalog, network, scheduler),
            new Writes(catalog, network, scheduler, settings.writeBufferBytes()),
            new Progress(catalog, network, scheduler),
            new Archiver(catalog, network, scheduler),
            new Traffic(catalog, network, scheduler),
            new Connections(catalog, network, scheduler),
            new ScanTurns(scheduler, settings.queryMemoryBytes() / 2),
            ReportPool.of(scheduler, disk, settings.queryMemoryBytes()),
            new OtherGateways(new Peers(catalog, network, scheduler)),
            settings.queryMemoryBytes());
    ReplayServer.serve(network, cluster.writes());
    cluster.traffic().start();
    cluster.connections().start();
    TemporarySweeper.start(cluster);
    scheduler.start(Planner::warmUp);
    PgServer.Settings listening =
        new PgServer.Settings(
            settings.address(),
            settings.tls(),
            settings.requireTls(),
            settings.maxConnections(),
            LOGIN_TIMEOUT);
    Sessions sessions = new Sessions(settings, cluster);
    PgServer server = PgServer.start(listening, sessions, scheduler, seats);
    new SliceServer(
            scheduler,
            cluster.reports(),
            start -> SliceRun.of(start, server.memory().open(), sessions::internal))
        .serve(network);
    return new Gateway(server, cluster.traffic(), cluster.writes(), sessions.failedLogins);
  }

  public Writes writes() {
    return writes;
  }

  public Traffic traffic() {
    return traffic;
  }

  public InetSocketAddress address() {
    return server.address();
  }

  /** Takes no more clients, and gives the transactions of those that it has some time to finish. */
  public void drain() {
    server.drain(DRAIN_LIMIT);
    failedLogins.flush();
  }

  /** Closes every client's connection, which rolls back their writes. */
  @Override
  public void close() {
    server.close();
  }

  private static final class Sessions implements Backend {
    private final GatewaySettings settings;
    private final Cluster cluster;
    private final Logins logins;
    private final FailedLogins failedLogins;
    private final Evictions evictions;
    private final Overruns overruns;
    private final PlanCache plans = new PlanCache();

    Sessions(GatewaySettings settings, Cluster cluster) {
      this.settings = settings;
      this.cluster = cluster;
      logins = new Logins(cluster.catalog(), settings.password());
      evictions = new Evictions(cluster.catalog(), cluster.scheduler());
      overruns = new Overruns(cluster.catalog(), cluster.scheduler());
      failedLogins =
          new FailedLogins(
              cluster.scheduler(),
              name -> cluster.catalog().state().access().users().containsKey(name),
              all -> save(cluster, all));
    }

    private static void save(Cluster cluster, List<Command.FailedLogin> all) {
      Format.requireVersion(5, "an event for a failed login");
      // While the catalog is away, this refuses for certain. The command would be left in doubt.
      var _ = Futures.join(cluster.catalog().fresh(EVENTS_WAIT));
      cluster.writes().run(new Command.Tick(all), EVENTS_WAIT);
    }

    @Override
    public void refused(Startup startup, @Nullable InetSocketAddress from) {
      noteFailure(startup, from, "password authentication failed");
    }

    private void noteFailure(Startup startup, @Nullable InetSocketAddress from, String reason) {
      failedLogins.note(
          startup.user(),
          from == null ? null : from.getHostString(),
          startup.settings().getOrDefault("application_name", ""),
          reason);
    }

    @Override
    public CompletableFuture<ScramVerifier> verifier(String user) {
      return logins.verifier(user);
    }

    @Override
    public CompletableFuture<Done> admit(
        Startup startup, @Nullable InetSocketAddress from, Consumer<Runnable> onClose) {
      return cluster
          .connections()
          .headcount()
          .connect(startup.user(), onClose)
          .whenComplete(
              (_, refusal) -> {
                if (refusal != null) {
                  noteFailure(startup, from, "too many connections for the role");
                }
              });
    }

    @Override
    public int nextProcessId() {
      return cluster.connections().nextProcessId();
    }

    @Override
    public Session open(Startup startup, ScramVerifier met, Client client) {
      User user = logins.holder(startup.user(), met).orElse(null);
      if (user == null) {
        refused(startup, client.address());
        throw startup.refusal();
      }
      if (user.profile().noLogin()) {
        noteFailure(startup, client.address(), "the role is not permitted to log in");
        throw SqlState.INVALID_AUTHORIZATION.error(
            "role \"%s\" is not permitted to log in".formatted(user.name()));
      }
      if (!startup.database().equals(settings.database())) {
        noteFailure(startup, client.address(), "no such database");
        throw SqlState.UNKNOWN_DATABASE.error(
            "database \"%s\" does not exist; this cluster's is \"%s\""
                .formatted(startup.database(), settings.database()));
      }
      SessionState session = newSession(startup, user, client);
      if (logins.areProven()) {
        session.readFloor().noteProof();
      }
      evictions.watch(client, session.login());
      overruns.watch(client, session.limits());
      cluster.connections().add(session, client);
      return new SqlSession(session, plans);
    }

    SessionState internal(Client client) {
      return newSession(
          new Startup(User.ADMIN, settings.database(), Map.of("statement_timeout", "0")),
          cluster.catalog().state().access().user(User.ADMIN),
          client);
    }

    private SessionState newSession(Startup startup, User user, Client client) {
      return new SessionState(
          cluster,
          startup,
          user,
          client,
          ChangeLayout::rulesOf,
          ReferentialActions::beforeCommit,
          TemporaryTables::beforeCommit);
    }
  }
}
