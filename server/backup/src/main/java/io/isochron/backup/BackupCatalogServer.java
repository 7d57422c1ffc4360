package io.isochron.backup;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.feed.Offers;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.bytes.Codec;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;

/** A catalog member's part in a backup. */
public final class BackupCatalogServer {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final Scheduler scheduler;

  /** The tags of backups, as of the last round. */
  private List<String> seen = List.of();

  private BackupCatalogServer(Catalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
  }

  public static void serve(Network network, Catalog catalog, Scheduler scheduler) {
    Offers offers = new Offers(scheduler);
    network.serve(
        BackupMethods.STATE,
        _ ->
            scheduler.spawn(
                () ->
                    offers.offer(
                        Codec.versioned(CatalogState.class)
                            .encode(Futures.join(catalog.fresh(PATIENCE))))));
    network.serve(BackupMethods.MORE_STATE, wanted -> scheduler.spawn(() -> offers.piece(wanted)));
    BackupCatalogServer registrar = new BackupCatalogServer(catalog, scheduler);
    network.serve(BackupMethods.DELTAS, after -> scheduler.spawn(() -> registrar.deltas(after)));
    network.serve(BackupMethods.EVENTS, after -> scheduler.spawn(() -> registrar.events(after)));
    RetryingTask.repeat(
        scheduler, "dropping the tags of dead backups", Pin.LIFE, registrar::dropStale);
  }

  private CatalogMethods.Deltas deltas(long after) {
    Futures.join(catalog.fresh(PATIENCE));
    return new CatalogMethods.Deltas(
        catalog.deltas(after, CatalogMethods.MOST_DELTAS, scheduler.deadline(PATIENCE)));
  }

  private CatalogMethods.Events events(long after) {
    Futures.join(catalog.fresh(PATIENCE));
    return new CatalogMethods.Events(catalog.events(after, scheduler.deadline(PATIENCE)));
  }

  private void dropStale() {
    List<String> now =
        catalog.state().tags().values().stream().filter(Pin::owns).map(Tag::name).toList();
    for (String tag : now) {
      if (seen.contains(tag)) {
        catalog.submit(new Command.DropTag(tag), scheduler.deadline(PATIENCE));
      }
    }
    seen = now;
  }
}
