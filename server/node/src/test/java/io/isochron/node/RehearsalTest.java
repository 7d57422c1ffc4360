package io.isochron.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
  @Test
  void itWaitsForRealWorkThenItsReadsFindRowsAndItLeavesNothingBehind(@TempDir Path folder) {
    Disk disk = new LocalDisk(folder, UUID.randomUUID());
    Set<Thread> waiting = ConcurrentHashMap.newKeySet();
    AtomicInteger busyGlances = new AtomicInteger(3);
    BooleanSupplier hasRealWork =
        () -> {
          boolean isBusy = busyGlances.getAndDecrement() > 0;
          if (isBusy) {
            waiting.add(Thread.currentThread());
          }
          return isBusy;
        };

    assertThat(Rehearsal.run(disk, 3, hasRealWork)).isPositive();
    assertThat(waiting).as("no reader began meanwhile").hasSize(1);
    assertThat(disk.list()).isEmpty();
  }
}
