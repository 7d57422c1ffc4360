package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Loads;
import io.isochron.catalog.Partners;
import io.isochron.catalog.Placement;
import io.isochron.catalog.Separation;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.TreePVector;

/** Tables, where their shards live, and which of their stages are still needed. */
final class Tables {
  private Tables() {}

  static void create(Draft draft, Command.CreateTable create) {
    Writes.requireFreeLabel(draft, create.label(), create.user());
    if (draft.before.table(create.name(), draft.before.lastDelta()).isPresent()) {
      throw SqlState.DUPLICATE_TABLE.error(
          "relation \"%s\" already exists".formatted(create.name()));
    }
    var _ = add(draft, create);
  }

  /** Creates a table whose name is free, and returns its id. */
  static int add(Draft draft, Command.CreateTable create) {
    if (!Shards.isValidCount(create.schema().shards())) {
      throw SqlState.INVALID_PARAMETER.error(
          "a table cannot have %d shards".formatted(create.schema().shards()));
    }
    List<String> engines = engines(draft, create.engines());
    int id = draft.before.nextTableId(0);
    long delta = draft.nextDelta();
    Table unplaced =
        new Table(
            id,
            create.name(),
            List.of(new Table.Columns(delta, create.schema(), List.of())),
            engines,
            0,
            delta,
            0,
            TableHistory.whole(null, null)
                .withPolicies(create.hotFor(), create.retainFor(), create.passesTags()),
            Collections.nCopies(create.schema().shards(), new Shard(List.of(), 0, List.of())));
    draft.put(place(draft, unplaced));
    Columns.requireRoom(draft);
    draft.tableIds =
        draft.tableIds.plus(
            create.name(),
            TreePVector.from(draft.tableIds.getOrDefault(create.name(), List.of())).plus(id));
    draft.makeDelta(draft.index, create.label(), create.user(), List.of(create.name()), 0, null);
    return id;
  }

  /** An engine that is named twice gets two copies of each shard. */
  static List<String> engines(Draft draft, List<String> named) {
    for (String engine : named) {
      long nodes =
          draft.nodes.values().stream()
              .filter(node -> node.isEngine() && !node.leaving() && node.role().equals(engine))
              .count();
      if (nodes == 0) {
        throw SqlState.INVALID_PARAMETER.error(
            "this cluster has no node of engine \"%s\"; add one, or name other engines"
                .formatted(engine));
      } else if (nodes < Collections.frequency(named, engine)) {
        throw SqlState.INVALID_PARAMETER.error(
            "each copy in engine \"%s\" needs a node of its own, and it has %d; add one, or ask for fewer"
                .formatted(engine, nodes));
      }
    }
    return List.copyOf(named);
  }

  /**
   * The supervisor lets the copies that are no longer wanted go, once the others can stand alone.
   */
  static void setEngines(Draft draft, Command.SetEngines set) {
    Table table = draft.livingTable(set.table());
    List<String> engines = engines(draft, set.engines());
    draft.put(place(draft, table.withCopies(engines)));
  }

  /**
   * The table with the holders that its shards lack. Sizes are not known here, so copies are
   * counted.
   */
  static Table place(Draft draft, Table table) {
    List<String> engines = table.copies();
    FailureDomains domains = draft.domains();
    Placement placement = new Placement(draft.nodes, domains);
    Loads loads = new Loads(Loads.Weights.EQUAL);
    for (Table other : draft.tables.values()) {
      for (Shard shard : other.shards()) {
        placement.nodes(shard.holders()).forEach(node -> loads.add(node, other.id()));
      }
    }
    List<List<String>> dealt = new ArrayList<>();
    for (Shard shard : table.shards()) {
      List<String> wanted = placement.wanted(table, shard.holders(), loads);
      if (Separation.allMachines(placement.nodes(wanted)) < Placement.FEWEST_MACHINES) {
        throw SqlState.UNAVAILABLE.error(
            "a table needs durable copies on two machines, which the engines %s do not have; add a node, or name more engines"
                .formatted(engines));
      }
      if (!domains.keepSafe(placement.nodes(wanted))) {
        throw SqlState.UNAVAILABLE.error(
            "a table needs durable copies in two zones, which the engines %s do not have; add a node in another zone, or name more engines"
                .formatted(engines));
      }
      dealt.add(Stream.concat(shard.holders().stream(), wanted.stream()).distinct().toList());
    }
    boolean isNew = table.shards().stream().allMatch(shard -> shard.holders().isEmpty());
    List<List<String>> holders = isNew ? Partners.mixed(placement, table, dealt) : dealt;
    return table.withShards(
        IntStream.range(0, table.shardCount())
            .mapToObj(number -> table.shards().get(number).withHolders(holders.get(number)))
            .toList());
  }

