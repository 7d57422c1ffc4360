package io.isochron.console.health;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.Peers;
import io.isochron.rpc.Network;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's health, from before it has joined the cluster. Thread-safe. */
public final class Health {
  private static final Logger LOG = LoggerFactory.getLogger(Health.class);
  private static final Duration WATCH_PAUSE = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final File data;
  private volatile Vitals vitals = _ -> {};
  private volatile @Nullable String starting;
  private volatile Supplier<Optional<String>> own = Optional::empty;
  private volatile Supplier<Optional<String>> unfitness = Optional::empty;

  public Health(Scheduler scheduler, Path data) {
    this.scheduler = scheduler;
    this.data = data.toFile();
    starting = "it waits for the catalog to be formed and to have a leader";
  }

  /** Tells other nodes, from now on, why this one does not serve yet or what is wrong with it. */
  public void serve(Network network) {
    network.serve(
        CatalogMethods.TROUBLE, _ -> CompletableFuture.completedFuture(trouble().orElse("")));
    network.serve(CatalogMethods.UNFIT, _ -> CompletableFuture.completedFuture(isUnfit()));
  }

  /** Lets a part of the node that knows better say that. It must not block. */
  public void consult(Supplier<Optional<String>> part) {
    own = part;
  }

  /** The same for a part without which the node is neither ready nor up. */
  public void dependOn(Supplier<Optional<String>> part) {
    unfitness = part;
  }

  private boolean isUnfit() {
    return starting != null || unfitness.get().isPresent();
  }

  private Optional<String> trouble() {
    return unfitness.get().or(own).or(() -> Optional.ofNullable(starting));
  }

  /** The node has joined the cluster, and takes up its role. */
  public void joined() {
    starting = "it has joined the cluster, and is reading its disk";
  }

  /** The node serves. From now on its log tells of troubles that last. */
  public void serving(Catalog catalog, Network network, Vitals role) {
    Vitals link = new CatalogLink(new Peers(catalog, network, scheduler));
    vitals =
        checkup -> {
          link.check(checkup);
          role.check(checkup);
        };
    starting = null;
    TroubleLog troubleLog = new TroubleLog(LOG::warn, LOG::info);
    RetryingTask.repeat(
        scheduler,
        "watching this node",
        WATCH_PAUSE,
        () -> troubleLog.review(check().troubles(), Duration.ofNanos(scheduler.nanoTime())));
  }

  /** Looks at the node now. May block for a few seconds. */
  public Checkup check() {
    Checkup checkup = new Checkup();
    String step = starting;
    Optional<String> unfit = unfitness.get();
    if (step != null) {
      checkup.add(new Trouble("This node is starting", unfit.orElse(step), true));
    } else {
      unfit.ifPresent(why -> checkup.add(new Trouble("This node does not serve", why, true)));
    }
    own.get().ifPresent(why -> checkup.add(new Trouble("This node needs care", why, false)));
    vitals.check(checkup);
    checkup.put(Metric.DISK_FREE_BYTES, (double) data.getUsableSpace());
    checkup.put(Metric.DISK_SIZE_BYTES, (double) data.getTotalSpace());
    checkup.put(Metric.READY, checkup.isReady());
    checkup.put(Metric.TROUBLES, checkup.troubles().size());
    return checkup;
  }
}
