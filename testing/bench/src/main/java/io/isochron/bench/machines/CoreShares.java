package io.isochron.bench.machines;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deals cores out: an equal number to each machine, and at least a quarter to the clients. */
record CoreShares(List<Integer> cores, int machines) {
  private static final String ALLOWED = "Cpus_allowed_list:";

  CoreShares {
    if (cores.size() - Math.ceilDiv(cores.size(), 4) < machines) {
      throw SqlState.INVALID_PARAMETER.error(
          "%d cores are too few for %d machines and the clients; lower --machines"
              .formatted(cores.size(), machines));
    }
  }

  /** The cores that this process may use, as Linux lists them. */
  static String allowed() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED))
        .findFirst()
        .orElseThrow()
        .substring(ALLOWED.length())
        .strip();
  }

  /** Shares out a list such as {@code 0-3,8}. */
  static CoreShares of(String list, int machines) {
    return new CoreShares(
        Stream.of(list.split(",", -1))
            .map(span -> Stream.of(span.split("-", -1)).map(Integer::valueOf).toList())
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList(),
        machines);
  }

  int each() {
    return (cores.size() - Math.ceilDiv(cores.size(), 4)) / machines;
  }

  /** Those of a machine, counted from 0, as {@code taskset} takes them. */
  String ofMachine(int machine) {
    return list(machine * each(), (machine + 1) * each());
  }

  String ofClients() {
    return list(machines * each(), cores.size());
  }

  private String list(int from, int to) {
    return cores.subList(from, to).stream().map(Object::toString).collect(Collectors.joining(","));
  }
}
