package io.isochron.executor;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.executor.exchange.Scratch;
import io.isochron.executor.exchange.Sizes;
import java.nio.file.Path;
import java.util.UUID;

/** Real threads and a real scratch folder, which all tests share. */
final class Pools {
  static final Scheduler SCHEDULER =
      new SystemScheduler(4, Throwable::printStackTrace).forRequests();
  static final Disk DISK =
      new LocalDisk(Path.of("target", "scratch-" + UUID.randomUUID()), UUID.randomUUID());
  private static final Scratch SCRATCH = new Scratch(DISK);

  private Pools() {}

  static ReportPool of(Sizes sizes, int threads) {
    return new ReportPool(SCHEDULER, SCRATCH, sizes, threads, 2);
  }
}
