package io.isochron.bench;

import static io.isochron.bench.Clock.pause;
import static io.isochron.bench.Clock.secondsSince;
import static io.isochron.bench.Report.number;
import static io.isochron.cli.kestrel.ShipmentsTable.ENGINES;
import static java.util.Objects.requireNonNull;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.core.disk.LocalDisk;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The bytes in the data folders of each engine's nodes.
 *
 * @param seconds how long after the measuring began they stopped changing
 */
record DiskUse(Map<String, Long> bytes, double seconds) {
  private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);
  private static final int STEADY_SECONDS = 10;
  private static final int MOST_SECONDS = 90;

  /** Waits until checkpoints and merges have left the total alone for a while. */
  static DiskUse settled(LocalCluster cluster) {
    long start = System.nanoTime();
    DiskUse steady = now(cluster, start);
    while (true) {
      pause(LOOK_INTERVAL);
      DiskUse now = now(cluster, start);
      if (Math.abs(now.total() - steady.total()) > steady.total() / 100) {
        steady = now;
      }
      if (now.seconds - steady.seconds >= STEADY_SECONDS || now.seconds >= MOST_SECONDS) {
        return new DiskUse(now.bytes, steady.seconds);
      }
    }
  }

  private static DiskUse now(LocalCluster cluster, long start) {
    return new DiskUse(
        cluster.config().nodes().stream()
            .filter(node -> ENGINES.contains(node.role()))
            .collect(
                Collectors.groupingBy(
                    node -> node.role(),
                    Collectors.summingLong(
                        node -> LocalDisk.usedBytes(cluster.dataFolder(node.name()))))),
        secondsSince(start));
  }

  private long total() {
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }

  static String gigabytes(long bytes) {
    return number(bytes / 1e9);
  }

  String describe() {
    return ENGINES.stream()
        .map(engine -> engine + " " + gigabytes(requireNonNull(bytes.get(engine))))
        .collect(Collectors.joining(", ", "", "; " + gigabytes(total()) + " GB in all"));
  }
}
