package io.isochron.config;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Node;
import io.isochron.rpc.Address;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's entry in {@code cluster.yaml}.
 *
 * @param machine nodes that share one count as one disk
 * @param zone machines that share one may fail together; empty for none
 * @param rpc where other nodes call it
 * @param sql where a gateway takes clients; null for other roles
 * @param http where it gives metrics and readiness, and a gateway its console; null for nowhere
 * @param applyRowsPerSecond 0 for no cap
 * @param memoryMb 0 for a share of the machine's
 * @param sparedCores how many cores its bulk work leaves to lookups; null to go by the machine
 * @param spare a catalog member that joins without a vote
 */
public record NodeConfig(
    String name,
    String role,
    String machine,
    String zone,
    Port rpc,
    @Nullable Port sql,
    @Nullable Port http,
    long applyRowsPerSecond,
    long memoryMb,
    @Nullable Integer sparedCores,
    boolean spare) {

  /** The address that others use, and the one to bind, which differ behind a proxy or a NAT. */
  public record Port(Address address, Address listen) {
    public static Port at(Address address) {
      return new Port(address, address);
    }

    /** The same socket, which others are to reach through another address. */
    public Port behind(Address proxy) {
      return new Port(proxy, listen);
    }
  }

  /** Where a gateway takes clients. */
  public Port sqlPort() {
    return requireNonNull(sql);
  }

  public Stream<Port> ports() {
    return portsByPrefix().values().stream();
  }

  /** Its ports, by what comes before {@code address} and {@code listen} in their keys. */
  Map<String, Port> portsByPrefix() {
    Map<String, Port> ports = new LinkedHashMap<>(Map.of("", rpc));
    if (sql != null) {
      ports.put("sql_", sql);
    }
    if (http != null) {
      ports.put("http_", http);
    }
    return ports;
  }

  /** The key of {@code cluster.yaml} that says what one of its ports binds. */
  public String listenKey(Port port) {
    String prefix = port.equals(sql) ? "sql_" : port.equals(http) ? "http_" : "";
    return "nodes."
        + name
        + "."
        + prefix
        + (port.listen.equals(port.address) ? "address" : "listen");
  }

  public Node toNode() {
    return Node.of(name, role, rpc.address().toString(), machine)
        .inZone(zone)
        .asSpare(spare)
        .withDurability(Servers.keepData(role));
  }

  public NodeConfig withPorts(Port newRpc, @Nullable Port newSql) {
    return new NodeConfig(
        name,
        role,
        machine,
        zone,
        newRpc,
        newSql,
        http,
        applyRowsPerSecond,
        memoryMb,
        sparedCores,
        spare);
  }

  public NodeConfig inZone(String newZone) {
    return new NodeConfig(
        name,
        role,
        machine,
        newZone,
        rpc,
        sql,
        http,
        applyRowsPerSecond,
        memoryMb,
        sparedCores,
        spare);
  }

  public NodeConfig withApplyRowsPerSecond(long cap) {
    return new NodeConfig(
        name, role, machine, zone, rpc, sql, http, cap, memoryMb, sparedCores, spare);
  }

  public NodeConfig withMemoryMb(long megabytes) {
    return new NodeConfig(
        name,
        role,
        machine,
        zone,
        rpc,
        sql,
        http,
        applyRowsPerSecond,
        megabytes,
        sparedCores,
        spare);
  }

  public NodeConfig asVoter() {
    return new NodeConfig(
        name,
        role,
        machine,
        zone,
        rpc,
        sql,
        http,
        applyRowsPerSecond,
        memoryMb,
        sparedCores,
        false);
  }

  public NodeConfig withSparedCores(int count) {
    return new NodeConfig(
        name, role, machine, zone, rpc, sql, http, applyRowsPerSecond, memoryMb, count, spare);
  }
}
