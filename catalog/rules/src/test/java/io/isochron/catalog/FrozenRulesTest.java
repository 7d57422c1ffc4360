package io.isochron.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrozenRulesTest {
  private static final Path FOLDER = Path.of("src/main/java/io/isochron/catalog/format4");
  private static final long PINNED = 1494317632L;

  /** Imports and layout may change, so that other classes can move. */
  @Test
  void nobodyEditsTheRulesOfFormat4() throws IOException {
    long digest = 0;
    try (Stream<Path> files = Files.list(FOLDER)) {
      for (Path file : files.toList()) {
        digest += Files.readString(file).replaceAll("(?m)^import .*|\\s", "").hashCode();
      }
    }
    assertThat(digest)
        .as("old logs must give the same states for ever; change catalog.machine instead")
        .isEqualTo(PINNED);
  }
}
