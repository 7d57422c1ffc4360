package io.isochron.cli.kestrel;

import static java.util.Objects.requireNonNull;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Sql;
import io.isochron.config.ClusterConfig;
import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A temporary folder, and the cluster that may run in it. Both go when it is closed, or when the
 * JVM is told to stop, as by Ctrl-C.
 */
public final class Scratch implements AutoCloseable {

  private final Path folder;
  private final Thread onExit = new Thread(this::close);
  private volatile @Nullable LocalCluster cluster;
  private volatile @Nullable Process helper;
  private volatile boolean closed;
  private volatile boolean keep;

  /** Makes a new folder in {@code parent}. */
  public Scratch(Path parent) throws IOException {
    folder = Files.createTempDirectory(Files.createDirectories(parent), "isochron-");
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public Path folder() {
    return folder;
  }

  /** A local cluster on {@code port} and the ports after it, or on any free ones if that is 0. */
  public static ClusterConfig config(int port, Map<String, Integer> counts) throws IOException {
    return ClusterConfig.local(port == 0 ? FreePorts.claim() : port, counts);
  }

  /** Starts the cluster, and returns once it serves. */
  public synchronized LocalCluster start(ClusterConfig config) {
    requireOpen();
    LocalCluster created = LocalCluster.create(folder.resolve("cluster"), config);
    cluster = created;
    created.up();
    return created;
  }

  /** Starts a process that works in the folder. The clean-up ends it, with its descendants. */
  public synchronized Process start(ProcessBuilder builder) throws IOException {
    requireOpen();
    Process started = builder.start();
    helper = started;
    return started;
  }

  /** Starts a stopped node, in a way that cannot outlast a clean-up that has begun. */
  public synchronized void restart(String node) {
    requireOpen();
    requireNonNull(cluster).start(node);
  }

  /** Throws once the clean-up has begun. */
  public void requireOpen() {
    if (closed) {
      throw SqlState.CANCELLED.error("interrupted");
    }
  }

  /** Runs a job and cleans up. After a failure it says why, and the nodes' logs stay. */
  public int run(Job job) {
    try (this) {
      try {
        job.run();
        return 0;
      } catch (SQLException | IOException | IsochronException e) {
        // Once Ctrl-C has begun the clean-up, failures are only its echo.
        if (!closed) {
          keep = cluster != null;
          System.err.println(
              "isochron: " + (e instanceof SQLException sql ? Sql.describe(sql) : e.getMessage()));
        }
        return 1;
      }
    }
  }

  /** What to do in the folder. */
  public interface Job {
    void run() throws SQLException, IOException;
  }

  @Override
  public void close() {
    closed = true;
    LocalCluster running = cluster;
    if (running != null) {
      // This makes a start that is under way fail, and so give up the lock.
      running
          .pids()
          .values()
          .forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    }
    cleanUp();
  }

  private synchronized void cleanUp() {
    LocalCluster running = cluster;
    cluster = null;
    Process started = helper;
    if (started != null) {
      List<ProcessHandle> all = started.descendants().toList();
      all.forEach(ProcessHandle::destroyForcibly);
      started.destroyForcibly().onExit().join();
      all.forEach(it -> it.onExit().completeOnTimeout(it, 5, TimeUnit.SECONDS).join());
    }
    try {
      if (running != null) {
        running.down();
        if (keep) {
          keepLogs(running);
        }
      }
      if (Files.exists(folder)) {
        // Renamed first, so that a generator that still runs can add nothing.
        Path doomed = Files.move(folder, Path.of(folder + "-done"));
        try (Stream<Path> files = Files.walk(doomed)) {
          files.sorted(Comparator.reverseOrder()).forEach(TextFiles::delete);
        }
      }
    } catch (IOException e) {
      throw TextFiles.failure("delete", folder, e);
    }
  }

  private void keepLogs(LocalCluster stopped) throws IOException {
    Path logs = Files.createDirectory(Path.of(folder + "-logs"));
    for (String node : stopped.config().names()) {
      if (Files.exists(stopped.logFile(node))) {
        Files.move(stopped.logFile(node), logs.resolve(node + ".log"));
      }
    }
    System.err.println("isochron: the nodes' logs are in " + logs);
  }
}
