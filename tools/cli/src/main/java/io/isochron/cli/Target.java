package io.isochron.cli;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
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

  ConnectionSettings settings() {
    return folder != null
        ? ConnectionSettings.read(folder)
        : ConnectionSettings.of(System.getenv());
  }

  Connection connect() throws SQLException {
    return new Gateways(settings()).connect(0, Duration.ZERO);
  }
}
