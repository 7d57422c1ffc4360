package io.isochron.simulation;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TaggedDeltas;
import io.isochron.coordinator.history.ColdCompactor;
import io.isochron.coordinator.history.Pace;
import io.isochron.coordinator.history.PeriodSize;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A {@link Historian} that also tags deltas, gives up those between the tags, and compacts cold
 * history as the leader does, but in periods so short that many close in a run.
 */
final class Bookkeeper {
  private static final Age RETAINED = new Age(Referee.LEAST_RETAINED + 30, null);

  private final Sessions sessions;
  private final Reader reader;
  private final SplittableRandom random;
  private final Historian historian;
  private int tags;

  /** Whether a table has had a closed period, and a range that holds only what tags see. */
  boolean sawPeriod;

  boolean sawThinning;

  Bookkeeper(Sessions sessions, Reader reader, SplittableRandom random) {
    this.sessions = sessions;
    this.reader = reader;
    this.random = random;
    historian = new Historian(sessions, random);
  }

  Done doSomething(SimNode.Gateway gateway) {
    CatalogState state = sessions.latest(gateway);
    Table table = sessions.any(List.copyOf(state.tables().values()));
    try {
      switch (random.nextInt(12)) {
        case 0, 1 -> tag(gateway, state, table);
        case 2 -> thin(gateway, state, table);
        case 3 -> readTagged(gateway, table, random.nextInt(Rows.SHARDS), _ -> true);
        case 4, 5, 6, 7 -> compact(gateway, table.id());
        default -> historian.moveSomething(gateway);
      }
    } catch (IsochronException e) {
      boolean raced =
          Set.of(
                  SqlState.DEPENDED_ON,
                  SqlState.HISTORY_GONE,
                  SqlState.UNDEFINED_OBJECT,
                  SqlState.IO_ERROR)
              .contains(e.state());
      throw raced ? SqlState.UNAVAILABLE.error(e.getMessage(), e) : e;
    }
    return Done.DONE;
  }

  private void tag(SimNode.Gateway gateway, CatalogState state, Table table) {
    Command.Definition command =
        state.tags().size() > random.nextInt(1, 6)
            ? new Command.DropTag(sessions.any(List.copyOf(state.tags().keySet())))
            : new Command.CreateTag(
                "tag" + tags++, anyRetained(state, table), List.of(table.id()), "owner");
    gateway.writes().run(command, Sessions.MAX_WAIT);
  }

  private long anyRetained(CatalogState state, Table table) {
    return reader.anyDelta(state, Math.max(table.createdAt(), table.floor()), state.lastDelta());
  }

  private void thin(SimNode.Gateway gateway, CatalogState state, Table table) {
    long floor = anyRetained(state, table);
    Stream.of(
            new Command.SetPolicies(table.id(), null, RETAINED, true, false, true),
            new Command.RaiseFloor(table.id(), floor, RETAINED),
            new Command.LetGo(table.id(), floor))
        .forEach(it -> gateway.catalog().submit(it, gateway.process().deadline(Sessions.MAX_WAIT)));
  }

  private void compact(SimNode.Gateway gateway, int id) {
    ColdCompactor compactor = new ColdCompactor(gateway.archiver(), new PeriodSize(1, 1));
    Pace pace = new Pace(8, random.nextInt(2, 20), 0, Sessions.MAX_WAIT, () -> false, _ -> {});
    Table table;
    do {
      table = gateway.catalog().state().tables().get(id);
      sawPeriod |= !table.history().snapshots().isEmpty();
      sawThinning |= table.history().stored().anyMatch(it -> it.thinning() != null);
    } while (compactor.step(table, pace));
  }

  /** Leaves nothing to compact, and reads each tagged delta and some others from every node. */
  Done closeTheBooks(SimNode.Gateway gateway) {
    sessions.latest(gateway).tables().keySet().forEach(id -> compact(gateway, id));
    CatalogState state = sessions.latest(gateway);
    for (Table table : state.tables().values()) {
      for (int shard = 0; shard < Rows.SHARDS; shard++) {
        for (String holder : table.shards().get(shard).holders()) {
          Predicate<Node> isIt = node -> node.name().equals(holder);
          readTagged(gateway, table, shard, isIt);
          long last = anyRetained(state, table);
          long first = reader.anyDelta(state, table.floor(), last);
          reader.scan(gateway, table, shard, first, last, isIt, Sessions.MAX_WAIT);
        }
      }
    }
    return Done.DONE;
  }

  private void readTagged(SimNode.Gateway gateway, Table table, int shard, Predicate<Node> nodes) {
    for (long delta : TaggedDeltas.of(gateway.catalog().state(), table).toList()) {
      Table now = gateway.catalog().state().tables().get(table.id());
      reader.scan(gateway, now, shard, delta, delta, nodes, Sessions.MAX_WAIT);
      reader.lookUp(gateway, now, delta, Rows.KEYS, null);
    }
  }
}
