package io.isochron.console.health;

import io.isochron.catalog.Catalog;
import io.isochron.core.run.Chore;
import io.isochron.core.run.Scheduler;
import io.isochron.protocol.Peers;
import io.isochron.rpc.Network;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's health, from before it has joined the cluster. Thread-safe. */
public final class Health {
  private static final Logger LOG = LoggerFactory.getLogger(Health.class);
  private static final Duration WATCH_PAUSE = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final File data;
  private volatile Vitals vitals;

  public Health(Scheduler scheduler, Path data) {
    this.scheduler = scheduler;
    this.data = data.toFile();
    vitals = starting("it waits for the catalog to be formed and to have a leader");
  }

  private static Vitals starting(String why) {
    return checkup -> checkup.add(new Trouble("This node is starting", why, true));
  }

  /** The node has joined the cluster, and takes up its role. */
  public void joined() {
    vitals = starting("it has joined the cluster, and is reading its disk");
  }

  /** The node serves. From now on its log tells of troubles that last. */
  public void serving(Catalog catalog, Network network, Vitals role) {
    Vitals link = new CatalogLink(new Peers(catalog, network, scheduler));
    vitals =
        checkup -> {
          link.check(checkup);
          role.check(checkup);
        };
    Complaints complaints = new Complaints(LOG::warn, LOG::info);
    Chore.repeat(
        scheduler,
        "watching this node",
        WATCH_PAUSE,
        () -> complaints.review(check().troubles(), Duration.ofNanos(scheduler.nanoTime())));
  }

  /** Looks at the node now. May block for a few seconds. */
  public Checkup check() {
    Checkup checkup = new Checkup();
    vitals.check(checkup);
    checkup.put(Metric.DISK_FREE_BYTES, (double) data.getUsableSpace());
    checkup.put(Metric.DISK_SIZE_BYTES, (double) data.getTotalSpace());
    checkup.put(Metric.READY, checkup.isReady());
    checkup.put(Metric.TROUBLES, checkup.troubles().size());
    return checkup;
  }
}
