package io.isochron.config;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Which roles go to which of a new cluster's machines. */
final class Layout {
  /** So many members start without one that is lost, where three must wait for it. */
  private static final int MEMBERS_OF_LARGE_CLUSTER = 5;

  record Seat(String host, String zone, String role) {
    /** Reads {@code HOST} or {@code HOST@ZONE}. */
    static Seat on(String machine, String role) {
      String[] parts = machine.split("@", 2);
      if (parts.length == 2 && parts[1].isEmpty()) {
        throw SqlState.BAD_CONFIGURATION.error("name a zone after the @ of " + machine);
      }
      return new Seat(parts[0], parts.length == 2 ? parts[1] : "", role);
    }
  }

  private Layout() {}

  static List<Seat> of(List<String> machines, Map<String, Integer> counts) {
    if (machines.stream().noneMatch(machine -> machine.contains("="))) {
      return dealt(machines, counts);
    }
    List<Seat> seats = new ArrayList<>();
    for (String machine : machines) {
      String[] parts = machine.split("=", 2);
      if (parts.length < 2 || !counts.isEmpty()) {
        throw SqlState.BAD_CONFIGURATION.error(
            "give every machine its roles, or none; --nodes goes with none");
      }
      Stream.of(parts[1].split(",", -1)).forEach(role -> seats.add(Seat.on(parts[0], role)));
    }
    return seats;
  }

  /** Each node goes to the next machine in turn that has fewest of its role, as has its zone. */
  private static List<Seat> dealt(List<String> machines, Map<String, Integer> counts) {
    Map<String, Integer> wanted = new LinkedHashMap<>(counts);
    if (machines.stream().distinct().count() >= MEMBERS_OF_LARGE_CLUSTER) {
      wanted.putIfAbsent(Node.CATALOG, MEMBERS_OF_LARGE_CLUSTER);
    }
    List<Seat> seats = new ArrayList<>();
    Roles.shape(wanted)
        .forEach(
            (role, count) -> {
              for (int i = 0; i < count; i++) {
                seats.add(next(machines, seats, role));
              }
            });
    return seats;
  }

  private static Seat next(List<String> machines, List<Seat> seats, String role) {
    List<Seat> alike =
        seats.stream().filter(it -> Roles.of(it.role).equals(Roles.of(role))).toList();
    return Stream.iterate(seats.size(), turn -> turn + 1)
        .limit(machines.size())
        .map(turn -> Seat.on(machines.get(turn % machines.size()), role))
        .min(
            Comparator.comparingLong((Seat seat) -> sharing(seat, alike, Seat::host))
                .thenComparingLong(seat -> sharing(seat, alike, Seat::zone))
                .thenComparingLong(seat -> sharing(seat, seats, Seat::host)))
        .orElseThrow();
  }

  private static long sharing(Seat seat, List<Seat> others, Function<Seat, String> place) {
    return others.stream().filter(it -> place.apply(it).equals(place.apply(seat))).count();
  }
}
