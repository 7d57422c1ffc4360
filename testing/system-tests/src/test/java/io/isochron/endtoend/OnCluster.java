package io.isochron.endtoend;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.FreePorts;
import io.isochron.config.ClusterConfig;
import io.isochron.testkit.tools.LogTails;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDir;
import org.opentest4j.TestAbortedException;

/**
 * Tests against real processes in the default shape: a cluster a class, and a client a gateway. The
 * properties {@code endtoend.port} and {@code endtoend.memoryMb} fix its first port and the size of
 * its nodes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
abstract class OnCluster {
  /** An interrupt does not end a read of a socket, so a test's own timeout would not. */
  private static final int SOCKET_PATIENCE_MILLIS = 600_000;

  @RegisterExtension
  final TestExecutionExceptionHandler withLogs = (_, failure) -> throwWithLogs(failure);

  LocalCluster cluster;
  Client first;
  Client second;
  private int firstPort;

  @BeforeAll
  void startCluster(@TempDir Path folder) throws Exception {
    Integer fixed = Integer.getInteger("endtoend.port");
    firstPort = fixed != null ? fixed : FreePorts.claim();
    ClusterConfig usual = ClusterConfig.local(firstPort, Map.of());
    cluster = LocalCluster.create(folder, configure(usual, folder));
    for (String node : cluster.config().names()) {
      cluster.configure(node, it -> it.withMemoryMb(memoryMb(node)));
    }
    cluster.up();
  }

  long memoryMb(String node) {
    return Long.getLong("endtoend.memoryMb", 600);
  }

  /** The configuration of the cluster that is about to be made in a folder. */
  ClusterConfig configure(ClusterConfig usual, Path folder) throws Exception {
    return usual;
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.down();
    FreePorts.release(firstPort);
  }

  @BeforeEach
  void connect() throws SQLException {
    first = connectTo(0);
    second = connectTo(1);
  }

  @AfterEach
  void disconnect() throws SQLException {
    first.close();
    second.close();
  }

  void awaitNoStages(String node) throws InterruptedException {
    while (cluster.dataFolder(node).resolve("host/stage").toFile().list().length > 0) {
      Thread.sleep(100);
    }
  }

  Client connectTo(int gateway) throws SQLException {
    Connection connection = cluster.connection().connect(gateway);
    connection.setNetworkTimeout(Runnable::run, SOCKET_PATIENCE_MILLIS);
    return new Client(connection);
  }

  private void throwWithLogs(Throwable failure) throws Throwable {
    throw failure instanceof TestAbortedException
        ? failure
        : new AssertionError(
            "%s%n%s%s"
                .formatted(
                    failure,
                    place(failure),
                    LogTails.of(cluster.config().names(), cluster::logFile)),
            failure);
  }

  /** The lines of this test class that a failure came through. */
  private String place(Throwable failure) {
    return Stream.of(failure.getStackTrace())
        .filter(frame -> frame.getClassName().equals(getClass().getName()))
        .map("  at %s%n"::formatted)
        .collect(Collectors.joining());
  }
}
