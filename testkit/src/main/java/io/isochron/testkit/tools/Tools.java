package io.isochron.testkit.tools;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds programs, installing them from conda-forge if the machine has none, and runs them. */
public final class Tools {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Tools() {}

  /**
   * A program on the PATH, in one of some other folders, or from its package under {@code .tools}.
   */
  public static synchronized Path find(String program, String condaPackage, Path... others)
      throws IOException {
    List<Path> folders = new ArrayList<>();
    for (String entry : System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1)) {
      folders.add(Path.of(entry));
    }
    folders.addAll(List.of(others));
    for (Path folder : folders) {
      if (Files.isExecutable(folder.resolve(program))) {
        return folder.resolve(program).toRealPath();
      }
    }
    return install(program, condaPackage);
  }

  /** A program from its package under {@code .tools}, whatever else of that name there is. */
  public static synchronized Path install(String program, String condaPackage) throws IOException {
    Path tools = checkout().resolve(".tools").resolve(condaPackage);
    if (Files.isExecutable(tools.resolve("bin").resolve(program))) {
      return tools.resolve("bin").resolve(program).toRealPath();
    }
    try {
      run(
          checkout(),
          List.of(
              "micromamba",
              "create",
              "-y",
              "-p",
              tools.toString(),
              "-c",
              "conda-forge",
              condaPackage));
    } catch (IOException e) {
      throw new IOException("these tests need " + program + ": install it, or micromamba", e);
    }
    return tools.resolve("bin").resolve(program);
  }

  /** The root of the source tree. */
  public static Path checkout() {
    Path here = Path.of("").toAbsolutePath();
    for (Path folder = here; folder != null; folder = folder.getParent()) {
      if (Files.isDirectory(folder.resolve(".mvn"))) {
        return folder;
      }
    }
    return here;
  }

  /** Runs a command to its end and returns its output, or throws with that if it fails. */
  public static String run(Path folder, List<String> command) throws IOException {
    return run(folder, command, Map.of());
  }

  /** As {@link #run(Path, List)}, with some more environment variables. */
  public static String run(Path folder, List<String> command, Map<String, String> variables)
      throws IOException {
    Path log = Files.createTempFile("isochron-tool", ".log");
    try {
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().putAll(variables);
      Process process =
          builder
              .directory(folder.toFile())
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      if (!process.waitFor(PATIENCE) || process.exitValue() != 0) {
        process.destroyForcibly();
        throw new IOException(command + " failed:\n" + Files.readString(log));
      }
      return Files.readString(log);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while running " + command, e);
    } finally {
      Files.delete(log);
    }
  }
}
