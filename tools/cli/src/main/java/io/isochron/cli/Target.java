package io.isochron.cli;

import io.isochron.cli.cluster.OwnGateways;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.core.error.SqlState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that a client command connects to. */
final class Target {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's folder. Without it, PGHOST and the other PG variables count.")
  @Nullable Path folder;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Its cluster.yaml, in place of --dir.")
  @Nullable Path config;

  ConnectionSettings settings() {
    Path folder = config == null ? this.folder : folderOf(config);
    if (folder != null) {
      return OwnGateways.require(folder, ConnectionSettings.read(folder));
    }
    ConnectionSettings sourced = ConnectionSettings.of(System.getenv());
    String home = sourced.variables().get(ConnectionSettings.FOLDER);
    // The variables may since have been pointed at another cluster.
    return home != null
            && Files.isReadable(Path.of(home, "env"))
            && ConnectionSettings.read(Path.of(home)).gateways().containsAll(sourced.gateways())
        ? OwnGateways.require(Path.of(home), sourced)
        : sourced;
  }

  /** The file {@code env} is written beside it. */
  private @Nullable Path folderOf(Path file) {
    if (folder != null || !Files.isRegularFile(file)) {
      throw SqlState.INVALID_PARAMETER.error(
          folder != null ? "give --dir or --config, not both" : file + " is not a file");
    }
    return file.toAbsolutePath().getParent();
  }

  Connection connect() throws SQLException {
    return new Gateways(settings()).connect(0, Duration.ZERO);
  }
}
