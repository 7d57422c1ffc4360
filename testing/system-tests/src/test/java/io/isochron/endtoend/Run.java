package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.Main;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A command as a user runs it, and what came of it. */
record Run(int exit, String output) {
  /** Runs it in a folder, for the cluster in the folder {@code dir} there. */
  static Run of(Path folder, String dir, String... arguments) throws Exception {
    return within(List.of(), folder, dir, arguments);
  }

  /** Runs one that takes no cluster. */
  static Run alone(Path folder, String... arguments) throws Exception {
    ProcessBuilder builder = builder(folder, ".", arguments);
    List<String> command = builder.command();
    return of(builder.command(command.subList(0, command.indexOf("--dir"))));
  }

  /** As {@link #of}, as the arguments of another program. */
  static Run within(List<String> program, Path folder, String dir, String... arguments)
      throws Exception {
    ProcessBuilder builder = builder(folder, dir, arguments);
    builder.command().addAll(0, program);
    return of(builder);
  }

  static Run of(ProcessBuilder builder) throws Exception {
    Process process = builder.start();
    // This would never end if a node had inherited the stream.
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), output);
  }

  /** For a command that stays running. */
  static ProcessBuilder builder(Path folder, String dir, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName()));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", dir));
    return new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
  }

  String succeeded() {
    assertThat(exit).as(output).isZero();
    return output.strip();
  }

  String failed() {
    assertThat(exit).as(output).isEqualTo(1);
    return output;
  }
}
