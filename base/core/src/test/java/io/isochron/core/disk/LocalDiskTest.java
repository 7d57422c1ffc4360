package io.isochron.core.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalDiskTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderThatCannotBeSyncedIsNoFailureButAMissingOneIs(@TempDir Path folder) {
    assertThatCode(() -> LocalDisk.syncFolder(Path.of("/proc"))).doesNotThrowAnyException();
    assertThatIOException().isThrownBy(() -> LocalDisk.syncFolder(folder.resolve("missing")));
  }

  @Test
  void aFailureToFreeADescriptorIsToldToItsWriter(@TempDir Path folder) throws Exception {
    Descriptor file =
        Descriptors.OF_PROCESS.open(
            OwnerOnly.createFile(folder.resolve("f")), StandardOpenOption.APPEND);
    file.shutIfIdle(
        channel -> {
          channel.close();
          throw new IOException("Input/output error");
        });
    assertThatCode(file::requireNothingLost).isInstanceOf(UncheckedIOException.class);
    Descriptors.OF_PROCESS.close(file);
  }

  @ParameterizedTest
  @CsvSource({"C, en", "C.UTF-8, de", "C.UTF-8, ja"})
  @EnabledOnOs(OS.LINUX)
  void aFullDiskIsKnownInAnyLanguage(String locale, String language) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Filler.class.getName());
    builder.environment().putAll(Map.of("LC_ALL", locale, "LANGUAGE", language));
    Process process = builder.redirectErrorStream(true).start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("no room for");
    assertThat(process.waitFor()).isZero();
  }

  static final class Filler {
    private Filler() {}

    static void main() {
      Path full = Path.of("/dev/full");
      try (FileChannel channel = FileChannel.open(full, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(1));
      } catch (IOException e) {
        System.out.println(LocalDisk.translate(full, e).getMessage());
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatCannotBeReadIsDamaged(@TempDir Path folder) throws IOException {
    // A process has nothing at address 0, so reading there gives EIO.
    Files.createSymbolicLink(folder.resolve("bad"), Path.of("/proc/self/mem"));
    try (Disk.Input file = new LocalDisk(folder, new UUID(0, 1)).open("bad")) {
      assertThatThrownBy(() -> file.read(0, new byte[8], 0, 8))
          .isInstanceOfSatisfying(
              IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DAMAGED));
    }
  }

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
