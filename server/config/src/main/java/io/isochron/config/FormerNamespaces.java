package io.isochron.config;

import io.isochron.catalog.state.CatalogState;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.Chores;
import io.isochron.engine.server.ServerEngine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a cluster that a folder no longer holds has left in real servers. Its successor's nodes use
 * other namespaces, so the way to each is kept beside {@code cluster.yaml} until it is empty.
 */
public record FormerNamespaces(ConfigFile file) {
  /** The node's name, role and URL. It is written last and deleted first. */
  private static final String SERVER = "server";

  private Path root() {
    return file.folder().resolve("former-namespaces");
  }

  private static Disk disk(Path folder) {
    return new LocalDisk(folder, CatalogState.UNFORMED.clusterId());
  }

  /** Notes the namespace of a stopped node whose engine's folder is about to be emptied. */
  public void note(NodeConfig node, Path engineFolder) {
    if (!Servers.areBehind(node.role()) || !Files.isDirectory(engineFolder)) {
      return;
    }
    List<String> title = ServerEngine.titleToNamespace(disk(engineFolder));
    Path kept = title.isEmpty() ? null : root().resolve(title.getFirst());
    if (kept != null && !Files.exists(kept.resolve(SERVER))) {
      title.forEach(name -> TextFiles.write(kept.resolve(name), ""));
      String url = new Servers(file.secrets()).url(node);
      TextFiles.write(kept.resolve(SERVER), String.join("\n", node.name(), node.role(), url));
    }
  }

  public boolean areNoted() {
    return Files.exists(root());
  }

  /** Drops the rows and views in each of them, unless another copy of the cluster may use it. */
  public void clear() {
    List<String> names = areNoted() ? disk(root()).list() : List.of();
    Chores.tryEach(
        names.stream().<Runnable>map(name -> () -> clear(root().resolve(name))).toList());
    TextFiles.deleteTree(root());
  }

  private void clear(Path kept) {
    if (Files.exists(kept.resolve(SERVER))) {
      String[] node = TextFiles.read(kept.resolve(SERVER)).split("\n", 3);
      ServerEngine.clearNamespace(
          namespace -> Servers.client(node[1], node[2], namespace),
          disk(kept),
          node[0],
          disk(file.secrets().folder()).identity());
      TextFiles.delete(kept.resolve(SERVER));
    }
  }
}
