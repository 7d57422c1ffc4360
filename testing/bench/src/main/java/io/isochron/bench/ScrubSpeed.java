package io.isochron.bench;

import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.ColdReader;
import io.isochron.cold.ColdWriter;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.cold.store.S3Store;
import io.isochron.core.bytes.Hash;
import io.isochron.core.run.Linux;
import io.isochron.testkit.tools.S3Server;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Checks full cold files on one thread, as one node's scrub does at its fastest. */
final class ScrubSpeed {
  /** Ten million versions of 27 bytes every two minutes, for seven years, and their snapshots. */
  private static final double HISTORY_BYTES = 7.2e9 * 365 * 7 * 27 * 1.1;

  private static final int FILES = 40;
  private static final int ROUNDS = 3;

  private ScrubSpeed() {}

  static void run(Path work, long seed) throws IOException {
    Path folder = Files.createDirectory(work.resolve("folder"));
    time("folder", FolderStore.at(folder, UUID.randomUUID()), folder, seed);

    Path served = Files.createDirectory(work.resolve("bucket"));
    try (S3Server server = new S3Server(served)) {
      ColdStore bucket =
          new S3Store(
              new S3Store.Bucket(server.endpoint(), S3Server.REGION, S3Server.BUCKET),
              new S3Store.Access(server.accessKey(), server.secretKey(), null, null),
              Duration.ofMinutes(1));
      time("bucket", bucket, served.resolve("data").resolve(S3Server.BUCKET), seed);
    } catch (InterruptedException e) {
      throw new InterruptedIOException(e.getMessage());
    }
  }

  private static void time(String kind, ColdStore store, Path onDisk, long seed)
      throws IOException {
    List<ColdFile> files = fill(store, new SplittableRandom(seed));
    for (int round = 0; round < ROUNDS; round++) {
      try (Stream<Path> all = Files.walk(onDisk)) {
        all.filter(it -> Linux.IS_RUNNING && Files.isRegularFile(it))
            .forEach(Linux::dropCachedPages);
      }
      long start = System.nanoTime();
      files.forEach(new ColdReader(store)::verify);
      double bytesASecond = (double) FILES * ColdWriter.FILE_BYTES / Clock.secondsSince(start);
      System.out.printf(
          Locale.ROOT,
          "%s: %.0f MB/s on a thread; seven years take %.1f days of one node%n",
          kind,
          bytesASecond / 1e6,
          HISTORY_BYTES / bytesASecond / Duration.ofDays(1).toSeconds());
    }
  }

  /** The scrub only hashes a file, so any bytes will do. */
  private static List<ColdFile> fill(ColdStore store, SplittableRandom random) {
    List<ColdFile> files = new ArrayList<>();
    byte[] bytes = new byte[ColdWriter.FILE_BYTES];
    byte[] key = {};
    for (int file = 0; file < FILES; file++) {
      random.nextBytes(bytes);
      String name = file + ".parquet";
      store.put(name, bytes, bytes.length);
      ColdFile.Extent index = new ColdFile.Extent(0, 0, 0);
      files.add(new ColdFile(name, 0, 0, bytes.length, Hash.of(bytes), index, key, key, 0, false));
    }
    return files;
  }
}
