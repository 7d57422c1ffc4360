package io.isochron.gateway;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.User;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.engine.EngineProvider;
import io.isochron.host.Host;
import io.isochron.host.HostSettings;
import io.isochron.memorycatalog.MemoryLog;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.pgwire.Seats;
import io.isochron.rpc.Address;
import io.isochron.rpc.Credentials;
import io.isochron.rpc.NettyNetwork;
import io.isochron.rpc.Network;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;

/** Two gateways, a catalog of one member and two engines, in this process and for all tests. */
final class SmallCluster {
  static final List<Throwable> HALTS = new CopyOnWriteArrayList<>();

  /** What each gateway knows of the catalog. */
  static final List<LaggingCatalog> CATALOGS = new CopyOnWriteArrayList<>();

  private static final List<Network> NETWORKS = new CopyOnWriteArrayList<>();

  static final String USER = User.ADMIN;
  static final Scheduler SCHEDULER = new SystemScheduler(2, SmallCluster::halt);
  static final List<Gateway> GATEWAYS = start();

  private SmallCluster() {}

  private static void halt(Throwable cause) {
    HALTS.add(cause);
  }

  static Connection connect(int gateway, String options) throws SQLException {
    int port = GATEWAYS.get(gateway).address().getPort();
    return DriverManager.getConnection(
        "jdbc:postgresql://localhost:" + port + "/db?socketTimeout=60&" + options, USER, "secret");
  }

  /** The ids of the tables whose history the first gateway's statements hold. */
  static Set<Integer> heldTables() {
    String address = requireNonNull(CATALOGS.getFirst().state().nodes().get("gateway-1")).address();
    return NETWORKS
        .getLast()
        .call(address, HistoryHolds.OLDEST, Done.DONE, Duration.ofMinutes(1))
        .join()
        .byTable()
        .keySet();
  }

  private static List<Gateway> start() {
    Map<Node, NettyNetwork> networks = new LinkedHashMap<>();
    for (String name : List.of("catalog-1", "row-1", "column-1", "gateway-1", "gateway-2")) {
      NettyNetwork network =
          new NettyNetwork(new Credentials(name, new byte[32], null), 1, 1, SmallCluster::halt);
      int port = network.listen(new Address("127.0.0.1", 0));
      networks.put(
          Node.of(name, name.substring(0, name.indexOf('-')), "127.0.0.1:" + port, name), network);
    }
    List<Node> nodes = List.copyOf(networks.keySet());
    UUID id = UUID.randomUUID();
    Disk disk = new LocalDisk(Path.of("target", "cluster-" + id), id);
    Node member = nodes.getFirst();
    MemoryLog.serve(
        member.name(), networks.remove(member), SCHEDULER, disk.folder("catalog"), nodes);
    List<Gateway> gateways = new ArrayList<>();
    networks.forEach(
        (node, network) -> {
          Catalog catalog =
              CatalogClient.join(network, SCHEDULER, List.of(member.address()), node.name(), id);
          if (node.isEngine()) {
            startEngine(
                node, catalog, new CountingNetwork(node.name(), network), disk.folder(node.name()));
          } else {
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            GatewaySettings settings = GatewaySettings.of(address, null, "secret", "db");
            NETWORKS.add(network);
            CATALOGS.add(new LaggingCatalog(catalog));
            gateways.add(
                Gateway.start(
                    settings,
                    CATALOGS.getLast(),
                    network,
                    SCHEDULER,
                    new Seats(network.bulkLoops(), network.lookupLoops()),
                    disk.folder(node.name())));
          }
        });
    return gateways;
  }

  private static void startEngine(Node node, Catalog catalog, Network network, Disk disk) {
    for (EngineProvider provider : ServiceLoader.load(EngineProvider.class)) {
      if (provider.name().equals(node.role())) {
        Host.start(
            HostSettings.standard(0, 2, 512 << 20),
            catalog,
            network,
            SCHEDULER,
            disk.folder("host"),
            provider.open(disk.folder("engine"), 256 << 20),
            ColdStore.NONE,
            new ForgetfulFragments());
      }
    }
  }
}
