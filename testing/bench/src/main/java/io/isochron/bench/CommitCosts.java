package io.isochron.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.core.error.SqlState;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a local cluster's processes have spent so far. The leader's traffic is what Linux's {@code
 * ss} says of its connections.
 */
record CommitCosts(
    LocalCluster cluster,
    String leader,
    Duration leaderCpu,
    Duration allCpu,
    long packets,
    long bytes) {
  private static final Pattern PACKETS = Pattern.compile("data_segs_out:(\\d+)");
  private static final Pattern BYTES = Pattern.compile("bytes_sent:(\\d+)");

  static CommitCosts sample(LocalCluster cluster, String leader) {
    Map<String, Long> pids = cluster.pids();
    long leading = pids.getOrDefault(leader, 0L);
    List<String> sockets = sockets().filter(it -> it.contains("pid=" + leading + ",")).toList();
    return new CommitCosts(
        cluster,
        leader,
        cpu(leading),
        pids.values().stream().map(CommitCosts::cpu).reduce(Duration.ZERO, Duration::plus),
        sum(PACKETS, sockets),
        sum(BYTES, sockets));
  }

  /** What each commit since this sample has cost, and the files that the nodes have now. */
  String describeSince(long commits) {
    CommitCosts now = sample(cluster, leader);
    return "a commit: leader %d us, %.1f packets, %d bytes; all %d us; files %d"
        .formatted(
            now.leaderCpu.minus(leaderCpu).toNanos() / 1000 / commits,
            (double) (now.packets - packets) / commits,
            (now.bytes - bytes) / commits,
            now.allCpu.minus(allCpu).toNanos() / 1000 / commits,
            files(cluster.folder().toFile()));
  }

  private static Duration cpu(long pid) {
    return ProcessHandle.of(pid).flatMap(it -> it.info().totalCpuDuration()).orElse(Duration.ZERO);
  }

  private static Stream<String> sockets() {
    try (InputStream lines = new ProcessBuilder("ss", "-tinpOH").start().getInputStream()) {
      return new String(lines.readAllBytes(), UTF_8).lines();
    } catch (IOException e) {
      throw SqlState.BAD_CONFIGURATION.error("install ss, of iproute2, or use --env", e);
    }
  }

  private static long sum(Pattern counter, List<String> sockets) {
    return sockets.stream()
        .map(counter::matcher)
        .filter(Matcher::find)
        .mapToLong(found -> Long.parseLong(found.group(1)))
        .sum();
  }

  /** Files come and go meanwhile, which this way of listing them takes in its stride. */
  private static long files(File entry) {
    File[] inside = entry.listFiles();
    return inside == null ? 1 : Stream.of(inside).mapToLong(CommitCosts::files).sum();
  }
}
