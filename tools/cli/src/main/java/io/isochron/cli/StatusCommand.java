package io.isochron.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Status;
import io.isochron.config.ConfigFile;
import io.isochron.core.error.SqlState;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(description = "Shows the nodes, the tables, and each engine's lag.")
final class StatusCommand implements Callable<Integer> {
  @Mixin Target target = new Target();

  @Override
  public Integer call() throws SQLException {
    PrintWriter out = new PrintWriter(System.out, true, UTF_8);
    try (Connection connection = target.connect()) {
      Status.print(connection, out);
    } catch (SQLException e) {
      String folder = target.settings().variables().get(ConnectionSettings.FOLDER);
      boolean unserved =
          Gateways.isGatewayTrouble(e) || SqlState.UNAVAILABLE.code().equals(e.getSQLState());
      if (unserved && folder != null && LocalCluster.existsIn(Path.of(folder))) {
        Status.printFromNodes(ConfigFile.in(Path.of(folder)), out);
      }
      throw e;
    }
    return 0;
  }
}
