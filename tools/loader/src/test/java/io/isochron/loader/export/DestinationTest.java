package io.isochron.loader.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DestinationTest {
  @TempDir Path folder;

  private static void export(Path file) throws IOException {
    try (Destination destination = Destination.open(file)) {
      destination.out().write('x');
      ((Destination.Replacement) destination).complete();
    }
  }

  @Test
  void aLinkToAFileThatIsYetToComeIsFollowed() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("latest"), Path.of("second"));
    Files.createSymbolicLink(folder.resolve("second"), Path.of("q4.csv"));
    export(link);
    assertThat(link).isSymbolicLink();
    assertThat(folder.resolve("q4.csv")).hasContent("x");

    Path loop = Files.createSymbolicLink(folder.resolve("loop"), Path.of("loop"));
    assertThatIOException().isThrownBy(() -> export(loop));
  }

  @Test
  void aReplacedFileKeepsItsOwnerGroupAndMode() throws IOException {
    Path file = Files.createFile(folder.resolve("q4.csv"));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", 65534);
      Files.setAttribute(file, "unix:gid", 65534);
    }
    Map<String, Object> before = Files.readAttributes(file, "unix:uid,gid,mode");
    export(file);
    assertThat(file).hasContent("x");
    assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(before);
  }
}