  /** Refuses if a leaving node has a copy that could go nowhere else. */
  static void requireOtherHolders(Draft draft, String leaving) {
    Placement placement = new Placement(draft.nodes, Retirement.domains(draft, leaving));
    Loads loads = new Loads(Loads.Weights.EQUAL);
    for (Table table : draft.tables.values()) {
      for (Shard shard : table.shards()) {
        if (shard.holders().contains(leaving)
            && placement.wanted(table, shard.holders(), loads).contains(leaving)) {
          throw nowhereToGo(LogicalTable.of(draft.before, table), leaving);
        }
      }
    }
  }

  static IsochronException nowhereToGo(LogicalTable table, String leaving) {
    return SqlState.INVALID_PARAMETER.error(
        "no other node could take the copies of table \"%s\" from \"%s\"; first add one, or %s"
            .formatted(
                table.name(),
                leaving,
                table.isLiving() ? "change the table's engines" : "purge that dropped table"));
  }

  static void drop(Draft draft, Command.DropTable drop) {
    Dependents.dropReaders(draft, drop);
    Writes.requireFreeLabel(draft, drop.label(), drop.user());
    Table table = drop.purge() ? draft.table(drop.table()) : draft.livingTable(drop.table());
    Writes.requireUnlocked(draft, table);
    if (drop.purge()) {
      Tags.requireNoneBefore(draft, table, Long.MAX_VALUE);
      PendingChanges.letGo(draft, table, _ -> Long.MAX_VALUE);
      draft.tables = draft.tables.minus(table.id());
      Ownership.forgetRemoved(draft);
    } else {
      draft.put(table.droppedBy(draft.nextDelta()));
    }
    draft.makeDelta(draft.index, drop.label(), drop.user(), List.of(table.name()), 0, null);
    Dependents.follow(draft, drop);
  }

  static void release(Draft draft, Command.Release release) {
    Table table = draft.tables.get(release.table());
    if (table == null) {
      return;
    }
    if (release.through().length != table.shardCount()) {
      throw SqlState.INVALID_PARAMETER.error(
          "a release names one delta for each of a table's shards");
    }
    PendingChanges.letGo(draft, table, shard -> release.through()[shard]);
    List<Shard> shards = new ArrayList<>();
    for (Shard shard : table.shards()) {
      long through = release.through()[shards.size()];
      shards.add(shard.releasedThrough(through));
    }
    if (IntStream.range(0, table.shardCount())
        .anyMatch(i -> shards.get(i).released() != table.shards().get(i).released())) {
      draft.put(table.withShards(List.copyOf(shards)));
    }
  }

  static void noteArrears(Draft draft, Command.Arrears arrears) {
    Table table = draft.tables.get(arrears.table());
    if (table == null) {
      return;
    }
    List<Shard> shards = new ArrayList<>(table.shards());
    for (Command.Standing it : arrears.copies()) {
      if (it.shard() >= 0 && it.shard() < shards.size()) {
        shards.set(it.shard(), shards.get(it.shard()).withBehind(it.holder(), it.isBehind()));
      }
    }
    draft.put(table.withShards(List.copyOf(shards)));
  }

  static void move(Draft draft, Command.Move move) {
    Table table = draft.tables.get(move.table());
    if (table == null || move.shard() < 0 || move.shard() >= table.shardCount()) {
      return;
    }
    Shard shard = table.shards().get(move.shard());
    if (shard.holders().equals(move.expected())
        && !move.holders().isEmpty()
        && draft.nodes.keySet().containsAll(move.holders())) {
      List<Shard> shards = new ArrayList<>(table.shards());
      shards.set(move.shard(), shard.withHolders(move.holders().stream().distinct().toList()));
      draft.put(table.withShards(List.copyOf(shards)));
    }
  }
}
