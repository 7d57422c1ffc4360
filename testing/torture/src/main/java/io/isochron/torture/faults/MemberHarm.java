package io.isochron.torture.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** Further ways to hurt a member of the catalog. */
public record MemberHarm(Rig rig) {
  /** Lasts until it is closed. */
  public interface Stutter extends AutoCloseable {
    @Override
    void close();
  }

  /** Lets a node run for a spell, and stops it for two, over and over. */
  public Stutter stutter(String node, Duration spell) {
    rig.note(
        "let %s run for %d ms in every %d".formatted(node, spell.toMillis(), 3 * spell.toMillis()));
    double seconds = spell.toNanos() / 1e9;
    // Reading is its sleep, so it ends with its input, and never leaves the node stopped.
    String script =
        String.format(
            Locale.ROOT,
            "while kill -STOP %1$d; read -t %2$.3f; kill -CONT %1$d; read -t %3$.3f; (($? > 128)); do :; done",
            rig.pid(node),
            2 * seconds,
            seconds);
    try {
      Process shell = new ProcessBuilder("bash", "-c", script).start();
      return () -> end(shell);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void end(Process shell) {
    try {
      shell.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    shell.onExit().join();
  }

  /** Takes from a stopped member what a reboot would: its page of this machine's memory. */
  public void eraseMemory(String node) {
    String pages =
        Rig.shell(
            "grep -lF '%s/' /dev/shm/isochron-$(id -u)/* || true"
                .formatted(rig.dataFolder(node).toAbsolutePath()));
    pages.lines().filter(it -> it.startsWith("/dev/shm/")).map(Path::of).forEach(Folders::delete);
    rig.note("erased the memory of " + node);
  }

  /** Kills a node, and gives it the disk that it had before something happened. */
  public void rollBack(String node, Runnable meanwhile) {
    rig.saveDisk(node);
    meanwhile.run();
    rig.rollBackDisk(node);
  }
}
