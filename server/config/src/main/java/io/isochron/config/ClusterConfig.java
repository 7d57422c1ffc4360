package io.isochron.config;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.yaml}.
 *
 * @param tls whether every connection is encrypted, as it must be off loopback
 * @param cold where cold history goes, if anywhere
 * @param startWithMemberAbsent whether four of five catalog members may start without the fifth.
 *     That shortens an outage after a power cut. It is off since it can lose a confirmed delta if
 *     disks come back old, so set it only where they cannot. See journal/four-of-five.md
 */
public record ClusterConfig(
    boolean tls,
    @Nullable ColdConfig cold,
    CopyPace pace,
    boolean startWithMemberAbsent,
    UpgradePolicy upgrades,
    List<NodeConfig> nodes) {
  private static final String LOOPBACK = "127.0.0.1";
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9_.:-]{0,252}");
  private static final Pattern LOOPBACK_HOSTS =
      Pattern.compile("localhost|::1|127(\\.\\d{1,3}){3}");

  public ClusterConfig {
    nodes = List.copyOf(nodes);
  }

  public ClusterConfig(boolean tls, @Nullable ColdConfig cold, List<NodeConfig> nodes) {
    this(tls, cold, CopyPace.DEFAULT, nodes);
  }

  public ClusterConfig(
      boolean tls, @Nullable ColdConfig cold, CopyPace pace, List<NodeConfig> nodes) {
    this(tls, cold, pace, false, UpgradePolicy.DEFAULT, nodes);
  }

  public ClusterConfig startingWithMemberAbsent() {
    return new ClusterConfig(tls, cold, pace, true, upgrades, nodes);
  }

  public ClusterConfig withUpgrades(UpgradePolicy policy) {
    return new ClusterConfig(tls, cold, pace, startWithMemberAbsent, policy, nodes);
  }

  public ClusterConfig withNodes(List<NodeConfig> others) {
    return new ClusterConfig(tls, cold, pace, startWithMemberAbsent, upgrades, others);
  }

  /** A cluster on this machine, whose gateways take clients on the first ports. */
  public static ClusterConfig local(int firstPort, Map<String, Integer> counts) {
    Map<String, Integer> shape = Roles.shape(counts);
    int gateways = shape.getOrDefault(Node.GATEWAY, 0);
    ClusterConfig config = new ClusterConfig(false, new ColdConfig.Folder("cold"), List.of());
    for (var role : shape.entrySet()) {
      for (int i = 1; i <= role.getValue(); i++) {
        String name = config.newName(role.getKey(), _ -> false);
        config = config.with(config.plan(name, role.getKey(), LOOPBACK, name, firstPort, gateways));
      }
    }
    return config;
  }

  /**
   * A cluster of real machines.
   *
   * @param machines all {@code HOST=ROLE,ROLE}, or all bare hosts over which to deal the nodes out.
   *     A host may be followed by {@code @ZONE}.
   */
  public static ClusterConfig spread(
      List<String> machines, int firstPort, Map<String, Integer> counts) {
    ClusterConfig config = new ClusterConfig(true, null, List.of());
    for (Layout.Seat seat : Layout.of(machines, counts)) {
      String name = config.newName(seat.role(), _ -> false);
      NodeConfig node = config.plan(name, seat.role(), seat.host(), seat.host(), firstPort, 1);
      config = config.with(node.inZone(seat.zone()));
    }
    return config;
  }

  private String newName(String role, Predicate<String> used) {
    return Stream.iterate(1, number -> number + 1)
        .map(number -> Roles.of(role) + "-" + number)
        .filter(name -> find(name).isEmpty() && !used.test(name))
        .findFirst()
        .orElseThrow();
  }

  /**
   * A node on ports of its host that no other node has.
   *
   * @param clientPorts how many ports from the first are kept for gateways' clients
   */
  private NodeConfig plan(
      String name, String asked, String host, String machine, int firstPort, int clientPorts) {
    String role = Roles.of(asked);
    if (!HOST.matcher(host).matches()) {
      throw SqlState.BAD_CONFIGURATION.error(
          "\"" + host + "\" is not a host name or an IP address");
    }
    Set<Address> taken =
        nodes.stream()
            .flatMap(NodeConfig::ports)
            .flatMap(port -> Stream.of(port.address(), port.listen()))
            .collect(Collectors.toCollection(HashSet::new));
    NodeConfig.Port sql = role.equals(Node.GATEWAY) ? take(taken, host, firstPort) : null;
    return new NodeConfig(
        name,
        role,
        machine,
        zoneOf(machine),
        take(taken, host, firstPort + clientPorts),
        sql,
        take(taken, host, firstPort + clientPorts),
        0,
        0,
        null,
        asked.equals(Roles.SPARE));
  }

  private String zoneOf(String machine) {
    return nodes.stream()
        .filter(node -> node.machine().equals(machine))
        .map(NodeConfig::zone)
        .findFirst()
        .orElse("");
  }

  private static NodeConfig.Port take(Set<Address> taken, String host, int from) {
    int port = from;
    while (!taken.add(new Address(host, port))) {
      port++;
    }
    return NodeConfig.Port.at(new Address(host, port));
  }

  /**
   * One more node of a role, not yet in this configuration.
   *
   * @param host its machine, or null for a node of a local cluster, which is its own machine
   * @param used names that it must not take, beyond those here
   */
  public NodeConfig next(String role, @Nullable String host, Predicate<String> used) {
    String name = newName(role, used);
    int firstPort =
        nodes.stream()
            .flatMap(NodeConfig::ports)
            .mapToInt(port -> port.listen().port())
            .min()
            .orElseThrow();
    return host == null
        ? plan(name, role, LOOPBACK, name, firstPort, 0)
        : plan(name, role, host, host, firstPort, 1);
  }

  public Optional<NodeConfig> find(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public NodeConfig node(String name) {
    return find(name)
        .orElseThrow(
            () ->
                SqlState.BAD_CONFIGURATION.error(
                    "there is no node \"%s\"; the nodes are %s"
                        .formatted(name, String.join(", ", names()))));
  }

  public List<String> names() {
    return nodes.stream().map(NodeConfig::name).toList();
  }

  public List<NodeConfig> withRole(String role) {
    return nodes.stream().filter(node -> node.role().equals(role)).toList();
  }

  /** The web console of the first gateway that has one. */
  public Optional<String> consoleAddress() {
    return withRole(Node.GATEWAY).stream()
        .flatMap(gateway -> Stream.ofNullable(gateway.http()))
        .map(port -> (tls ? "https://" : "http://") + port.address())
        .findFirst();
  }

  /** Where the catalog's members answer. */
  public List<String> catalogAddresses() {
    return withRole(Node.CATALOG).stream()
        .map(member -> member.rpc().address().toString())
        .toList();
  }

  /** Adds a node, or replaces the one of its name. */
  public ClusterConfig with(NodeConfig node) {
    Map<String, NodeConfig> byName = new LinkedHashMap<>();
    nodes.forEach(old -> byName.put(old.name(), old));
    byName.put(node.name(), node);
    return withNodes(List.copyOf(byName.values()));
  }

  public ClusterConfig without(String name) {
    return withNodes(nodes.stream().filter(node -> !node.name().equals(name)).toList());
  }

  /** Refuses a cluster that could not work, or would not be safe. */
  public void check() {
    for (String role : List.of(Node.CATALOG, Node.GATEWAY)) {
      if (withRole(role).stream().allMatch(NodeConfig::spare)) {
        throw SqlState.BAD_CONFIGURATION.error("nodes: a cluster needs a node of the role " + role);
      }
    }
    Map<Address, String> owners = new HashMap<>();
    for (NodeConfig node : nodes) {
      if (!node.zone().equals(zoneOf(node.machine()))) {
        throw SqlState.BAD_CONFIGURATION.error(
            "nodes.%s.zone: every node of the machine %s needs the same one"
                .formatted(node.name(), node.machine()));
      }
      for (var each : node.portsByPrefix().entrySet()) {
        NodeConfig.Port port = each.getValue();
        String key = "nodes.%s.%saddress".formatted(node.name(), each.getKey());
        String other = owners.put(port.address(), key);
        if (other != null) {
          throw SqlState.BAD_CONFIGURATION.error(
              "%s: %s is already taken by %s".formatted(key, port.address(), other));
        }
        if (!tls && !(isLoopback(port.address().host()) && isLoopback(port.listen().host()))) {
          throw SqlState.BAD_CONFIGURATION.error(
              "tls: must be true, since %s is not on loopback; `isochron cluster init` makes the certificates"
                  .formatted(isLoopback(port.address().host()) ? node.listenKey(port) : key));
        }
      }
    }
  }

  static boolean isLoopback(String host) {
    return LOOPBACK_HOSTS.matcher(host).matches();
  }
}
