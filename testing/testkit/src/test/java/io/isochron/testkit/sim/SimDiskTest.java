package io.isochron.testkit.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.disk.Disk;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimDiskTest {
  private static void write(Disk folder, String name, String synced, String unsynced) {
    try (Disk.Output file = folder.create(name)) {
      file.append(synced.getBytes(UTF_8), 0, synced.length());
      file.sync();
      file.append(unsynced.getBytes(UTF_8), 0, unsynced.length());
    }
  }

  private static String read(Disk folder, String name) {
    try (Disk.Input file = folder.open(name)) {
      byte[] bytes = new byte[(int) file.size()];
      file.read(0, bytes, 0, bytes.length);
      return new String(bytes, UTF_8);
    }
  }

  /** What is seen after a power loss, over many seeds. */
  private static <T> List<T> outcomes(Consumer<SimDisk> before, Function<Disk, T> after) {
    return LongStream.range(0, 300)
        .mapToObj(
            seed -> {
              SimDisk disk = new SimDisk(seed);
              before.accept(disk);
              disk.powerLoss();
              return after.apply(disk.mount());
            })
        .toList();
  }

  @Test
  void unsyncedBytesAreKeptLostOrTornAsTheSeedSays() {
    Consumer<SimDisk> write =
        disk -> {
          write(disk.mount(), "a", "safe", "risky");
          disk.mount().sync();
          disk.crash(SimDisk.Crash.PROCESS);
          assertThat(read(disk.mount(), "a")).isEqualTo("saferisky");
        };
    assertThat(outcomes(write, folder -> read(folder, "a")))
        .contains("safe", "saferi", "saferisky")
        .allMatch(text -> text.startsWith("safe"))
        .anyMatch(text -> !"saferisky".startsWith(text))
        .isEqualTo(outcomes(write, folder -> read(folder, "a")));
  }

  @Test
  void unsyncedCreationsRenamesAndDeletionsAreEachKeptOrLost() {
    List<String> names =
        outcomes(
            disk -> {
              Disk folder = disk.mount().folder("inner");
              write(folder, "d", "", "");
              write(folder, "r", "", "");
              folder.sync();
              write(folder, "c", "", "");
              folder.delete("d");
              folder.rename("r", "s");
              disk.mount().sync();
            },
            root -> String.join("", root.folder("inner").list()));
    assertThat(names).containsOnly("r", "s", "cr", "cs", "dr", "ds", "cdr", "cds");
  }

  @Test
  void aPlannedCrashStopsItsOperationAndKillsEveryHandle() {
    SimDisk disk = new SimDisk(1);
    Disk folder = disk.mount();
    disk.crashAt(2, SimDisk.Crash.PROCESS);
    try (Disk.Output file = folder.create("a")) {
      assertThatThrownBy(() -> folder.delete("a")).isInstanceOf(SimDisk.Crashed.class);
      assertThatThrownBy(file::sync).isInstanceOf(SimDisk.Crashed.class);
      assertThatThrownBy(folder::list).isInstanceOf(SimDisk.Crashed.class);
    }
    assertThat(disk.mount().list()).containsExactly("a");
    assertThat(disk.openFiles()).isZero();
  }

  @Test
  void aFullDiskTakesWhatFitsUntilAFileIsDeleted() {
    SimDisk disk = new SimDisk(1);
    Disk folder = disk.mount();
    disk.capacity(6);
    assertThatThrownBy(() -> write(folder, "a", "four", "more")).hasMessageContaining("no room");
    assertThat(read(folder, "a")).isEqualTo("fourmo");
    try (Disk.Input file = folder.open("a")) {
      folder.delete("a");
      assertThat(file.size()).isEqualTo(6);
    }
    assertThat(folder.freeBytes()).isEqualTo(6);
  }

  @Test
  void anImageOutlastsFlipsAndWipes() {
    SimDisk disk = new SimDisk(1);
    write(disk.mount().folder("x"), "a", "bc", "d");
    SimDisk.Image image = disk.image();
    disk.flipBit("x/a", 8);
    assertThat(read(disk.mount().folder("x"), "a")).isEqualTo("bbd");
    disk.wipe();
    assertThat(disk.mount().list()).isEmpty();
    disk.rollBack(image);
    disk.powerLoss();
    assertThat(read(disk.mount().folder("x"), "a")).isEqualTo("bcd");
  }
}
