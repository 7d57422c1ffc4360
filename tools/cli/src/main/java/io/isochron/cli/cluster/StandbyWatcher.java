package io.isochron.cli.cluster;

import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The process that starts a local standby again from a snapshot, once its primary's retention has
 * passed it. No node can do that, since all of them have to stop.
 */
public final class StandbyWatcher {
  /** Makes {@code isochron standby} be that process. */
  public static final String OPTION = "--watch";

  static final String NAME = "standby-watcher";

  /** Time for it to drop the tag of a snapshot that it is taking. */
  private static final Duration GRACE = Duration.ofSeconds(10);

  private static final List<String> JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:-UsePerfData",
          "-Xms16m");

  private final Path cluster;
  private final NodeProcess process;

  StandbyWatcher(Path cluster) {
    this.cluster = cluster;
    process = new NodeProcess(cluster, NAME);
  }

  private Path primaryFile() {
    return cluster.resolve("standby-of");
  }

  /** The primary's {@code cluster.yaml}, for as long as this cluster is its standby. */
  public Optional<Path> primary() {
    return Files.exists(primaryFile())
        ? Optional.of(Path.of(TextFiles.read(primaryFile()).strip()))
        : Optional.empty();
  }

  public void setPrimary(ConfigFile primary) {
    TextFiles.write(primaryFile(), primary.path().toAbsolutePath() + "\n");
  }

  /** Starts the process, unless it is running or the cluster is no standby. */
  public void start() {
    Path primary = primary().orElse(null);
    if (primary == null) {
      return;
    }
    try (var _ = ConfigFile.in(cluster).lock()) {
      if (process.runsAnotherBuild()) {
        stop(); // It would take upgraded nodes back to its own release.
      }
      if (process.process().isEmpty()) {
        process.start(
            JVM_OPTIONS,
            List.of("standby", OPTION, "--from", primary.toString(), "--dir", cluster.toString()));
      }
    }
  }

  /** Ends the process, unless it is this one. Another run can finish whatever it was doing. */
  public void stop() {
    ProcessHandle running = process.process().orElse(null);
    if (running != null && !running.equals(ProcessHandle.current())) {
      running.destroy();
      process.reap(System.nanoTime() + GRACE.toNanos());
    }
  }

  /** Stops the process for good. */
  public void retire() {
    TextFiles.delete(primaryFile());
    stop();
  }
}
