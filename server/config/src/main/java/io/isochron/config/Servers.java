package io.isochron.config;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Engine;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** The database servers behind some nodes. Each node's URL is one of the cluster's secrets. */
public record Servers(Secrets secrets) {
  private static final List<ServerProvider> KINDS =
      ServiceLoader.load(ServerProvider.class).stream().map(ServiceLoader.Provider::get).toList();

  static List<String> roles() {
    return KINDS.stream().map(ServerProvider::name).toList();
  }

  private static Optional<ServerProvider> kind(String role) {
    return KINDS.stream().filter(kind -> kind.name().equals(role)).findFirst();
  }

  public static boolean areBehind(String role) {
    return kind(role).isPresent();
  }

  /** Whether the copies of a node with this role count as disks. */
  static boolean keepData(String role) {
    return kind(role).map(ServerProvider::isDurable).orElse(true);
  }

  /** Refuses a role for a new cluster if its nodes need a URL. */
  public static void refuseAtFirst(String role) {
    if (areBehind(role)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "form the cluster first, and then run `isochron cluster add %s --url URL`"
              .formatted(role));
    }
  }

  /** Keeps the URL of a node that is about to be added, if it needs one and its server is fit. */
  public void admit(NodeConfig node, @Nullable String url) {
    if (areBehind(node.role()) == (url == null)) {
      throw SqlState.INVALID_PARAMETER.error(
          "--url goes with the roles %s, and only with those"
              .formatted(String.join(", ", roles())));
    }
    if (url != null) {
      try (Server server = client(node.role(), url, "isochron_trial")) {
        server.check();
      }
      TextFiles.write(file(node), url.strip() + "\n");
    }
  }

  /**
   * Refuses to finish a node's addition with another URL, since it may be running with the first.
   */
  public void requireSame(NodeConfig node, @Nullable String url) {
    if (url != null
        && Files.exists(file(node))
        && !TextFiles.read(file(node)).strip().equals(url.strip())) {
      throw SqlState.INVALID_PARAMETER.error(
          "the addition of %s was begun with another URL; run it again with that one, or `cluster remove %1$s` first"
              .formatted(node.name()));
    }
  }

  /** The engine of a node that has a server behind it. */
  public Engine open(NodeConfig node, Disk disk) {
    String url = url(node);
    long place = new LocalDisk(secrets.folder(), disk.clusterId()).identity();
    return ServerEngine.ofNode(
        namespace -> client(node.role(), url, namespace), disk, node.name(), place);
  }

  /** Gives a node's machine its URL, if it has one. */
  public void share(NodeConfig node, Secrets machine) {
    if (areBehind(node.role())) {
      TextFiles.write(new Servers(machine).file(node), TextFiles.read(file(node)));
    }
  }

  public void forget(NodeConfig node) {
    TextFiles.delete(file(node));
  }

  String url(NodeConfig node) {
    return TextFiles.read(Secrets.checkPrivate(file(node)));
  }

  static Server client(String role, String url, String namespace) {
    return kind(role).orElseThrow().client(ServerUrl.parse(url), namespace);
  }

  private Path file(NodeConfig node) {
    return secrets.folder().resolve(node.name() + ".url");
  }
}
