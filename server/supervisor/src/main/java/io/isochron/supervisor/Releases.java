package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which stages may go: those that every copy has checkpointed past. When stages outgrow
 * their budget, absent copies and at last slow ones are passed over, and catch up from a peer's
 * changes. So are absent copies for a stage whose sealer is leaving. Copies in two {@link
 * FailureDomains} must have the data either way.
 */
final class Releases {
  /** Whom a release waits for. */
  private enum Patience {
    EVERY_COPY,
    LIVE_COPIES,
    TWO_DOMAINS
  }

  /** A full backlog holds writes back at once, so a slow copy may keep it full only this long. */
  private static final Duration BACKLOG_GRACE = Duration.ofSeconds(10);

  private static final int TABLES_AN_ENTRY = 1000;
  private static final int NOTES_AN_ENTRY = 32;

  private final SupervisorSettings settings;
  private final Scheduler scheduler;
  private final Watch watch;
  private final Arrears arrears;
  private @Nullable Long crowdedSince;

  Releases(SupervisorSettings settings, Scheduler scheduler, Watch watch) {
    this.settings = settings;
    this.scheduler = scheduler;
    this.watch = watch;
    arrears = new Arrears(watch);
  }

  List<Command> due(CatalogState state) {
    Patience patience = patience(state);
    FailureDomains domains = FailureDomains.of(state);
    List<String> leaving =
        state.nodes().values().stream().filter(Node::leaving).map(Node::name).toList();
    List<Command.Release> releases = new ArrayList<>();
    List<Command.Arrears> notes = new ArrayList<>();
    arrears.beginRound();
    for (Table table : state.tables().values()) {
      long[] through = new long[table.shardCount()];
      boolean any = false;
      for (int number = 0; number < table.shardCount(); number++) {
        Shard shard = table.shards().get(number);
        long safe =
            shard.pending().isEmpty()
                ? 0
                : safeDelta(
                    state,
                    domains,
                    new CopyId(table.id(), number),
                    shard,
                    patienceWith(shard, patience, leaving));
        long needed = shard.neededFor(safe);
        through[number] = needed > shard.released() ? needed : 0;
        any |= through[number] > 0;
      }
      List<Command.Standing> changes = arrears.changes(state, table, through);
      if (!changes.isEmpty() && state.formatVersion() >= 5) {
        notes.add(new Command.Arrears(table.id(), changes));
      }
      if (any) {
        releases.add(new Command.Release(table.id(), through));
      }
    }
    return Stream.<Command>concat(
            notes.stream()
                .gather(Gatherers.windowFixed(NOTES_AN_ENTRY))
                .map(Command.NoteArrears::new),
            releases.stream()
                .gather(Gatherers.windowFixed(TABLES_AN_ENTRY))
                .map(Command.ReleaseAll::new))
        .toList();
  }

  /** A node cannot leave before what it sealed is released, and an absent copy may never return. */
  private static Patience patienceWith(Shard shard, Patience usual, List<String> leaving) {
    return usual == Patience.EVERY_COPY
            && !leaving.isEmpty()
            && shard.pending().stream()
                .anyMatch(change -> !Collections.disjoint(change.sealers(), leaving))
        ? Patience.LIVE_COPIES
        : usual;
  }

  private long safeDelta(
      CatalogState state, FailureDomains domains, CopyId id, Shard shard, Patience patience) {
    Map<String, Long> byDomain = new HashMap<>();
    long slowest = Long.MAX_VALUE;
    for (Node holder : Peers.holders(state, id)) {
      HealthCalls.CopyReport copy = watch.applying(holder, id);
      long durable = copy == null ? 0 : copy.durable();
      // A copy that has yet to fetch its history is waited for, and is not counted on.
      if (holder.durable() && copy != null && copy.condition() == HealthCalls.Condition.SERVING) {
        byDomain.merge(domains.of(holder), durable, Math::max);
      }
      // One that is being built or is catching up from a peer's changes can fetch these too.
      boolean catchingUp =
          durable < shard.released() && (durable > 0 || shard.behind().contains(holder.name()));
      if (patience == Patience.EVERY_COPY
          || patience == Patience.LIVE_COPIES && holder.up() && !catchingUp) {
        slowest = Math.min(slowest, durable);
      }
    }
    long inTwoDomains =
        byDomain.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(FailureDomains.NEEDED - 1)
            .findFirst()
            .orElse(0L);
    return Math.min(Math.max(slowest, state.lastRecovery()), inTwoDomains);
  }

  /** Whether the stages have outgrown a budget, so that writes will soon be held back. */
  boolean isCrowded(CatalogState state) {
    return state.stages().size() > settings.mostStages()
        || state.backlog().isCrowded()
        || state.nodes().values().stream()
            .map(watch::report)
            .anyMatch(report -> report != null && report.crowded());
  }

  private Patience patience(CatalogState state) {
    if (!isCrowded(state)) {
      crowdedSince = null;
      return Patience.EVERY_COPY;
    }
    if (crowdedSince == null) {
      crowdedSince = scheduler.nanoTime();
    }
    long waited = scheduler.nanoTime() - crowdedSince;
    return waited >= settings.crowdingGrace().toNanos()
            || waited >= BACKLOG_GRACE.toNanos() && state.backlog().isCrowded()
        ? Patience.TWO_DOMAINS
        : Patience.LIVE_COPIES;
  }
}
