package io.isochron.supervisor;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells one round of a {@link Plan}, from the nodes' reports, how far the new copies have got. */
final class Handovers implements Plan.Copies {
  /**
   * How things stood when a shard was first seen with these holders, some of them to spare.
   *
   * @param lastChange those that stay must get this far; under steady writes they would never be
   *     quite level with the catalog
   * @param index and must have followed the catalog this far; one that held the shard before may
   *     otherwise report a copy that it has yet to drop
   */
  record Mark(List<String> holders, long lastChange, long index) {}

  private final CatalogState state;
  private final FailureDomains domains;
  private final Watch watch;
  private final Map<CopyId, Mark> earlier;
  private final Map<CopyId, Mark> marks = new HashMap<>();

  /** Takes the {@link #marks} of the round before. */
  Handovers(CatalogState state, Watch watch, Map<CopyId, Mark> earlier) {
    this.state = state;
    this.watch = watch;
    this.earlier = earlier;
    domains = FailureDomains.of(state);
  }

  Map<CopyId, Mark> marks() {
    return marks;
  }

  @Override
  public boolean isBuilt(CopyId id, Node holder) {
    HealthCalls.CopyReport copy = watch.applying(holder, id);
    return copy != null && copy.applied() >= table(id).shards().get(id.shard()).released();
  }

  private Table table(CopyId id) {
    return requireNonNull(state.tables().get(id.table()));
  }

  @Override
  public boolean canStandAlone(CopyId id, List<Node> staying) {
    Table table = table(id);
    Shard shard = table.shards().get(id.shard());
    Mark mark = earlier.get(id);
    if (mark == null || !mark.holders.equals(shard.holders())) {
      mark = new Mark(shard.holders(), shard.lastChange(), state.index());
    }
    marks.put(id, mark);
    List<Node> holders = Peers.holders(state, id);
    List<Node> going = holders.stream().filter(node -> !staying.contains(node)).toList();
    // Checkpoints give way to large writes, so they are waited for only if one is being given up.
    boolean losesACheckpoint =
        going.stream().anyMatch(node -> mayHaveCheckpointed(node, id, shard));
    long durable = Math.max(shard.released(), losesACheckpoint ? mark.lastChange : 0);
    List<Node> ready = new ArrayList<>();
    for (Node node : staying) {
      HealthCalls.Report report = watch.report(node);
      HealthCalls.CopyReport copy = watch.serving(node, id);
      if (report != null
          && report.index() >= mark.index
          && copy != null
          && copy.applied() >= mark.lastChange
          && copy.durable() >= durable) {
        ready.add(node);
      } else if (node.up()) {
        return false;
      }
    }
    if (!domains.keepSafe(ready)) {
      return ready.size() == staying.size() && !domains.keepSafe(holders);
    }
    return ready.size() == staying.size()
        || going.stream().allMatch(node -> isReplaced(node, table, ready));
  }

  /** Whether a holder may be counted on for a pending change. One that is down is not. */
  private boolean mayHaveCheckpointed(Node holder, CopyId id, Shard shard) {
    HealthCalls.CopyReport copy = watch.serving(holder, id);
    return holder.up() && (copy == null || copy.durable() > shard.released());
  }

  /**
   * Whether a holder can go though some that stay are down, as when a machine is lost. Its own
   * engine must not be the worse for that.
   */
  private static boolean isReplaced(Node node, Table table, List<Node> ready) {
    int wanted = Collections.frequency(table.copies(), node.role());
    long there = ready.stream().filter(other -> other.role().equals(node.role())).count();
    return (node.leaving() || !node.up()) && there >= (node.up() ? wanted : Math.min(1, wanted));
  }
}
