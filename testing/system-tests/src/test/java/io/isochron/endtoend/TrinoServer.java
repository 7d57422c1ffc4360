package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;

/** A Trino of one node on loopback, whose only connector is PostgreSQL's. */
final class TrinoServer implements AutoCloseable {
  private final Application app;
  private final int port;
  private final Path log;
  private final Process process;

  static Path home() throws IOException {
    return Tools.unpack("trino-server").resolve("opt/trino-server");
  }

  TrinoServer(Application app, Path folder) throws IOException {
    this.app = app;
    Path home = home();
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Files.createSymbolicLink(
        Files.createDirectories(folder.resolve("plugin")).resolve("postgresql"),
        home.resolve("plugin/postgresql"));
    Files.writeString(
        Files.createDirectories(folder.resolve("etc/catalog")).resolve("isochron.properties"),
        """
        connector.name=postgresql
        connection-url=%s
        connection-user=%s
        connection-password=%s
        """
            .formatted(app.url(), app.user(), app.password()));
    Files.writeString(
        folder.resolve("config.properties"),
        """
        node.environment=test
        node.bind-ip=127.0.0.1
        node.internal-address=127.0.0.1
        http-server.http.port=%d
        discovery.uri=http://127.0.0.1:%1$d
        """
            .formatted(port));
    log = folder.resolve("trino.log");
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=256m",
                "-XX:ActiveProcessorCount=4",
                "-Djdk.attach.allowAttachSelf=true",
                "-Dconfig=config.properties",
                "-cp",
                home + "/lib/*",
                "io.trino.server.TrinoServer")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  /** Waits until it runs queries. */
  Client connect() throws SQLException, IOException, InterruptedException {
    Client client =
        new Client(
            DriverManager.getConnection(
                "jdbc:trino://127.0.0.1:%d/isochron/%s".formatted(port, app.user()), "test", null));
    while (true) {
      try {
        if (Files.readString(log).contains("SERVER STARTED")) {
          client.rows("SHOW SCHEMAS FROM system");
          return client;
        }
      } catch (SQLException e) {
        assertThat((Throwable) e)
            .hasMessageFindingMatch("initializing|No nodes available|nodes is empty");
      }
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(200);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
