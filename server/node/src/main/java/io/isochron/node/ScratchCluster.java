package io.isochron.node;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Beacon;
import io.isochron.client.ConnectionSettings;
import io.isochron.cold.store.ColdStore;
import io.isochron.config.NodeConfig;
import io.isochron.config.Roles;
import io.isochron.config.Secrets;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.engine.Engine;
import io.isochron.executor.ShardFragments;
import io.isochron.gateway.Gateway;
import io.isochron.gateway.GatewaySettings;
import io.isochron.host.Host;
import io.isochron.host.HostSettings;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.pgwire.Seats;
import io.isochron.rpc.Address;
import io.isochron.rpc.Credentials;
import io.isochron.rpc.NettyNetwork;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A whole small cluster inside this process, on loopback ports, with secrets of its own. It shares
 * nothing with the real node but its code.
 */
final class ScratchCluster implements AutoCloseable {
  static final String LOOPBACK = "127.0.0.1";
  private static final String MEMORY = "memory";
  private static final List<String> ROLES = List.of(Node.CATALOG, MEMORY, "row", Node.GATEWAY);
  private static final long ENGINE_BYTES = 128 << 20;

  private final SystemScheduler scheduler;
  private final Map<String, NettyNetwork> networks = new LinkedHashMap<>();
  private final List<CatalogClient> catalogs = new ArrayList<>();
  private final List<Engine> engines = new ArrayList<>();
  private final String password = UUID.randomUUID().toString();
  private final Beacon beacon = Beacon.create();
  private final Gateway gateway;

  /**
   * @param tls what its gateway offers clients, or null for no encryption
   * @param trouble is told of what would stop a real node
   */
  ScratchCluster(
      Disk disk, long applyRowsPerSecond, @Nullable SslContext tls, Consumer<Throwable> trouble) {
    scheduler = new SystemScheduler(2, trouble);
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    List<Node> nodes = new ArrayList<>();
    for (String role : ROLES) {
      String name = "rehearsal-" + role;
      NettyNetwork network = new NettyNetwork(new Credentials(name, secret, null), 2, 1, trouble);
      networks.put(role, network);
      nodes.add(
          Node.of(name, role, LOOPBACK + ":" + network.listen(new Address(LOOPBACK, 0)), name));
    }
    Node member = nodes.getFirst();
    MemoryLog.serve(
        member.name(),
        network(member.role()),
        scheduler,
        disk.folder(member.name()),
        nodes,
        beacon);
    for (Node node : nodes.subList(1, nodes.size())) {
      catalogs.add(
          CatalogClient.join(
              network(node.role()),
              scheduler,
              List.of(member.address()),
              node.name(),
              disk.clusterId()));
      if (node.isEngine()) {
        startHost(node.role(), catalogs.getLast(), disk.folder(node.name()), applyRowsPerSecond);
      }
    }
    NettyNetwork network = network(Node.GATEWAY);
    gateway =
        Gateway.start(
            GatewaySettings.of(new Address(LOOPBACK, 0).resolve(), tls, password, Secrets.ADMIN),
            catalogs.getLast(),
            network,
            scheduler,
            new Seats(network.bulkLoops(), network.lookupLoops()),
            disk.folder(Node.GATEWAY));
  }

  private NettyNetwork network(String role) {
    return requireNonNull(networks.get(role));
  }

  private void startHost(String role, Catalog catalog, Disk disk, long applyRowsPerSecond) {
    engines.add(Roles.engine(role).openShared(disk.folder("engine"), ENGINE_BYTES));
    Host.start(
        HostSettings.standard(applyRowsPerSecond, 2, 2 * ENGINE_BYTES),
        catalog,
        network(role),
        scheduler,
        disk.folder("host"),
        engines.getLast(),
        ColdStore.NONE,
        new ShardFragments());
  }

  Scheduler scheduler() {
    return scheduler;
  }

  /** {@code authority} is null if the gateway does not speak TLS. */
  ConnectionSettings settings(@Nullable Path authority) {
    Address address = new Address(LOOPBACK, gateway.address().getPort());
    return new LoopbackSql(NodeConfig.Port.at(address), authority)
        .settings(Secrets.ADMIN, password)
        .with("PGOPTIONS", "-c max_wait=1min");
  }

  Connection connect() throws SQLException {
    return settings(null).connect(0);
  }

  /** Has the memory node fall silent for a while. */
  void stumble(Duration span) {
    network(MEMORY)
        .lookupLoops()
        .group()
        .forEach(loop -> loop.execute(() -> LockSupport.parkNanos(span.toNanos())));
  }

  void loseMemoryNode() {
    catalogs.getFirst().close();
    network(MEMORY).close();
  }

  @Override
  public void close() {
    gateway.close();
    beacon.close();
    catalogs.forEach(CatalogClient::close);
    scheduler.close();
    networks.values().forEach(NettyNetwork::close);
    engines.forEach(Engine::close);
  }
}
