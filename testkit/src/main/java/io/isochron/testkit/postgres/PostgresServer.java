package io.isochron.testkit.postgres;

import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** A throw-away PostgreSQL on loopback, with UTF-8, the C collation and a password of its own. */
public final class PostgresServer implements AutoCloseable {
  /** Below the ports that the kernel hands to clients, so that none is taken while we start. */
  private static final int FIRST_PORT = Integer.getInteger("postgres.port", 11_300);

  private static final int PORTS = 100;
  private static final String USER = "postgres";

  /** PostgreSQL refuses to run as root. */
  private static final boolean AS_NOBODY = "root".equals(System.getProperty("user.name"));

  private final Path programs = PostgresPrograms.folder();
  private final Path folder = Files.createTempDirectory("isochron-postgres");
  private final String password = UUID.randomUUID().toString();
  private final Thread cleaner = new Thread(this::destroy);
  private final int port;

  /** Starts a server, which ends with this process at the latest. */
  public PostgresServer() throws IOException {
    Runtime.getRuntime().addShutdownHook(cleaner);
    Files.writeString(folder.resolve("password"), password);
    if (AS_NOBODY) {
      Tools.run(folder, List.of("chown", "-R", "nobody", "."));
    }
    run(
        "initdb",
        "-U",
        USER,
        "--pwfile=password",
        "--auth=scram-sha-256",
        "--locale=C",
        "-E",
        "UTF8",
        "--no-sync");
    port = freePort();
    String options =
        "-p %d -h 127.0.0.1 -k '' -c fsync=off -c timezone=UTC -c jit=off".formatted(port);
    run("pg_ctl", "start", "--wait", "-l", "server.log", "-o", options);
  }

  /** Starts at a random port, so that test runs side by side seldom try the same one. */
  private static int freePort() throws IOException {
    int first = ThreadLocalRandom.current().nextInt(PORTS);
    IOException taken = new IOException("no port is free from " + FIRST_PORT + " on");
    for (int i = 0; i < PORTS; i++) {
      int port = FIRST_PORT + (first + i) % PORTS;
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException e) {
        taken.addSuppressed(e);
      }
    }
    throw taken;
  }

  private void run(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (AS_NOBODY) {
      command.addAll(List.of("runuser", "-u", "nobody", "--"));
    }
    command.addAll(List.of(programs.resolve(program).toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    Tools.run(folder, command);
  }

  /** A connection as the superuser, in UTC. Needs pgJDBC on the class path. */
  public Connection connect() throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres", USER, password);
    try (java.sql.Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'UTC'");
    }
    return connection;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(cleaner);
    destroy();
  }

  private void destroy() {
    try {
      if (Files.exists(folder.resolve("data/postmaster.pid"))) {
        run("pg_ctl", "stop", "--wait", "-m", "immediate");
      }
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
