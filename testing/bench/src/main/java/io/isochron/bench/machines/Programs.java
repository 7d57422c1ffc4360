package io.isochron.bench.machines;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds and runs the system's programs. */
final class Programs {
  private Programs() {}

  /** A program's path. An ordinary user's PATH often lacks the folders of the network's tools. */
  static String find(String name, String itsPackage) {
    String folders = System.getenv().getOrDefault("PATH", "") + ":/usr/sbin:/sbin";
    return Stream.of(folders.split(File.pathSeparator, -1))
        .map(folder -> Path.of(folder, name))
        .filter(path -> path.isAbsolute() && Files.isExecutable(path))
        .findFirst()
        .orElseThrow(
            () ->
                SqlState.BAD_CONFIGURATION.error(
                    "--machines needs Linux with the program %s; install the package %s"
                        .formatted(name, itsPackage)))
        .toString();
  }

  /** A command with more words after it. */
  static List<String> with(List<String> command, String... more) {
    return Stream.concat(command.stream(), Stream.of(more)).toList();
  }

  /**
   * Runs a command to its end.
   *
   * @param trouble what to say if it fails, before what it printed
   */
  static void run(List<String> command, String trouble) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw SqlState.BAD_CONFIGURATION.error("%s (%s)".formatted(trouble, output.strip()));
    }
  }
}
