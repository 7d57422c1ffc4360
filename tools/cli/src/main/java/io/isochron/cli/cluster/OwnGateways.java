package io.isochron.cli.cluster;

import io.isochron.client.ConnectionSettings;
import io.isochron.config.FolderLock;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps a client command that names a local cluster's folder from reaching a copy of that cluster,
 * which has the same ports and password. It reads no configuration, so that a load starts quickly.
 */
public final class OwnGateways {
  private OwnGateways() {}

  /** Returns the settings, unless a gateway answers while all of the folder's nodes are down. */
  public static ConnectionSettings require(Path folder, ConnectionSettings settings) {
    if (isStopped(folder)) {
      for (Address gateway : settings.gateways()) {
        // The second look is for a cluster that has just been started.
        if (isTaken(gateway) && isStopped(folder)) {
          throw SqlState.BAD_CONFIGURATION.error(
              "no node of %s is running, so what answers at %s may be another copy of this cluster; stop that, and run `cluster up` here"
                  .formatted(folder, gateway));
        }
      }
    }
    return settings;
  }

  /** One running node is enough, since no node is started beside a copy that runs. */
  private static boolean isStopped(Path folder) {
    boolean hasNodes = false;
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      for (Path entry : entries) {
        Path data = entry.resolve("data");
        if (Files.exists(entry.resolve("node.log")) && Files.isReadable(data)) {
          if (FolderLock.isTaken(data)) {
            return false;
          }
          hasNodes = true;
        }
      }
    } catch (IOException e) {
      throw TextFiles.failure("list", folder, e);
    }
    return hasNodes;
  }

  static boolean isTaken(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), 1000);
      return true;
    } catch (IOException nobodyListens) {
      return false;
    }
  }
}
