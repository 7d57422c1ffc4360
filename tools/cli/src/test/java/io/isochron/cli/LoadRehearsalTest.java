package io.isochron.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.node.LoadRehearsal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadRehearsalTest {
  @Test
  void theLoadFromWhichTheStartUpCacheIsRecordedSucceeds() throws Exception {
    List<String> loader =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    assertThat(LoadRehearsal.run(loader)).isZero();
  }
}
