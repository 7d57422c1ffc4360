package io.isochron.core.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  @Test
  void aFolderIsSyncedThoughItsThreadIsInterrupted(@TempDir Path folder) {
    Disk disk = new LocalDisk(folder, new UUID(0, 1));
    boolean stillInterrupted;
    Thread.currentThread().interrupt();
    try {
      disk.sync();
    } finally {
      stillInterrupted = Thread.interrupted();
    }
    assertThat(stillInterrupted).isTrue();
  }
}
