package io.isochron.gateway.traffic;

import io.isochron.catalog.Catalog;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Tells bulk work whether clients are reading by key, through any gateway. Thread-safe. */
public final class ReadWatch {
  /** Fewer are a health check or someone at a prompt, and no reason to take longer. */
  private static final int LEAST_READS_A_SECOND = 100;

  private static final Duration FRESH_FOR = Duration.ofSeconds(2);

  private final Traffic traffic;
  private final Catalog catalog;
  private final Scheduler scheduler;
  private Deadline nextLook;
  private volatile boolean clientsRead = true;

  public ReadWatch(Traffic traffic, Catalog catalog, Scheduler scheduler) {
    this.traffic = traffic;
    this.catalog = catalog;
    this.scheduler = scheduler;
    nextLook = scheduler.deadline(Duration.ZERO);
  }

  /** Now and then a caller blocks to ask the gateways. Until they first answer, others get true. */
  public boolean clientsRead() {
    if (takeLook()) {
      Map<String, Long> lastSecond = new HashMap<>();
      traffic
          .ofAllGateways(catalog.state())
          .forEach(second -> lastSecond.put(second.gateway(), second.pointReads()));
      clientsRead = lastSecond.values().stream().mapToLong(it -> it).sum() >= LEAST_READS_A_SECOND;
    }
    return clientsRead;
  }

  private synchronized boolean takeLook() {
    boolean isDue = nextLook.hasPassed();
    if (isDue) {
      nextLook = scheduler.deadline(FRESH_FOR);
    }
    return isDue;
  }
}
