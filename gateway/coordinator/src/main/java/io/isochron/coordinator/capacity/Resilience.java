package io.isochron.coordinator.capacity;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Loads;
import io.isochron.catalog.LogZones;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What would follow if a machine or a zone were lost now, beside the nodes that are down. */
public final class Resilience {
  /**
   * A row of {@code sys.failure_domains}.
   *
   * @param kind "machine" or "zone"
   * @param bytes about what its copies take
   * @param outages why reads or writes would stop, if they would
   * @param shortfalls why some of its copies could not be made again, if they could not
   */
  public record Verdict(
      String kind,
      String name,
      int nodes,
      long bytes,
      List<String> outages,
      List<String> shortfalls) {}

  private record Placed(Table table, CopyId id, List<Node> holders) {}

  private final CatalogState state;
  private final SizeSurvey sizes;
  private final Map<Node, HealthCalls.Report> reports;
  private final FailureDomains domains;
  private final Room room;
  private final List<Placed> shards = new ArrayList<>();

  /** An engine node without a report is not counted on. */
  public Resilience(CatalogState state, SizeSurvey sizes, Map<Node, HealthCalls.Report> reports) {
    this.reports = reports;
    this.state = state;
    this.sizes = sizes;
    domains = FailureDomains.of(state);
    room = new Room(sizes, state.nodes(), state.tables().values());
    Placement placement = new Placement(state.nodes(), domains);
    for (Table table : state.tables().values()) {
      for (int shard = 0; shard < table.shardCount(); shard++) {
        List<Node> holders = placement.nodes(table.shards().get(shard).holders());
        shards.add(new Placed(table, new CopyId(table.id(), shard), holders));
      }
    }
  }

  /** One for each zone, and then for each machine. */
  public List<Verdict> verdicts() {
    return Stream.concat(verdicts("zone", Node::zone), verdicts("machine", Node::machine)).toList();
  }

  private Stream<Verdict> verdicts(String kind, Function<Node, String> nameOf) {
    Map<String, List<Node>> groups =
        state.nodes().values().stream()
            .filter(node -> !nameOf.apply(node).isEmpty())
            .collect(Collectors.groupingBy(nameOf, TreeMap::new, Collectors.toList()));
    return groups.entrySet().stream()
        .map(
            group -> {
              Predicate<Node> inside = node -> nameOf.apply(node).equals(group.getKey());
              Predicate<Node> left = node -> node.up() && !inside.test(node);
              return new Verdict(
                  kind,
                  group.getKey(),
                  group.getValue().size(),
                  bytesOn(inside),
                  outages(left),
                  shortfalls(left));
            });
  }

  private long bytesOn(Predicate<Node> inside) {
    long bytes = 0;
    for (Placed shard : shards) {
      for (Node holder : shard.holders) {
        bytes += inside.test(holder) ? sizes.bytes(shard.id, holder.role()) : 0;
      }
    }
    return bytes;
  }

  private List<String> outages(Predicate<Node> left) {
    List<String> outages = new ArrayList<>();
    List<Node> members = withRole(Node.CATALOG).stream().filter(it -> !it.spare()).toList();
    long staying = members.stream().filter(left).count();
    if (2 * staying <= members.size()) {
      outages.add("%d of %d catalog members are no majority".formatted(staying, members.size()));
    } else if (!LogZones.of(state).areEnough(left)) {
      outages.add("the catalog members that are left are in one zone, and a commit needs two");
    }
    if (withRole(Node.GATEWAY).stream().noneMatch(left)) {
      outages.add("no gateway is left");
    }
    List<Node> engines = state.nodes().values().stream().filter(Node::isEngine).toList();
    if (!domains.areSpread(engines.stream().filter(left).filter(this::takesStages).toList())) {
      outages.add("a commit needs engine nodes in two " + domains.plural(engines));
    }
    long bare = shards.stream().filter(it -> !hasCopyLeft(it, left)).count();
    if (bare > 0) {
      outages.add("%d shards have no other copy".formatted(bare));
    }
    return outages;
  }

  private boolean takesStages(Node node) {
    HealthCalls.Report report = reports.get(node);
    return report != null && report.refusal() == null;
  }

  /** Whether a whole copy is left, and also the rows of each change that it has yet to apply. */
  private boolean hasCopyLeft(Placed placed, Predicate<Node> left) {
    Shard shard = placed.table.shards().get(placed.id.shard());
    long applied = -1;
    for (Node holder : placed.holders) {
      HealthCalls.Report report = reports.get(holder);
      if (report != null && left.test(holder)) {
        HealthCalls.CopyReport copy = report.copies().get(placed.id);
        if (copy != null && copy.isWhole(shard)) {
          applied = Math.max(applied, copy.applied());
        } else if (shard.released() == 0) {
          applied = Math.max(applied, 0);
        }
      }
    }
    return applied >= 0
        && shard.between(applied, Long.MAX_VALUE).stream()
            .allMatch(change -> hasStageLeft(change, left));
  }

  /** A sealer that has started again since may have lost it. */
  private boolean hasStageLeft(Change change, Predicate<Node> left) {
    return change.rows() != null
        || change.sealers().stream()
            .map(state.nodes()::get)
            .anyMatch(node -> node != null && left.test(node) && node.boot() < change.write());
  }

  private List<Node> withRole(String role) {
    return state.nodes().values().stream().filter(node -> node.role().equals(role)).toList();
  }

  /** A lost holder may also stay as the only one in a second zone, though its engine is whole. */
  private static boolean lacksCopy(
      Table table, String engine, List<Node> holders, Predicate<Node> left) {
    return holders.stream().filter(left).filter(it -> it.role().equals(engine)).count()
        < Collections.frequency(table.copies(), engine);
  }

  /** Places the lost copies as the supervisor would, and counts those that find no place. */
  private List<String> shortfalls(Predicate<Node> left) {
    Set<String> gone =
        state.nodes().values().stream()
            .filter(left.negate())
            .map(Node::name)
            .collect(Collectors.toSet());
    Placement placement = new Placement(state.nodes(), domains, gone, Set.of());
    Loads loads = new Loads(sizes);
    Room trial = room.copy();
    Map<String, Integer> homeless = new TreeMap<>();
    Set<String> full = new TreeSet<>();
    for (Placed shard : shards) {
      if (shard.holders.stream().allMatch(left)) {
        continue;
      }
      List<String> present = shard.holders.stream().map(Node::name).toList();
      List<Node> wanted =
          placement.nodes(
              placement.wanted(shard.table, present, loads, it -> trial.fits(it, shard.id)));
      for (Node node : wanted) {
        if (!left.test(node) && lacksCopy(shard.table, node.role(), wanted, left)) {
          homeless.merge(node.role(), 1, Integer::sum);
          if (!wanted.containsAll(placement.usable(node.role()))) {
            full.add(node.role());
          }
        } else if (!shard.holders.contains(node)) {
          trial.take(node, shard.id);
        }
      }
    }
    return homeless.entrySet().stream()
        .map(
            it ->
                "no other %s node %s %d copies"
                    .formatted(
                        it.getKey(),
                        full.contains(it.getKey()) ? "has room for" : "could take",
                        it.getValue()))
        .toList();
  }
}
