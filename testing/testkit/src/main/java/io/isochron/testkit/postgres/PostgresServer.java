package io.isochron.testkit.postgres;

import io.isochron.testkit.tools.RealServer;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A throw-away PostgreSQL, with UTF-8 and the C collation. */
public final class PostgresServer extends RealServer {
  private static final String USER = "postgres";

  /** PostgreSQL refuses to run as root. */
  private static final boolean AS_NOBODY = "root".equals(System.getProperty("user.name"));

  private static final List<String> UNSYNCED = List.of("fsync=off");

  private final Path programs;
  private final List<String> settings;

  /** Starts a server that never syncs, on any free port. */
  public PostgresServer() throws IOException {
    this(0, UNSYNCED);
  }

  /**
   * Starts a server on this port, or on any free one if it is 0.
   *
   * @param settings each as {@code name=value}
   */
  public PostgresServer(int port, List<String> settings) throws IOException {
    super(port);
    programs = PostgresPrograms.folder();
    this.settings = settings;
    Files.writeString(folder.resolve("password"), password);
    if (AS_NOBODY) {
      Tools.run(folder, List.of("chown", "-R", "nobody", "."));
    }
    start();
  }

  @Override
  public String url() {
    return "postgres://%s:%s@127.0.0.1:%s/postgres".formatted(USER, password, port);
  }

  @Override
  protected void initialize() throws IOException {
    Tools.run(
        folder,
        program(
            "initdb",
            "-U",
            USER,
            "--pwfile=password",
            "--auth=scram-sha-256",
            "--locale=C",
            "-E",
            "UTF8",
            "--no-sync"));
  }

  @Override
  protected List<String> command() throws IOException {
    // A backup has the lock file of the server that it was taken from.
    Files.deleteIfExists(folder.resolve("data/postmaster.pid"));
    List<String> command = program("postgres", "-p", "" + port, "-h", "127.0.0.1", "-k", "");
    Stream.concat(Stream.of("timezone=UTC", "jit=off"), settings.stream())
        .forEach(setting -> command.add("--" + setting));
    return command;
  }

  @Override
  protected String readyLine() {
    return "ready to accept connections";
  }

  @Override
  protected void stop() throws IOException {
    Tools.run(folder, program("pg_ctl", "stop", "--wait", "-m", "immediate"));
  }

  private List<String> program(String name, String... arguments) {
    List<String> command = new ArrayList<>();
    if (AS_NOBODY) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    command.addAll(List.of(programs.resolve(name).toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    return command;
  }

  /** A connection as the superuser, in UTC. Needs pgJDBC on the class path. */
  public Connection connect() throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres", USER, password);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'UTC'");
    }
    return connection;
  }
}
