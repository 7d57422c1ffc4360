package io.isochron.loader.input;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ScratchTest {
  @Test
  void aFolderThatCannotBeDeletedDoesNotFailTheLoad() throws IOException {
    Scratch scratch = new Scratch();
    Path file = Files.createFile(scratch.newFile());
    Path stray = Files.createFile(file.resolveSibling(".nfs0001"));
    try {
      scratch.close();
      assertThat(file).doesNotExist();
    } finally {
      Files.delete(stray);
      Files.delete(requireNonNull(stray.getParent()));
    }
  }
}
