package io.isochron.host;

import io.isochron.catalog.Catalog;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.host.copy.Copies;
import io.isochron.nodeapi.HealthCalls.DiskOutlook;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Samples an engine node's disk, so that one which fills is seen coming. */
final class DiskWatch {
  private final DiskTrend trend = new DiskTrend();
  private volatile @Nullable DiskOutlook outlook;

  void start(Catalog catalog, Scheduler scheduler, Copies copies, LongSupplier freeBytes) {
    RetryingTask.repeat(
        scheduler,
        "measuring the disk",
        Duration.ofSeconds(1),
        () -> {
          Map<Integer, Long> byTable = new TreeMap<>();
          copies.sizes().forEach((copy, bytes) -> byTable.merge(copy.table(), bytes, Long::sum));
          long second = Duration.ofNanos(scheduler.nanoTime()).toSeconds();
          trend.add(new DiskTrend.Sample(second, freeBytes.getAsLong(), byTable));
          outlook = trend.outlook(catalog.state().tables());
          scheduler.sleep(trend.pause());
        });
  }

  /** As of the last sample, if there has been one. */
  @Nullable DiskOutlook outlook() {
    return outlook;
  }
}
