package io.isochron.bench.machines;

import io.isochron.cli.kestrel.Scratch;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A private network and process space, in which the benchmark runs itself a second time. So the
 * host gets no address or link, and whatever was started ends with the benchmark.
 *
 * @param folder belongs to the run outside, which deletes it
 * @param cores all those of the run outside
 */
public record Enclosure(Path folder, String cores) {
  private static final String FOLDER = "isochron.enclosure.folder";
  private static final String CORES = "isochron.enclosure.cores";

  /** The one that this process is in, if any. */
  public static Optional<Enclosure> current() {
    return Optional.ofNullable(System.getProperty(FOLDER))
        .map(folder -> new Enclosure(Path.of(folder), System.getProperty(CORES)));
  }

  Path logs() {
    return folder.resolve("logs");
  }

  /** Runs a main class in a new one, on the clients' cores, and waits for it to succeed. */
  public static void run(Scratch scratch, int machines, Class<?> main, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>(unshare());
    Enclosure enclosure = new Enclosure(scratch.folder().toAbsolutePath(), CoreShares.allowed());
    command.addAll(Network.onCores(CoreShares.of(enclosure.cores, machines).ofClients()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-D%s=%s".formatted(FOLDER, enclosure.folder));
    command.add("-D%s=%s".formatted(CORES, enclosure.cores));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    if (scratch.start(new ProcessBuilder(command).inheritIO()).onExit().join().exitValue() != 0) {
      scratch.requireOpen();
      Path logs = Path.of(scratch.folder() + "-logs");
      throw SqlState.UNAVAILABLE.error(
          Files.exists(enclosure.logs())
              ? "the run failed; the nodes' logs are in " + Files.move(enclosure.logs(), logs)
              : "the run failed");
    }
  }

  /** The command that makes one, once it has been seen to work. */
  private static List<String> unshare() throws IOException {
    List<String> command = new ArrayList<>();
    command.addAll(List.of(Programs.find("setpriv", "util-linux"), "--pdeathsig", "KILL"));
    command.addAll(Network.unshare());
    if (!Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      command.add("--map-root-user");
    }
    Programs.run(
        Programs.with(command, Network.ip(), "link", "set", "lo", "up"),
        "--machines needs root, or leave to make user namespaces");
    return command;
  }
}
