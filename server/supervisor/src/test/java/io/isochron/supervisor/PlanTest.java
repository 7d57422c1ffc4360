package io.isochron.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Loads;
import io.isochron.catalog.Placement;
import io.isochron.catalog.Separation;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.coordinator.capacity.Room;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.core.batch.Shards;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanTest {
  private static final List<String> ENGINES = List.of("row", "column", "memory", "analytic");
  private static final long MB = 1_000_000;
  private static final long UNLIMITED = 1L << 50;

  /** A cluster whose copies are built the moment that they are registered. */
  private static final class Model implements Plan.Copies {
    final Set<String> lost = new TreeSet<>();
    final Map<String, Long> diskBytes = new TreeMap<>();
    final Map<String, Node> nodes = new TreeMap<>();
    final Map<Integer, Table> tables = new TreeMap<>();
    final Map<Integer, Long> shardBytes = new TreeMap<>();
    final Scheduler clock;
    long movedBytes;
    int seconds;

    Model(Scheduler clock) {
      this.clock = clock;
    }

    /** A machine with a node of each engine. */
    void addMachine(int number, int zones) {
      for (String engine : ENGINES) {
        String name = engine + "-" + number;
        nodes.put(
            name,
            Node.of(name, engine, name, "m" + number)
                .inZone("z" + number % zones)
                .withRun(1, true));
      }
    }

    void create(List<String> copies, long bytes) {
      int id = tables.size() + 1;
      Loads loads = loads(Loads.Weights.EQUAL);
      Placement placement = new Placement(nodes, domains());
      Table table =
          new Table(
              id,
              "t",
              List.of(),
              copies,
              0,
              0,
              0,
              TableHistory.whole(null, null),
              Collections.nCopies(Shards.DEFAULT, new Shard(List.of(), 0, List.of())));
      List<Shard> shards =
          Stream.generate(() -> new Shard(placement.wanted(table, List.of(), loads), 0, List.of()))
              .limit(Shards.DEFAULT)
              .toList();
      tables.put(id, table.withShards(shards));
      shardBytes.put(id, bytes);
    }

    long weight(int table, String engine) {
      return shardBytes.getOrDefault(table, 0L);
    }

    Loads loads(Loads.Weights weights) {
      Loads loads = new Loads(weights);
      tables.forEach(
          (id, table) -> holders(table).flatMap(List::stream).forEach(node -> loads.add(node, id)));
      return loads;
    }

    Stream<List<Node>> holders(Table table) {
      Placement placement = new Placement(nodes, FailureDomains.MACHINES);
      return table.shards().stream().map(shard -> placement.nodes(shard.holders()));
    }

    Stream<List<Node>> holders() {
      return tables.values().stream().flatMap(this::holders);
    }

    private FailureDomains domains() {
      return FailureDomains.ZONES.areSpread(List.copyOf(nodes.values()))
          ? FailureDomains.ZONES
          : FailureDomains.MACHINES;
    }

    void lose(Predicate<Node> which) {
      nodes.values().stream().filter(which).forEach(node -> lost.add(node.name()));
      nodes.replaceAll((name, node) -> node.withRun(1, !lost.contains(name)));
    }

    long bytesOn(String machine) {
      Loads loads = loads(this::weight);
      return nodes.values().stream()
          .filter(it -> it.machine().equals(machine))
          .mapToLong(loads::bytes)
          .sum();
    }

    private SizeSurvey survey() {
      Map<String, Map<CopyId, Long>> held = new HashMap<>();
      tables.forEach(
          (id, table) -> {
            for (int shard = 0; shard < Shards.DEFAULT; shard++) {
              for (String holder : table.shards().get(shard).holders()) {
                held.computeIfAbsent(holder, _ -> new HashMap<>())
                    .put(new CopyId(id, shard), weight(id, ""));
              }
            }
          });
      Map<Node, HealthCalls.Sizes> answers = new LinkedHashMap<>();
      for (Node node : nodes.values()) {
        Long disk = diskBytes.get(node.machine());
        long free = disk == null ? UNLIMITED : disk - bytesOn(node.machine());
        if (node.up()) {
          answers.put(
              node, new HealthCalls.Sizes(held.getOrDefault(node.name(), Map.of()), free, null));
        }
      }
      return new SizeSurvey(answers);
    }

    @Override
    public boolean isBuilt(CopyId id, Node holder) {
      return true;
    }

    @Override
    public boolean canStandAlone(CopyId id, List<Node> staying) {
      return true;
    }

    /** Follows plans, one a second, until none is left. */
    void settle(long bytesPerSecond) {
      Plan.Paces paces =
          new Plan.Paces(
              new MoveRateLimit(clock, bytesPerSecond), new MoveRateLimit(clock, bytesPerSecond));
      movedBytes = 0;
      Plan plan = null;
      for (seconds = 0; ; seconds++) {
        assertThat(seconds).as("plans come to an end").isLessThan(1000);
        SizeSurvey sizes = survey();
        boolean isFresh = false;
        Placement placement = new Placement(nodes, domains(), lost, lost);
        // As in service, a plan outlasts several rounds, and gives way to one with newer sizes.
        if (plan == null || seconds % 10 == 0 || plan.isFinal()) {
          plan =
              new Plan(
                  new Layout.Placements(placement, placement),
                  sizes,
                  new Room(sizes, nodes, List.of()),
                  paces,
                  new HashMap<>());
          isFresh = true;
        }
        plan.next(tables, this, true).forEach(this::make);
        if (isFresh && plan.isFinal()) {
          return;
        }
        clock.sleep(Duration.ofSeconds(1));
      }
    }

    private void make(Command.Move move) {
      tables.computeIfPresent(
          move.table(),
          (id, table) -> {
            List<Shard> shards = new ArrayList<>(table.shards());
            shards.set(move.shard(), new Shard(move.holders(), 0, List.of()));
            movedBytes +=
                Math.max(0, move.holders().size() - move.expected().size()) * weight(id, "");
            return table.withShards(shards);
          });
    }

    long totalBytes() {
      return nodes.values().stream().mapToLong(loads(this::weight)::bytes).sum();
    }
  }

  private static void play(Consumer<Model> test) {
    new SimWorld(1).run(Duration.ofDays(1), clock -> test.accept(new Model(clock)));
  }

  @ParameterizedTest
  @CsvSource({"16, 17, 1", "16, 50, 3", "50, 50, 1", "17, 16, 4"})
  void tablesOfVeryUnlikeSizesEndUpEvenAndApartAfterFewMoves(int before, int after, int zones) {
    play(
        model -> {
          for (int machine = 0; machine < before; machine++) {
            model.addMachine(machine, zones);
          }
          for (int rank = 1; rank <= 60; rank++) {
            model.create(ENGINES, 3000 * MB / rank / (long) Math.sqrt(rank));
          }
          model.settle(UNLIMITED);
          for (int machine = before; machine < after; machine++) {
            model.addMachine(machine, zones);
          }
          model.nodes.replaceAll(
              (_, node) -> after < before && node.machine().equals("m0") ? node.asLeaving() : node);
          model.settle(UNLIMITED);

          Loads loads = model.loads(model::weight);
          double mean = model.totalBytes() / 4.0 / after;
          double heaviest =
              model.nodes.values().stream().mapToLong(loads::bytes).max().orElseThrow() / mean;
          double moved = (double) model.movedBytes / model.totalBytes();
          double least = Math.abs(after - before) / (double) Math.max(before, after);
          assertThat(heaviest).isLessThan(1.1);
          assertThat(moved).isLessThanOrEqualTo(least * 1.5);
          assertThat(model.holders())
              .allMatch(holders -> holders.size() == 4 && Separation.allMachines(holders) == 4)
              .allMatch(holders -> Separation.of(holders).zones() == Math.min(3, zones))
              .allMatch(holders -> holders.stream().noneMatch(Node::leaving));
        });
  }

  @Test
  void aNodeIsGivenCopiesNoFasterThanThePace() {
    play(
        model -> {
          for (int machine = 0; machine < 7; machine++) {
            model.addMachine(machine, 1);
          }
          model.create(ENGINES, 100 * MB);
          model.addMachine(7, 1);
          model.settle(10 * MB);
          assertThat(model.movedBytes).isBetween(4 * 7 * 100 * MB, 4 * 12 * 100 * MB);
          assertThat(model.seconds).isBetween(60, 120);
        });
  }

  private static void loseOneOfFourMachines(Model model) {
    for (int machine = 0; machine < 4; machine++) {
      model.addMachine(machine, 1);
    }
    model.create(ENGINES, 100 * MB);
    model.settle(UNLIMITED);
    model.lose(node -> node.machine().equals("m0"));
  }

  @Test
  void aLostMachinesCopiesAreSharedAmongTheOthersAtThePace() {
    play(
        model -> {
          loseOneOfFourMachines(model);
          model.settle(10 * MB);

          assertThat(model.bytesOn("m0")).isZero();
          assertThat(List.of("m1", "m2", "m3"))
              .allMatch(it -> model.bytesOn(it) <= 4 * 22 * 100 * MB);
          assertThat(model.seconds).isBetween(40, 90);
        });
  }

  @Test
  void healingPassesOverASurvivorWithLittleRoom() {
    play(
        model -> {
          loseOneOfFourMachines(model);
          model.diskBytes.put("m1", 9000 * MB);
          model.settle(UNLIMITED);

          assertThat(model.bytesOn("m0")).isZero();
          assertThat(model.bytesOn("m1")).isBetween(6400 * MB, 9000 * MB * 3 / 4);
        });
  }

  @Test
  void aMachineThatFillsGivesUpOnlyWhatItMust() {
    play(
        model -> {
          for (int machine = 0; machine < 4; machine++) {
            model.addMachine(machine, 1);
          }
          model.create(ENGINES, 100 * MB);
          model.settle(UNLIMITED);
          model.diskBytes.put("m1", 5050 * MB);

          model.settle(10 * MB);

          assertThat(model.bytesOn("m1")).isEqualTo(5000 * MB);
          assertThat(model.holders()).allMatch(it -> Separation.of(it).machines() == 3);
        });
  }

  @Test
  void copiesThatFitNowhereStayWithTheLostMachine() {
    play(
        model -> {
          loseOneOfFourMachines(model);
          List.of("m1", "m2", "m3").forEach(it -> model.diskBytes.put(it, 10_000 * MB));
          model.settle(UNLIMITED);

          assertThat(model.bytesOn("m0")).isBetween(3100 * MB, 3500 * MB);
          assertThat(model.holders())
              .allMatch(holders -> holders.stream().map(Node::role).toList().containsAll(ENGINES));
          assertThat(List.of("m1", "m2", "m3")).allMatch(it -> model.bytesOn(it) <= 7500 * MB);
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "4, 2", "3, 3", "4, 3"})
  void zonesThatWereLostGetTheirSharesBack(int engines, int zones) {
    for (long seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      play(
          model -> {
            for (String engine : ENGINES.subList(0, engines)) {
              for (int nth = 0; nth < 2; nth++) {
                String name = engine + "-" + nth;
                String zone = "z" + model.nodes.size() % zones;
                model.nodes.put(
                    name, Node.of(name, engine, name, name).inZone(zone).withRun(1, true));
              }
            }
            model.create(ENGINES.subList(0, engines), MB);
            for (int losses = 0; losses < 6; losses++) {
              for (int inARow = random.nextInt(1, 4); inARow > 0; inARow--) {
                String zone = "z" + random.nextInt(zones);
                model.lose(node -> zone.equals(node.zone()) && random.nextInt(4) > 0);
                model.settle(UNLIMITED);
                model.lost.clear();
              }
              model.lose(_ -> false);
              model.settle(UNLIMITED);

              // A few shards may keep a spare copy, which gave them their second zone.
              assertThat(model.nodes.keySet().stream().map(model::bytesOn))
                  .allSatisfy(bytes -> assertThat(bytes).isBetween(32 * MB, 40 * MB));
              assertThat(model.holders()).allMatch(it -> Separation.of(it).zones() == zones);
            }
          });
    }
  }

  @Test
  void anyClusterSettlesWithEveryCopyThatItsTablesAskFor() {
    for (long seed = 0; seed < 25; seed++) {
      Random random = new Random(seed);
      String which = "seed " + seed;
      play(
          model -> {
            int machines = random.nextInt(2, 7);
            for (int round = 0; round < 3; round++) {
              for (String engine : ENGINES) {
                for (int more = round == 0 ? 2 : random.nextInt(3); more > 0; more--) {
                  String name = engine + "-" + model.nodes.size();
                  int machine = round == 0 ? more % 2 : random.nextInt(machines);
                  model.nodes.put(
                      name,
                      Node.of(name, engine, name, "m" + machine)
                          .inZone("z" + machine % 3)
                          .withRun(1, true));
                }
              }
              List<String> copies = new ArrayList<>(ENGINES.subList(0, random.nextInt(1, 5)));
              copies.addAll(ENGINES.subList(0, random.nextInt(2)));
              model.create(copies, random.nextLong(1, 1000 * MB));
              model.settle(UNLIMITED);
            }
            for (Table table : model.tables.values()) {
              for (String engine : table.engines()) {
                assertThat(
                        model
                            .holders(table)
                            .map(holders -> holders.stream().map(Node::role).toList()))
                    .as(which)
                    .allMatch(
                        roles ->
                            Collections.frequency(roles, engine)
                                >= Collections.frequency(table.copies(), engine));
              }
            }
          });
    }
  }
}
