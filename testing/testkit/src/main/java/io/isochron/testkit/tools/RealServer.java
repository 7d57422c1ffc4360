package io.isochron.testkit.tools;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A throw-away database server on loopback, with a password of its own, and the faults that it can
 * be made to suffer. It ends with this process at the latest.
 */
public abstract class RealServer implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String DATA = "data";
  private static final String BACKUP = "backup";

  protected final Path folder = Files.createTempDirectory("isochron-server");
  protected final String password = UUID.randomUUID().toString();
  protected final int port;

  private final @Nullable ServerPort claimed;
  private final Thread cleaner = new Thread(this::destroy);
  private @Nullable Process process;

  /** Takes this port, or any free one if it is 0. */
  protected RealServer(int port) throws IOException {
    claimed = port == 0 ? ServerPort.claim() : null;
    this.port = claimed == null ? port : claimed.number();
    Runtime.getRuntime().addShutdownHook(cleaner);
  }

  /** Where it is, password included. */
  public abstract String url();

  /** Makes the folder {@code data} of a new server. */
  protected abstract void initialize() throws IOException;

  /** Runs the server in the foreground, in {@link #folder}. */
  protected abstract List<String> command() throws IOException;

  /** What the server logs once it takes clients. */
  protected abstract String readyLine();

  /** Starts it on whatever its folder holds, and waits until it serves. */
  public final void start() throws IOException {
    if (!Files.exists(folder.resolve(DATA))) {
      initialize();
    }
    Path log = folder.resolve("server.log");
    Process started =
        new ProcessBuilder(command())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    process = started;
    // At each INSERT the embedded ClickHouse looks for rows on its input, and may block there.
    started.getOutputStream().close();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!Files.readString(log).contains(readyLine())) {
      if (!started.isAlive() || System.nanoTime() - deadline > 0) {
        throw new IOException("the server did not start:\n" + Files.readString(log));
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  /** Ends all its processes as a crash would. */
  public final void kill() throws IOException {
    if (process != null && process.isAlive()) {
      pause();
      List<ProcessHandle> children = process.descendants().toList();
      children.forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
      // An orphan stays listed until it is reaped, but loses its command when it dies.
      while (children.stream().anyMatch(child -> child.info().command().isPresent())) {
        LockSupport.parkNanos(10_000_000);
      }
    }
  }

  /** Asks it to stop, as a service manager would, and waits for that. */
  public final void terminate() {
    Process running = requireNonNull(process);
    running.destroy();
    running.onExit().join();
  }

  /** Returns once none of its processes runs, or is inside a system call. */
  public final void pause() throws IOException {
    signal("kill -STOP $p; while ps -o stat= -p $p | grep -qv '^[TtZX]'; do sleep 0.01; done");
  }

  public final void resume() throws IOException {
    signal("kill -CONT $p");
  }

  /** The parent comes first, so that it starts no child that would be missed. */
  private void signal(String script) throws IOException {
    Process running = requireNonNull(process);
    forEach(Stream.of(running.toHandle()), script);
    forEach(running.descendants(), script);
  }

  /** Runs a script with each id as {@code $p}. A process may have ended since it was listed. */
  private void forEach(Stream<ProcessHandle> processes, String script) throws IOException {
    String ids = processes.map(it -> Long.toString(it.pid())).collect(Collectors.joining(" "));
    Tools.run(folder, List.of("sh", "-c", "for p in " + ids + "; do " + script + "; done; true"));
  }

  /** Kills it, and starts a new and empty one in its place. */
  public final void empty() throws IOException {
    kill();
    delete(folder.resolve(DATA));
    start();
  }

  /** Copies its files as they are at one instant, as a snapshot of its disk would. */
  public void backUp() throws IOException {
    delete(folder.resolve(BACKUP));
    pause();
    Tools.run(folder, List.of("cp", "-a", DATA, BACKUP));
    resume();
  }

  /** Kills it, and starts the backup in its place, as a failover to a lagging standby would. */
  public final void restoreBackup() throws IOException {
    kill();
    delete(folder.resolve(DATA));
    Tools.run(folder, List.of("cp", "-a", BACKUP, DATA));
    start();
  }

  /** Ends it so that it leaves nothing behind outside its folder. */
  protected void stop() throws IOException {
    kill();
  }

  @Override
  public final void close() {
    Runtime.getRuntime().removeShutdownHook(cleaner);
    destroy();
  }

  private void destroy() {
    try {
      if (process != null && process.isAlive()) {
        resume();
        stop();
      }
      delete(folder);
      if (claimed != null) {
        claimed.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void delete(Path tree) throws IOException {
    if (Files.exists(tree)) {
      try (Stream<Path> files = Files.walk(tree)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
