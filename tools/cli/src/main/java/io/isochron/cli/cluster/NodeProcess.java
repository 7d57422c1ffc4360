package io.isochron.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.cli.Main;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ConfigFile;
import io.isochron.config.FolderLock;
import io.isochron.config.TextFiles;
import io.isochron.core.bytes.Hash;
import io.isochron.core.disk.OwnerOnly;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.node.Sizing;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node of a local cluster: its folder, and the process that may be running in it. */
record NodeProcess(Path cluster, String name) {
  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(60);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(1);
  private static final int LOG_TAIL_BYTES = 2000;

  /**
   * In a process group of its own, a node is spared the Ctrl-C and the hang-up meant for its
   * starter. A session of its own would do that too, but Linux shares the processor evenly among
   * sessions, so one node's merges would no longer give way to another's lookups.
   */
  private static final String DETACH = "umask 077; set -m; \"$@\" >&2 & echo $! >pid";

  Path folder() {
    return cluster.resolve(name);
  }

  Path data() {
    return folder().resolve("data");
  }

  Path log() {
    return folder().resolve("node.log");
  }

  private Path pidFile() {
    return folder().resolve("pid");
  }

  /** First on the command line, so that a reused pid is never taken for this node. */
  private String mark() {
    return "-Disochron.node="
        + name
        + "@"
        + Long.toHexString(Hash.of(cluster.toString().getBytes(UTF_8)));
  }

  Optional<ProcessHandle> process() {
    return listed().filter(process -> process.info().commandLine().orElse("").contains(mark()));
  }

  private Optional<ProcessHandle> listed() {
    String pid = Files.exists(pidFile()) ? TextFiles.read(pidFile()).strip() : "";
    if (!pid.matches("[0-9]{1,10}")) {
      return Optional.empty();
    }
    return ProcessHandle.of(Long.parseLong(pid));
  }

  /** Starts a process that outlives this one, and holds none of its streams. */
  void start(Sizing size) {
    startNode(size.jvmOptions());
  }

  void startNode(List<String> jvmOptions) {
    String config = ConfigFile.in(cluster).path().toString();
    start(
        jvmOptions,
        List.of("node", "--name", name, "--config", config, "--data", data().toString()));
  }

  /** The same for any command. */
  void start(List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of("bash", "-c", DETACH, "isochron"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(mark());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", absoluteClassPath(), Main.class.getName()));
    command.addAll(arguments);
    try {
      OwnerOnly.restrict(OwnerOnly.createFolder(folder()));
      OwnerOnly.openToWrite(log()).close();
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .directory(folder().toFile())
              .redirectInput(new File("/dev/null"))
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.appendTo(log().toFile()));
      builder.environment().remove("PGPASSWORD");
      if (builder.start().onExit().join().exitValue() != 0) {
        throw failure("could not be started");
      }
    } catch (IOException e) {
      throw TextFiles.failure("start a node in", folder(), e);
    }
    long deadline = System.nanoTime() + EXIT_PATIENCE.toNanos();
    while (listed().filter(this::isStillTheShell).isPresent() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
  }

  /** While the shell turns into Java it has no command line, and would be taken for stopped. */
  private boolean isStillTheShell(ProcessHandle process) {
    ProcessHandle.Info info = process.info();
    String line = info.commandLine().orElse("");
    return info.command().isPresent() && (line.contains(DETACH) || !line.contains(mark()));
  }

  /** Whether this is the node of this folder, and not its twin in a copy of the cluster. */
  boolean is(OperatorMethods.Occupant occupant) {
    return occupant.uses(data()) || process().filter(it -> it.pid() == occupant.pid()).isPresent();
  }

  boolean runsAnotherBuild() {
    return process()
        .flatMap(it -> it.info().arguments())
        .filter(it -> !List.of(it).contains(absoluteClassPath()))
        .isPresent();
  }

  private static String absoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Waits for the process to end, kills it if it outlasts its grace, and forgets it. */
  void reap(long graceEndsNanos) {
    for (var running = process(); running.isPresent(); running = process()) {
      long overdue = System.nanoTime() - graceEndsNanos;
      if (overdue > EXIT_PATIENCE.toNanos()) {
        throw SqlState.UNAVAILABLE.error(
            name + " does not end, though it was killed; look at its disk");
      }
      if (overdue >= 0) {
        running.get().destroyForcibly();
      }
      Operator.pause();
    }
    // A dying process loses its command line first, and its files and ports last.
    if (Files.isDirectory(data())) {
      FolderLock.take(data(), EXIT_PATIENCE).close();
    }
    TextFiles.delete(pidFile());
  }

  IsochronException failure(String what) {
    try (RandomAccessFile file = new RandomAccessFile(log().toFile(), "r")) {
      long length = file.length();
      byte[] tail = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
      file.seek(length - tail.length);
      file.readFully(tail);
      return SqlState.UNAVAILABLE.error(
          "%s %s; %s ends:\n%s".formatted(name, what, log(), new String(tail, UTF_8).strip()));
    } catch (IOException e) {
      return SqlState.UNAVAILABLE.error(name + " " + what + ", and left no log", e);
    }
  }
}
