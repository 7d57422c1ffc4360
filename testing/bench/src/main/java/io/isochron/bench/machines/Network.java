package io.isochron.bench.machines;

import static io.isochron.bench.machines.Programs.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A switch, and machines on it that have their own network, processes and shared memory. Use it
 * only in an {@link Enclosure}, whose end is its end.
 */
final class Network {
  /** Set aside for benchmarks by RFC 2544. */
  private static final String SUBNET = "198.18.0.";

  /**
   * A place on the network.
   *
   * @param entry what goes before a command that is to run there
   */
  record Machine(String address, List<String> entry) {}

  /** A process that does nothing but keep its namespaces. */
  private record Keeper(long pid, List<String> entry) {}

  private final double gbit;
  private final Keeper hub;
  private int links;

  /** Each link carries so many gigabits a second each way, or any number if that is 0. */
  Network(double gbit) throws IOException {
    this.gbit = gbit;
    hub = newKeeper();
    ip(hub.entry, "link add name switch up type bridge");
  }

  static String ip() {
    return Programs.find("ip", "iproute2");
  }

  static List<String> unshare() {
    return List.of(
        Programs.find("unshare", "util-linux"), "--net", "--pid", "--mount-proc", "--kill-child");
  }

  static List<String> onCores(String cores) {
    return List.of(Programs.find("taskset", "util-linux"), "--cpu-list", cores);
  }

  Machine addMachine(String cores) throws IOException {
    Keeper keeper = newKeeper();
    return new Machine(
        plugIn(keeper), Stream.concat(keeper.entry.stream(), onCores(cores).stream()).toList());
  }

  /** Connects this process. */
  void join() throws IOException {
    var _ = plugIn(new Keeper(ProcessHandle.current().pid(), List.of()));
  }

  private static Keeper newKeeper() throws IOException {
    String idle = "mount -t tmpfs tmpfs /dev/shm && echo ready && exec sleep infinity";
    Process process =
        new ProcessBuilder(with(unshare(), "--ipc", "sh", "-c", idle))
            .redirectErrorStream(true)
            .start();
    String said = process.inputReader(UTF_8).readLine();
    if (!"ready".equals(said)) {
      throw SqlState.BAD_CONFIGURATION.error("cannot make a machine's namespaces (" + said + ")");
    }
    long pid = process.children().findFirst().orElseThrow().pid();
    return new Keeper(
        pid,
        List.of(
            Programs.find("nsenter", "util-linux"),
            "--target=" + pid,
            "--net",
            "--pid",
            "--ipc",
            "--mount"));
  }

  private String plugIn(Keeper machine) throws IOException {
    String port = "port" + ++links;
    String address = SUBNET + links;
    ip(
        List.of(),
        "link add name %s netns %d type veth peer name eth0 netns %d"
            .formatted(port, hub.pid, machine.pid));
    ip(hub.entry, "link set %s master switch up".formatted(port));
    ip(machine.entry, "link set lo up");
    ip(machine.entry, "address add %s/24 dev eth0".formatted(address));
    ip(machine.entry, "link set eth0 up");
    if (gbit > 0) {
      shape(hub.entry, port);
      shape(machine.entry, "eth0");
    }
    return address;
  }

  /** Caps what a device sends, with about the buffer of a switch's port. */
  private void shape(List<String> entry, String device) throws IOException {
    run(
        with(entry, Programs.find("tc", "iproute2")),
        "qdisc add dev %s root tbf rate %dbit burst 256kb limit 4mb"
            .formatted(device, (long) (gbit * 1e9)),
        "cannot cap a link; --gbit 0 does without");
  }

  private static void ip(List<String> entry, String words) throws IOException {
    run(with(entry, ip()), words, "cannot run ip " + words);
  }

  private static void run(List<String> program, String words, String trouble) throws IOException {
    Programs.run(with(program, words.split(" ", -1)), trouble);
  }
}
