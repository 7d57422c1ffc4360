package io.isochron.config;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/** A {@code cluster.yaml}, and the files that belong beside it. */
public record ConfigFile(Path path) {
  private static final int VERSION = 1;
  private static final String MEMBER_ABSENT = "start_with_member_absent";
  private static final Duration LOCK_PATIENCE = Duration.ofMinutes(5);

  public ConfigFile {
    path = path.toAbsolutePath().normalize();
  }

  public static ConfigFile in(Path folder) {
    return new ConfigFile(folder.resolve("cluster.yaml"));
  }

  public Path folder() {
    return requireNonNull(path.getParent());
  }

  public Secrets secrets() {
    return new Secrets(path.resolveSibling("secrets"));
  }

  /** To be held by whoever changes this file or those that follow from it. Not reentrant. */
  public FolderLock lock() {
    return FolderLock.take(folder(), LOCK_PATIENCE);
  }

  public ClusterConfig read() {
    String text = TextFiles.read(path);
    try {
      return parse(text);
    } catch (YamlEngineException | IsochronException e) {
      throw SqlState.BAD_CONFIGURATION.error(path + ": " + e.getMessage(), e);
    }
  }

  private static ClusterConfig parse(String text) {
    Section top = new Section("", new Load(LoadSettings.builder().build()).loadFromString(text));
    if (top.number("version", 1, Integer.MAX_VALUE) != VERSION) {
      throw top.error("version", "this release reads version " + VERSION);
    }
    Section nodes = top.section("nodes");
    ClusterConfig config =
        new ClusterConfig(
            top.flag("tls"),
            top.has("cold") ? cold(top.section("cold")) : null,
            CopyPace.read(top),
            top.has(MEMBER_ABSENT) && top.flag(MEMBER_ABSENT),
            UpgradePolicy.read(top),
            nodes.names().stream().map(name -> node(name, nodes.section(name))).toList());
    top.finish();
    config.check();
    return config;
  }

  private static ColdConfig cold(Section keys) {
    ColdConfig cold =
        keys.has("bucket")
            ? ColdConfig.S3.read(keys)
            : keys.requiredText("folder", ColdConfig.Folder::new);
    keys.finish();
    return cold;
  }

  private static NodeConfig node(String name, Section keys) {
    String role =
        keys.requiredText(
            "role",
            text -> {
              Roles.check(text);
              return text;
            });
    NodeConfig.Port rpc = port(keys, "");
    boolean engine = !role.equals(Node.GATEWAY) && !role.equals(Node.CATALOG);
    NodeConfig node =
        new NodeConfig(
            name,
            role,
            keys.text("machine", text -> text).orElse(rpc.address().host()),
            keys.text("zone", text -> text).orElse(""),
            rpc,
            role.equals(Node.GATEWAY) ? port(keys, "sql_") : null,
            keys.has("http_address") || keys.has("http_listen") ? port(keys, "http_") : null,
            engine ? keys.number("apply_rows_per_second", 0, Long.MAX_VALUE) : 0,
            keys.number("memory_mb", 256, 1 << 24),
            keys.has("spared_cores") ? (int) keys.number("spared_cores", 0, 1024) : null,
            role.equals(Node.CATALOG) && keys.has("spare") && keys.flag("spare"));
    keys.finish();
    return node;
  }

  private static NodeConfig.Port port(Section keys, String prefix) {
    Address address = keys.requiredText(prefix + "address", Address::parse);
    return new NodeConfig.Port(
        address, keys.text(prefix + "listen", Address::parse).orElse(address));
  }

  /** Replaces the file, unless the configuration could not be read back. */
  public void write(ClusterConfig config) {
    Map<String, Object> nodes = new LinkedHashMap<>();
    config.nodes().forEach(node -> nodes.put(node.name(), keys(node)));
    Map<String, Object> top = new LinkedHashMap<>();
    top.put("version", VERSION);
    top.put("tls", config.tls());
    if (config.cold() != null) {
      top.put("cold", config.cold().keys());
    }
    top.putAll(config.pace().keys());
    if (config.startWithMemberAbsent()) {
      top.put(MEMBER_ABSENT, true);
    }
    top.putAll(config.upgrades().keys());
    top.put("nodes", nodes);
    String text =
        new Dump(DumpSettings.builder().setDefaultFlowStyle(FlowStyle.BLOCK).build())
            .dumpToString(top);
    parse(text);
    TextFiles.write(path, text);
  }

  private static Map<String, Object> keys(NodeConfig node) {
    Map<String, Object> keys = new LinkedHashMap<>();
    keys.put("role", node.role());
    keys.put("machine", node.machine());
    if (!node.zone().isEmpty()) {
      keys.put("zone", node.zone());
    }
    if (node.spare()) {
      keys.put("spare", true);
    }
    node.portsByPrefix().forEach((prefix, port) -> putPort(keys, prefix, port));
    if (node.applyRowsPerSecond() != 0) {
      keys.put("apply_rows_per_second", node.applyRowsPerSecond());
    }
    if (node.sparedCores() != null) {
      keys.put("spared_cores", node.sparedCores());
    }
    if (node.memoryMb() != 0) {
      keys.put("memory_mb", node.memoryMb());
    }
    return keys;
  }

  private static void putPort(Map<String, Object> keys, String prefix, NodeConfig.Port port) {
    keys.put(prefix + "address", port.address().toString());
    if (!port.listen().equals(port.address())) {
      keys.put(prefix + "listen", port.listen().toString());
    }
  }
}
