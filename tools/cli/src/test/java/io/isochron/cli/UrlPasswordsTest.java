package io.isochron.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UrlPasswordsTest {
  /** Each is refused before it connects to anything. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "import --from postgres://ann@127.0.0.1:1/db --form postgres://ann:sesame@127.0.0.1:1/db",
        "imprt --from=postgres://ann:sesame@sesame/sesame@127.0.0.1:1/db?password=sesame@sesame",
        "cluster add postgres --dir absent postgres://ann:sesame@127.0.0.1:1/db",
        "load t f.csv --url=postgres://ann:sesame@127.0.0.1:1/db",
        "status --config postgres://ann:sesame@127.0.0.1:1/db",
        "verify --tag t --digest 00 --from s3://ann:sesame@127.0.0.1:1/backups"
      })
  void noErrorRepeatsOne(String arguments, @TempDir Path folder) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments.split(" ")));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().clear();
    Process process = builder.directory(folder.toFile()).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("ann:***@127.0.0.1:1/")
        .doesNotContain("sesame");
    assertThat(process.waitFor()).isEqualTo(Main.FAILED);
  }
}
