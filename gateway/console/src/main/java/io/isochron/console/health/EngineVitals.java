package io.isochron.console.health;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.coordinator.read.Progress;
import io.isochron.coordinator.read.Progress.CopyState;
import io.isochron.coordinator.read.Progress.CopyStatus;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An engine node's. It is ready once it has caught up with the deltas from before its start, and
 * for as long as its copies all serve and none is far behind.
 */
public final class EngineVitals implements Vitals {
  private static final Duration FAR_BEHIND = Duration.ofSeconds(30);
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(2);

  /** Over a shorter time, one load would pass for the disk's usual rate. */
  private static final Duration LONG_WATCH = Duration.ofHours(1);

  /** Since when the copies that are behind have stood as they do. */
  private record Lag(int copies, long deltas, long sinceNanos) {}

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Supplier<HealthCalls.Report> reports;
  private final long deltaAtStart;
  private volatile Lag lastLag = new Lag(0, 0, 0);

  public EngineVitals(Catalog catalog, Scheduler scheduler, Supplier<HealthCalls.Report> reports) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.reports = reports;
    deltaAtStart = catalog.state().lastDelta();
  }

  @Override
  public void check(Checkup checkup) {
    CatalogState state = catalog.state();
    HealthCalls.Report report = reports.get();
    Map<CopyState, List<CopyStatus>> byState =
        Progress.copiesIn(report, state).stream().collect(Collectors.groupingBy(CopyStatus::state));
    for (CopyState each :
        List.of(CopyState.CURRENT, CopyState.LAGGING, CopyState.REBUILDING, CopyState.FENCED)) {
      checkup.put(
          Metric.COPIES,
          each.name().toLowerCase(Locale.ROOT),
          byState.getOrDefault(each, List.of()).size());
    }
    Map<Boolean, List<CopyStatus>> byOpen =
        byState.getOrDefault(CopyState.LAGGING, List.of()).stream()
            .collect(Collectors.partitioningBy(copy -> copy.appliedDelta() != null));
    complain(
        checkup,
        "Copies are fenced",
        byState.get(CopyState.FENCED),
        "were damaged or disagreed with the others, and serve again once rebuilt");
    complain(
        checkup,
        "Copies are being rebuilt",
        byState.get(CopyState.REBUILDING),
        "are new or too far behind, and are being fetched from other nodes");
    complain(checkup, "Copies are not open", byOpen.get(false), "wait for the engine to open them");
    checkLag(checkup, requireNonNull(byOpen.get(true)), report.holdUp());
    if (report.shortage() != null) {
      checkup.add(new Trouble("The engine is full", report.shortage(), false));
    }
    if (report.refusal() != null) {
      checkup.add(new Trouble("New writes are refused", report.refusal(), true));
    }
    if (report.disk() != null) {
      checkDisk(checkup, report.disk());
    }
    checkup.put(Metric.STAGES_CROWDED, report.crowded());
    if (report.crowded()) {
      checkup.add(
          new Trouble(
              "Stages have outgrown their budget",
              "some node's copies have yet to checkpoint them; sys.shards shows which are behind or down",
              false));
    }
  }

  private static void checkDisk(Checkup checkup, HealthCalls.DiskOutlook disk) {
    double days = Objects.requireNonNullElse(disk.daysLeft(), Double.POSITIVE_INFINITY);
    checkup.put(Metric.DISK_DAYS_LEFT, days);
    if (disk.daysLeft() != null
        && disk.isAboutToFill()
        && disk.watchedSeconds() >= LONG_WATCH.toSeconds()) {
      checkup.add(
          new Trouble(
              "The disk is filling",
              "at this rate it is full in %s days; %s".formatted(days, disk.advice()),
              false));
    }
  }

  private void checkLag(Checkup checkup, List<CopyStatus> behind, @Nullable String holdUp) {
    List<CopyStatus> worstFirst =
        behind.stream().sorted(Comparator.comparingLong(EngineVitals::applied)).toList();
    Duration still = stillFor(behind);
    if (behind.isEmpty()) {
      checkup.put(Metric.APPLY_LAG_SECONDS, 0);
      return;
    }
    long awaited = applied(worstFirst.getFirst()) + 1;
    Instant committed;
    try {
      committed =
          catalog
              .deltas(awaited - 1, 1, scheduler.deadline(CATALOG_PATIENCE))
              .getFirst()
              .committedAt();
    } catch (IsochronException e) {
      complain(
          checkup,
          "Copies are behind",
          worstFirst,
          "lack delta %d, whose age is not known: %s".formatted(awaited, e.getMessage()));
      return;
    }
    long millis = Math.max(0, Duration.between(committed, scheduler.now()).toMillis());
    checkup.put(Metric.APPLY_LAG_SECONDS, millis / 1e3);
    if (awaited <= deltaAtStart || millis > FAR_BEHIND.toMillis()) {
      String cause =
          still.compareTo(FAR_BEHIND) < 0
              ? "they are moving, as fast as the disk and the cores allow"
              : "none has moved for %d s".formatted(still.toSeconds());
      complain(
          checkup,
          "Copies are behind",
          worstFirst,
          "have yet to apply deltas from %d on, which committed %d s ago; %s"
              .formatted(awaited, millis / 1000, Objects.requireNonNullElse(holdUp, cause)));
    }
  }

  /** How long it is since a copy that was behind applied anything. */
  private Duration stillFor(List<CopyStatus> behind) {
    long deltas = behind.stream().mapToLong(EngineVitals::applied).sum();
    long now = scheduler.nanoTime();
    Lag before = lastLag;
    if (behind.isEmpty() || before.copies != behind.size() || before.deltas != deltas) {
      lastLag = new Lag(behind.size(), deltas, now);
      return Duration.ZERO;
    }
    return Duration.ofNanos(now - before.sinceNanos);
  }

  private static long applied(CopyStatus copy) {
    return requireNonNull(copy.appliedDelta());
  }

  private static void complain(
      Checkup checkup, String subject, @Nullable List<CopyStatus> copies, String why) {
    if (copies != null && !copies.isEmpty()) {
      CopyStatus first = copies.getFirst();
      checkup.add(
          new Trouble(
              subject,
              "shard %d of \"%s\" and %d others %s"
                  .formatted(first.shard(), first.table().name(), copies.size() - 1, why),
              true));
    }
  }
}
