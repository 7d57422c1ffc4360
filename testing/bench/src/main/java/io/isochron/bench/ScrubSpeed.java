package io.isochron.bench;

import io.isochron.core.bytes.Hash;
import io.isochron.core.run.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Reads and hashes a store's files on one thread, as one node's scrub does at its fastest. */
final class ScrubSpeed {
  /** Ten million versions every two minutes, for seven years. */
  private static final double VERSIONS = 7.2e9 * 365 * 7;

  private ScrubSpeed() {}

  static void print(Path store, double bytesAVersion) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.list(store)) {
      files = all.filter(it -> it.toString().endsWith(".parquet")).toList();
    }
    long bytes = 0;
    double seconds = 0;
    for (Path file : files) {
      evict(file);
      long start = System.nanoTime();
      try {
        byte[] whole = Files.readAllBytes(file);
        var _ = Hash.of(whole);
        bytes += whole.length;
        seconds += Clock.secondsSince(start);
      } catch (NoSuchFileException _) {
        // A rewrite has replaced it, so a scrub would pass over it too.
      }
    }
    double days = VERSIONS * bytesAVersion / (bytes / seconds) / Duration.ofDays(1).toSeconds();
    System.out.printf(
        Locale.ROOT,
        "scrub: %.0f MB/s on a thread; seven years at %.1f bytes a version take %.1f days of one node%n",
        bytes / seconds / 1e6,
        bytesAVersion,
        days);
  }

  /** Has GNU dd drop a file from the page cache. */
  private static void evict(Path file) throws IOException {
    Process dd =
        new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none").start();
    Futures.join(dd.onExit());
  }
}
