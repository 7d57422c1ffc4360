package io.isochron.coordinator.supervise;

import io.isochron.catalog.Command;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Shards;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.protocol.HealthCalls;
import io.isochron.protocol.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Decides which stages may go: those that every copy has checkpointed past. When stages outgrow
 * their budget, absent copies and at last slow ones are passed over, and will have to rebuild. Two
 * machines must have the data either way.
 */
final class Releases {
  /** Whom a release waits for. */
  private enum Patience {
    EVERY_COPY,
    LIVE_COPIES,
    TWO_MACHINES
  }

  /**
   * The catalog's state lists each unreleased change of each shard, and has to fit in one message
   * to a node that starts. This many take about a third of one.
   */
  private static final long MOST_CHANGES = 400_000;

  private static final int TABLES_AN_ENTRY = 1000;

  private final SupervisorSettings settings;
  private final Scheduler scheduler;
  private final Watch watch;
  private @Nullable Deadline graceEnds;

  Releases(SupervisorSettings settings, Scheduler scheduler, Watch watch) {
    this.settings = settings;
    this.scheduler = scheduler;
    this.watch = watch;
  }

  List<Command> due(CatalogState state) {
    Patience patience = patience(state);
    List<Command.Release> releases = new ArrayList<>();
    for (Table table : state.tables().values()) {
      long[] through = new long[Shards.COUNT];
      boolean any = false;
      for (int number = 0; number < Shards.COUNT; number++) {
        Shard shard = table.shards().get(number);
        long safe =
            shard.pending().isEmpty()
                ? 0
                : safeDelta(state, new CopyId(table.id(), number), patience);
        long needed = shard.neededFor(safe);
        through[number] = needed > shard.released() ? needed : 0;
        any |= through[number] > 0;
      }
      if (any) {
        releases.add(new Command.Release(table.id(), through));
      }
    }
    return releases.stream()
        .gather(Gatherers.windowFixed(TABLES_AN_ENTRY))
        .<Command>map(Command.ReleaseAll::new)
        .toList();
  }

  private long safeDelta(CatalogState state, CopyId id, Patience patience) {
    Map<String, Long> byMachine = new HashMap<>();
    long slowest = Long.MAX_VALUE;
    for (Node holder : Peers.holders(state, id)) {
      HealthCalls.CopyReport copy = watch.serving(holder, id);
      long durable = copy == null ? 0 : copy.durable();
      if (holder.durable()) {
        byMachine.merge(holder.machine(), durable, Math::max);
      }
      if (patience == Patience.EVERY_COPY || patience == Patience.LIVE_COPIES && holder.up()) {
        slowest = Math.min(slowest, durable);
      }
    }
    long onTwoMachines =
        byMachine.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(Placement.FEWEST_MACHINES - 1)
            .findFirst()
            .orElse(0L);
    return Math.min(slowest, onTwoMachines);
  }

  private Patience patience(CatalogState state) {
    boolean crowded =
        state.stages().size() > settings.mostStages()
            || state.stages().values().stream().mapToLong(shards -> shards).sum() > MOST_CHANGES
            || state.nodes().values().stream()
                .map(watch::report)
                .anyMatch(report -> report != null && report.crowded());
    if (!crowded) {
      graceEnds = null;
      return Patience.EVERY_COPY;
    }
    if (graceEnds == null) {
      graceEnds = scheduler.deadline(settings.crowdingGrace());
    }
    return graceEnds.hasPassed() ? Patience.TWO_MACHINES : Patience.LIVE_COPIES;
  }
}
