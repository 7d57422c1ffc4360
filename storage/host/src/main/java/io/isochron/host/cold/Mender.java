package io.isochron.host.cold;

import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.Table;
import io.isochron.cold.LostListing;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts back the listings that are damaged or missing. One thread at a time; its calls block. */
final class Mender {
  private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

  /** A try reads all of a listing's files. */
  private static final Duration AFTER_A_FAILURE = Duration.ofMinutes(10);

  private final Scheduler scheduler;
  private final ColdStore store;
  private final StoreOwnership ownership;
  private final Map<String, Deadline> nextTries = new HashMap<>();

  Mender(Scheduler scheduler, ColdStore store, StoreOwnership ownership) {
    this.scheduler = scheduler;
    this.store = store;
    this.ownership = ownership;
  }

  /** Returns whether a listing of the group's files is whole again. */
  boolean mend(Table table, ColdListing listing, StoreSurvey.Group group, Runnable signOfLife) {
    nextTries.values().removeIf(Deadline::hasPassed);
    if (nextTries.containsKey(listing.name())) {
      return false;
    }
    try {
      ownership.require();
      LostListing lost = new LostListing(store, listing, table.history().cold());
      for (String name : group.unknown()) {
        int shard = group.name().shardOf(name).orElse(-1);
        if (listing.mayHold(shard, Long.MAX_VALUE)) {
          lost.consider(name, shard);
          signOfLife.run();
        }
      }
      byte[] bytes = lost.bytes().orElse(null);
      if (bytes != null) {
        store.put(listing.name(), bytes, bytes.length);
        return true;
      }
      LOG.warn("the listing {} cannot be made again from the files that are left", listing.name());
    } catch (IsochronException e) {
      LOG.warn("the listing {} cannot be made again for now: {}", listing.name(), e.getMessage());
    }
    nextTries.put(listing.name(), scheduler.deadline(AFTER_A_FAILURE));
    return false;
  }
}
