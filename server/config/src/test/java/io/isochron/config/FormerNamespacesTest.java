package io.isochron.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.isochron.core.error.IsochronException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormerNamespacesTest {
  @Test
  void aServerThatFailsKeepsNoOtherFromItsTurn(@TempDir Path folder) {
    ConfigFile file = ConfigFile.in(folder);
    file.secrets().generate();
    for (String role : new String[] {"postgres", "valkey"}) {
      Path note = folder.resolve("former-namespaces/namespace." + role + "/server");
      TextFiles.write(note, String.join("\n", role + "-1", role, "no URL"));
    }
    FormerNamespaces namespaces = new FormerNamespaces(file);

    IsochronException failure = catchThrowableOfType(IsochronException.class, namespaces::clear);

    assertThat(failure.getSuppressed()).hasSize(1);
    assertThat(namespaces.areNoted()).isTrue();
  }
}
