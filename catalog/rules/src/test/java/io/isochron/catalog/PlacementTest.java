package io.isochron.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.batch.Shards;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");

  private static Map<String, Node> nodes(int perEngine, IntFunction<String> machineOfNth) {
    Map<String, Node> nodes = new TreeMap<>();
    for (String engine : ENGINES) {
      for (int i = 1; i <= perEngine; i++) {
        String name = engine + "-" + i;
        nodes.put(name, Node.of(name, engine, name + ":1", machineOfNth.apply(nodes.size())));
      }
    }
    return nodes;
  }

  private static Table table(List<String> copies) {
    List<Shard> shards = Collections.nCopies(Shards.DEFAULT, new Shard(List.of(), 0, List.of()));
    return new Table(1, "t", List.of(), copies, 0, 0, 0, TableHistory.whole(null, null), shards);
  }

  private static List<String> wanted(
      Map<String, Node> nodes, List<String> copies, List<String> present, Set<String> excluded) {
    return new Placement(nodes, FailureDomains.ZONES, excluded, Set.of())
        .wanted(table(copies), present, new Loads(Loads.Weights.EQUAL));
  }

  @Test
  void shardsAreSpreadEvenlyOverEachEnginesNodes() {
    for (int machines : new int[] {4, 16}) {
      Map<String, Node> nodes = nodes(4, nth -> "m" + nth % machines);
      for (int engines = 1; engines <= 4; engines++) {
        Map<String, Integer> copies = new TreeMap<>();
        Loads loads = new Loads(Loads.Weights.EQUAL);
        for (int shard = 0; shard < Shards.DEFAULT; shard++) {
          new Placement(nodes, FailureDomains.ZONES)
              .wanted(table(ENGINES.subList(0, engines)), List.of(), loads)
              .forEach(name -> copies.merge(name, 1, Integer::sum));
        }
        int fair = Shards.DEFAULT * Math.max(3, engines) / (4 * engines);
        assertThat(copies.values())
            .as("%d engines on %d machines: %s", engines, machines, copies)
            .hasSize(4 * engines)
            .allMatch(count -> Math.abs(count - fair) <= fair / 4);
      }
    }
  }

  @Test
  void aLostMachinesCopiesComeFromManyMachinesAndGoToMany() {
    Map<String, Node> nodes = nodes(32, nth -> "m" + nth % 32);
    Placement placement = new Placement(nodes, FailureDomains.ZONES);
    Table table = table(ENGINES);
    Loads loads = new Loads(Loads.Weights.EQUAL);
    List<List<String>> dealt =
        table.shards().stream().map(_ -> placement.wanted(table, List.of(), loads)).toList();

    List<List<String>> mixed = Partners.mixed(placement, table, dealt);

    assertThat(mixed.stream().flatMap(List::stream).sorted())
        .containsExactlyElementsOf(dealt.stream().flatMap(List::stream).sorted().toList());
    assertThat(mixed).allMatch(it -> Separation.allMachines(placement.nodes(it)) == 4);
    for (int number = 0; number < 32; number++) {
      String machine = "m" + number;
      Set<String> lost =
          nodes.keySet().stream()
              .filter(it -> nodes.get(it).machine().equals(machine))
              .collect(Collectors.toSet());
      List<List<String>> hit =
          mixed.stream().filter(it -> !Collections.disjoint(it, lost)).toList();
      Placement without = new Placement(nodes, FailureDomains.ZONES, lost, lost);
      Loads healing = loads.draft();
      Stream<String> receivers =
          hit.stream().map(it -> without.wanted(table, it, healing).getLast());

      assertThat(hit.stream().flatMap(List::stream).map(it -> nodes.get(it).machine()).distinct())
          .hasSizeGreaterThan(12);
      assertThat(receivers.map(it -> nodes.get(it).machine())).hasSize(8).doesNotHaveDuplicates();
    }
  }

  @Test
  void aCopyThatIsNotDurableCountsAsNoMachine() {
    Map<String, Node> nodes = nodes(4, nth -> "m" + nth);
    nodes.replaceAll((_, node) -> node.withDurability(!node.role().equals("memory")));

    assertThat(wanted(nodes, List.of("row", "memory"), List.of(), Set.of()))
        .map(name -> nodes.get(name).role())
        .containsExactlyInAnyOrder("row", "row", "row", "memory");
  }

  @Test
  void onlyTheHolderThatMustGoIsReplaced() {
    Map<String, Node> nodes = nodes(2, nth -> "m" + nth);
    List<String> present = List.of("row-1", "column-2", "memory-1", "analytic-2");
    assertThat(wanted(nodes, ENGINES, present, Set.of("memory-1")))
        .containsExactlyInAnyOrder("row-1", "column-2", "memory-2", "analytic-2");
    assertThat(wanted(nodes, ENGINES, present, Set.of("memory-1", "memory-2"))).isEqualTo(present);
    nodes.put("row-1", nodes.get("row-1").asLeaving());
    assertThat(wanted(nodes, ENGINES, present, Set.of()))
        .containsExactlyInAnyOrder("row-2", "column-2", "memory-1", "analytic-2");
  }

  @Test
  void anyShapeGetsEveryEngineAndEnoughMachinesAndThenStaysPut() {
    for (long seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      int machineCount = 1 + random.nextInt(6);
      Map<String, Node> nodes =
          nodes(1 + random.nextInt(4), _ -> "m" + random.nextInt(machineCount));
      List<String> engines =
          Stream.concat(
                  ENGINES.stream().limit(1 + random.nextInt(4)),
                  ENGINES.stream().limit(random.nextInt(2)))
              .toList();
      List<String> present = wanted(nodes, engines, List.of(), Set.of());
      Set<String> excluded =
          nodes.keySet().stream().filter(_ -> random.nextInt(4) == 0).collect(Collectors.toSet());
      List<String> usable =
          nodes.keySet().stream()
              .filter(name -> engines.contains(nodes.get(name).role()) && !excluded.contains(name))
              .toList();
      ToLongFunction<List<String>> machines =
          names -> names.stream().map(name -> nodes.get(name).machine()).distinct().count();

      List<String> wanted = wanted(nodes, engines, present, excluded);
      assertThat(wanted.stream().map(name -> nodes.get(name).role()))
          .as("seed %d", seed)
          .containsAll(engines);
      assertThat(machines.applyAsLong(wanted))
          .as("seed %d", seed)
          .isGreaterThanOrEqualTo(
              Math.max(
                  Math.min(3, machines.applyAsLong(usable)),
                  Math.min(2, machines.applyAsLong(present))));
      assertThat(wanted(nodes, engines, wanted, excluded))
          .as("seed %d", seed)
          .doesNotHaveDuplicates()
          .isEqualTo(wanted);
    }
  }
}
