package io.isochron.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.engine.CopyId;
import io.isochron.engine.Snapshot;
import io.isochron.engine.files.FileSet;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The classes that engines keep their files with, on a disk that loses power. */
class EngineFilesTest {
  private static final FileKind KIND = new FileKind("TEST");
  private static final CopyId ID = new CopyId(1, 2);

  private static FileSet<Long> files(SimDisk disk) {
    return new FileSet<>(disk.mount(), KIND, KIND, Long.class);
  }

  private static long write(FileSet<Long> files) {
    return files.write(blocks -> blocks.finish(new byte[100]));
  }

  /** Crashes a call at each of its operations, and gives what was found afterwards. */
  private static <T> List<T> atEachCrash(
      SimDisk.Crash kind, Function<SimDisk, Runnable> prepare, Function<SimDisk, T> recover) {
    List<T> found = new ArrayList<>();
    for (int trial = 0; ; trial++) {
      SimDisk disk = new SimDisk(trial);
      Runnable call = prepare.apply(disk);
      disk.crashAt(1 + trial / 30, kind);
      try {
        call.run();
        disk.powerLoss();
        found.add(recover.apply(disk));
        return found;
      } catch (SimDisk.Crashed expected) {
        found.add(recover.apply(disk));
      }
    }
  }

  @Test
  void aSmallFileHoldsItsOldValueOrItsNewOne() {
    Function<SimDisk, SmallFile<String>> file =
        disk -> new SmallFile<>(disk.mount(), "value", KIND, Codec.of(String.class));
    assertThat(file.apply(new SimDisk(1)).read()).isEmpty();
    List<String> found =
        atEachCrash(
            SimDisk.Crash.POWER_LOSS,
            disk -> {
              file.apply(disk).write("old");
              return () -> file.apply(disk).write("new");
            },
            disk -> file.apply(disk).read().orElseThrow());
    assertThat(found).containsOnly("old", "new").endsWith("new");
  }

  @Test
  void aFileSetComesBackAsOneCommitWithNoStrays() {
    List<Long> found =
        atEachCrash(
            SimDisk.Crash.POWER_LOSS,
            disk -> {
              FileSet<Long> files = files(disk);
              long first = write(files);
              files.commit(first, List.of(first));
              return () -> {
                long second = write(files);
                files.retire(first);
                files.commit(second, List.of(second));
              };
            },
            disk -> {
              FileSet<Long> files = files(disk);
              files.verify();
              long number = files.found().orElseThrow();
              assertThat(disk.files()).containsExactly(number + ".data", "manifest");
              return number;
            });
    assertThat(found).containsOnly(1L, 2L).endsWith(2L);
  }

  @Test
  void aRetiredFileGoesAsSoonAsNoManifestNamesIt() {
    SimDisk disk = new SimDisk(1);
    FileSet<Long> files = files(disk);
    files.commit(0L, List.of(write(files)));
    files.retire(1);
    files.retire(write(files));
    assertThat(disk.files()).containsExactly("1.data", "manifest");
    files.commit(0L, List.of());
    disk.capacity(disk.usedBytes() + 50);
    assertThatThrownBy(() -> write(files)).hasMessageContaining("no room");
    assertThat(disk.files()).containsExactly("manifest");
  }

  @Test
  void aKilledRestoreAndThenAPowerLossLeaveTheOldCopyOrTheNew() {
    for (int recoveryStep = 1; recoveryStep <= 10; recoveryStep++) {
      int nth = recoveryStep;
      List<Long> found =
          atEachCrash(
              SimDisk.Crash.PROCESS,
              disk -> {
                restore(disk, 1);
                return () -> restore(disk, 2);
              },
              disk -> {
                disk.crashAt(nth, SimDisk.Crash.POWER_LOSS);
                try {
                  return open(disk);
                } catch (SimDisk.Crashed expected) {
                  return open(disk);
                }
              });
      assertThat(found).containsOnly(1L, 2L).endsWith(2L);
    }
  }

  private static void restore(SimDisk disk, long delta) {
    Snapshot snapshot = new Snapshot(delta, 0, NumberedRows.SCHEMA);
    new PlainEngine().open(disk.mount(), 0).restore(ID, snapshot, () -> null).close();
  }

  private static long open(SimDisk disk) {
    return new PlainEngine().open(disk.mount(), 0).open(ID).applied();
  }
}
