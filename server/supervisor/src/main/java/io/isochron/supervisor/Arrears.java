package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps {@link Shard#behind} true. Once a node is down, only that tells a copy that it never had
 * from one that was lost with it.
 */
final class Arrears {
  private record Held(CopyId copy, String holder) {}

  private final Watch watch;

  /**
   * The index at which each was first seen to be behind. An older report may be of a copy that the
   * node held before, and has yet to drop.
   */
  private Map<Held, Long> seenAt = new HashMap<>();

  private Map<Held, Long> seenBefore = Map.of();

  Arrears(Watch watch) {
    this.watch = watch;
  }

  void beginRound() {
    seenBefore = seenAt;
    seenAt = new HashMap<>();
  }

  /**
   * What must be noted of a table before it is released through these deltas, of which 0 is none.
   */
  List<Command.Standing> changes(CatalogState state, Table table, long[] through) {
    List<Command.Standing> changes = new ArrayList<>();
    for (int number = 0; number < through.length; number++) {
      Shard shard = table.shards().get(number);
      if (through[number] == 0 && shard.behind().isEmpty()) {
        continue;
      }
      CopyId id = new CopyId(table.id(), number);
      for (Node holder : Peers.holders(state, id)) {
        boolean wasBehind = shard.behind().contains(holder.name());
        HealthCalls.CopyReport copy = watch.applying(holder, id);
        boolean lacks =
            copy == null || copy.applied() < Math.max(through[number], shard.released());
        if (wasBehind ? isNews(state, id, holder) && !lacks : lacks && through[number] > 0) {
          changes.add(new Command.Standing(number, holder.name(), lacks));
        }
      }
    }
    return changes;
  }

  private boolean isNews(CatalogState state, CopyId id, Node holder) {
    Held held = new Held(id, holder.name());
    long index = seenBefore.getOrDefault(held, state.index());
    seenAt.put(held, index);
    HealthCalls.Report report = watch.report(holder);
    return report != null && report.index() >= index;
  }
}
