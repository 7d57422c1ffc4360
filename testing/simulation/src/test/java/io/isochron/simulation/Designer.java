package io.isochron.simulation;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A client that changes tables' columns and engines while others write and read them. */
final class Designer {
  private final Sessions sessions;
  private final Ledger ledger;
  private final SplittableRandom random;

  Designer(Sessions sessions, Ledger ledger, SplittableRandom random) {
    this.sessions = sessions;
    this.ledger = ledger;
    this.random = random;
  }

  /** Two or more engines, and often all. */
  static List<String> anyEngines(SplittableRandom random) {
    List<String> engines = new ArrayList<>(SimCluster.ENGINES);
    Collections.shuffle(engines, random);
    return engines.subList(0, Math.min(4, random.nextInt(2, 7)));
  }

  Done alterSomething(SimNode.Gateway gateway) {
    Table table = sessions.any(List.copyOf(sessions.latest(gateway).tables().values()));
    if (random.nextInt(3) == 0) {
      return toggleIndex(gateway, table);
    }
    Command command =
        random.nextInt(4) == 0
            ? new Command.SetEngines(table.id(), anyEngines(random))
            : new Command.ChangeColumns(table.id(), anyChange(table.schema()), "owner", null);
    try {
      ledger.saw(gateway.writes().run(command, Sessions.MAX_WAIT).delta());
    } catch (IsochronException e) {
      // An earlier change, whose outcome was unknown, may have taken effect in between.
      boolean overtaken =
          e.state() == SqlState.DUPLICATE_COLUMN || e.state() == SqlState.UNDEFINED_COLUMN;
      throw overtaken ? SqlState.ROLLED_BACK.error(e.getMessage(), e) : e;
    }
    return Done.DONE;
  }

  private Done toggleIndex(SimNode.Gateway gateway, Table table) {
    String name = table.name() + "_number";
    try {
      if (table.indexes().isEmpty()) {
        Command create = new Command.CreateIndex(table.id(), name, List.of("number"));
        gateway.writes().run(create, Sessions.MAX_WAIT);
      } else if (random.nextInt(3) == 0) {
        gateway.writes().run(new Command.DropIndexes(List.of(name)), Sessions.MAX_WAIT);
      }
    } catch (IsochronException e) {
      boolean overtaken =
          e.state() == SqlState.DUPLICATE_TABLE || e.state() == SqlState.UNDEFINED_OBJECT;
      throw overtaken ? SqlState.ROLLED_BACK.error(e.getMessage(), e) : e;
    }
    return Done.DONE;
  }

  /** There are few names, so each is soon used for another column. */
  private ColumnChange anyChange(Schema schema) {
    String name = "extra" + random.nextInt(3);
    String other = "extra" + random.nextInt(3);
    if (schema.column(name).isEmpty()) {
      return new ColumnChange.Add(
          name, random.nextBoolean() ? DataType.BIGINT : DataType.TEXT, false, null, null, null);
    }
    return schema.column(other).isEmpty()
        ? new ColumnChange.Rename(name, other)
        : new ColumnChange.Drop(name, false);
  }

  /** Whether each shard is held by all of a table's engines, and by no other. */
  static boolean isPlaced(Table table, CatalogState state) {
    return table.shards().stream()
        .map(
            shard ->
                shard.holders().stream()
                    .map(name -> state.nodes().get(name).role())
                    .collect(Collectors.toSet()))
        .allMatch(Set.copyOf(table.engines())::equals);
  }
}
