package io.isochron.testkit.tools;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds programs, installing them from conda-forge if the machine has none, and runs them. */
public final class Tools {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int DOWNLOAD_TRIES = 3;

  /** A new release of one of these changes no test until it is named here. */
  private static final Map<String, String> VERSIONS =
      Map.ofEntries(
          Map.entry("alembic", "1.18"),
          Map.entry("alsa-lib", "1.2"),
          Map.entry("django", "6.0"),
          Map.entry("duckdb-cli", "1.5"),
          Map.entry("firefox", "157"),
          Map.entry("geckodriver", "0.37"),
          Map.entry("gtk3", "3.24"),
          Map.entry("minio-server", "2025.01"),
          Map.entry("nodejs", "22"),
          Map.entry("postgresql", "18"),
          Map.entry("psqlodbc", "17_00_0002"),
          Map.entry("psycopg", "3.3"),
          Map.entry("psycopg2", "2.9"),
          Map.entry("pyodbc", "5.3"),
          Map.entry("sqlalchemy", "2.1"),
          Map.entry("trino-server", "434"),
          Map.entry("valkey-server", "9.1"));

  private Tools() {}

  /**
   * A program on the PATH, in one of some other folders, or from its package under {@code .tools}.
   */
  public static Path find(String program, String condaPackage, Path... others) throws IOException {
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
  public static Path install(String program, String... condaPackages) throws IOException {
    return environment(List.of(), condaPackages).resolve("bin").resolve(program).toRealPath();
  }

  /** The folder under {@code .tools} that has a package, without those that it depends on. */
  public static Path unpack(String condaPackage) throws IOException {
    return environment(List.of("--no-deps"), condaPackage);
  }

  /** The {@code node_modules} folder under {@code .tools} that has a package from npm. */
  public static Path nodeModules(String name, String npmPackage) throws IOException {
    Path node = find("node", "nodejs");
    String npm = find("npm", "nodejs").toString();
    return once(
            name,
            into ->
                run(
                    requireNonNull(into.getParent()),
                    List.of(npm, "install", "--ignore-scripts", "--prefix", "" + into, npmPackage),
                    Map.of("PATH", node.getParent() + ":" + System.getenv("PATH"))))
        .resolve("node_modules");
  }

  private static Path environment(List<String> options, String... condaPackages)
      throws IOException {
    String name = String.join("+", condaPackages);
    return once(
        name,
        folder -> {
          List<String> command =
              new ArrayList<>(
                  List.of(
                      "micromamba", "create", "-y", "-p", folder.toString(), "-c", "conda-forge"));
          command.addAll(options);
          Stream.of(condaPackages).map(Tools::pinned).forEach(command::add);
          try {
            run(checkout(), command);
          } catch (IOException e) {
            throw new IOException("these tests need " + name + ": install it, or micromamba", e);
          }
        });
  }

  private static String pinned(String condaPackage) {
    return condaPackage + "=" + requireNonNull(VERSIONS.get(condaPackage), condaPackage);
  }

  /** Makes a folder and fills it. */
  public interface Installer {
    void fill(Path folder) throws IOException;
  }

  /**
   * A folder under {@code .tools} that an installer has filled to the end. Test JVMs run side by
   * side, and only one of them installs at a time.
   */
  public static synchronized Path once(String name, Installer installer) throws IOException {
    Path tools = Files.createDirectories(checkout().resolve(".tools"));
    Path folder = tools.resolve(name);
    Path done = folder.resolve(".installed");
    if (!Files.exists(done)) {
      try (FileChannel turns = FileChannel.open(tools.resolve("install.lock"), CREATE, WRITE);
          var _ = turns.lock()) {
        if (!Files.exists(done)) {
          download(tools, name, installer);
          Files.createFile(done);
        }
      }
    }
    return folder;
  }

  private static void download(Path tools, String name, Installer installer) throws IOException {
    for (int tries = 1; ; tries++) {
      // An attempt that was cut short may have left something.
      run(tools, List.of("rm", "-rf", name));
      try {
        installer.fill(tools.resolve(name));
        return;
      } catch (IOException e) {
        if (tries == DOWNLOAD_TRIES) {
          throw e;
        }
        System.err.println("installing " + name + " again, after " + e);
      }
    }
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
