package io.isochron.core.disk;

import static io.isochron.core.batch.RandomVectors.forSeeds;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Futures;
import io.isochron.core.run.YieldPoint;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBackDiskTest {
  private record Reader(Disk.Input input, ByteArrayOutputStream content) {}

  @TempDir Path folder;

  @Test
  void aFileReachesTheDiskWhenItIsSyncedAndNotBefore() {
    Disk below = new LocalDisk(folder, UUID.randomUUID());
    Disk disk = WriteBackDisk.over(below, 64 << 20);
    byte[] content = new byte[9 << 20];
    Arrays.fill(content, (byte) 7);
    try (Disk.Output out = disk.create("a")) {
      out.append(content, 0, content.length);
    }
    assertThat(disk.list()).containsExactly("a");
    assertThat(below.list()).isEmpty();

    try (Disk.Input in = disk.open("a")) {
      in.sync();
    }
    try (Disk.Input in = below.open("a")) {
      assertThat(whole(in)).isEqualTo(content);
    }
  }

  @Test
  void aLargeFileIsSyncedInStepsWhetherOrNotItFitsInMemory() {
    byte[] content = new byte[3 * Disk.STEP_BYTES + 100];
    Arrays.fill(content, (byte) 7);
    for (long memory : new long[] {0, 1 << 20, 64 << 20}) {
      Disk below = new LocalDisk(folder.resolve("" + memory), UUID.randomUUID());
      Disk disk = WriteBackDisk.over(below, memory);
      try (Disk.Output out = disk.create("a")) {
        out.append(content, 0, content.length);
      }
      AtomicInteger steps = new AtomicInteger();
      try (Disk.Input in = disk.open("a")) {
        YieldPoint.with(steps::incrementAndGet, Futures.asSupplier(in::syncInSteps));
      }
      assertThat(steps).hasValueBetween(3, 4);
      try (Disk.Input in = below.open("a")) {
        assertThat(Arrays.mismatch(whole(in), content)).isNegative();
      }
    }
  }

  @Test
  void readersSeeWhatWasAppendedThroughSyncsDeletesAndLackOfMemory() {
    forSeeds(
        30,
        random -> {
          Disk below = new LocalDisk(folder.resolve("" + random.nextLong()), UUID.randomUUID());
          Disk disk = WriteBackDisk.over(below, 20_000).folder("inner");
          Map<String, ByteArrayOutputStream> contents = new TreeMap<>();
          Map<String, Disk.Output> writers = new TreeMap<>();
          List<Reader> readers = new ArrayList<>();
          for (int step = 0; step < 300; step++) {
            String name = "f" + random.nextInt(6);
            int action = random.nextInt(20);
            if (!contents.containsKey(name)) {
              contents.put(name, new ByteArrayOutputStream());
              writers.put(name, disk.create(name));
            } else if (action < 10 && writers.containsKey(name)) {
              byte[] bytes = new byte[random.nextInt(2000)];
              random.nextBytes(bytes);
              writers.get(name).append(bytes, 0, bytes.length);
              contents.get(name).writeBytes(bytes);
            } else if (action < 14) {
              readers.add(new Reader(disk.open(name), contents.get(name)));
            } else if (action < 15 && !readers.isEmpty()) {
              readers.getLast().input.sync();
            } else if (action < 17 && !readers.isEmpty()) {
              readers.remove(random.nextInt(readers.size())).input.close();
            } else if (writers.containsKey(name)) {
              writers.remove(name).close();
            } else {
              disk.delete(name);
              contents.remove(name);
            }
            assertThat(disk.list()).containsExactlyElementsOf(contents.keySet());
            readers.forEach(it -> assertThat(whole(it.input)).isEqualTo(it.content.toByteArray()));
          }
          writers.values().forEach(Disk.Output::close);
          readers.forEach(it -> it.input.close());
          contents.keySet().forEach(disk::delete);
          disk.create("small").append(new byte[19_000], 0, 19_000);
          assertThat(below.folder("inner").list()).as("all memory is back").isEmpty();
        });
  }

  @Test
  void aReaderNeverSeesThePagesOfALaterFile() {
    Disk disk = WriteBackDisk.over(new LocalDisk(folder, UUID.randomUUID()), 1 << 20);
    byte[] content = new byte[900_000];
    CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);
    for (int file = 0; file < 40; file++) {
      Arrays.fill(content, (byte) file);
      byte[] expected = content.clone();
      try (Disk.Output out = disk.create("f" + file)) {
        out.append(content, 0, content.length);
        Disk.Input in = disk.open("f" + file);
        reading.join();
        reading =
            CompletableFuture.runAsync(
                () -> {
                  try (in) {
                    for (int i = 0; i < 30; i++) {
                      assertThat(Arrays.mismatch(whole(in), expected)).isNegative();
                    }
                  }
                });
        out.sync();
      }
    }
    reading.join();
  }

  private static byte[] whole(Disk.Input input) {
    byte[] bytes = new byte[(int) input.size()];
    input.read(0, bytes, 0, bytes.length);
    return bytes;
  }
}
