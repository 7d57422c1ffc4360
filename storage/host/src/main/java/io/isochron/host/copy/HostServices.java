package io.isochron.host.copy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.host.follow.Deletions;
import io.isochron.host.follow.FollowedLog;
import io.isochron.host.stage.StageFetcher;
import io.isochron.host.stage.StageMerge;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What all the copies on a node share. */
public record HostServices(
    Catalog catalog,
    Scheduler scheduler,
    Engine engine,
    StageFetcher fetcher,
    StageMerge merge,
    Throttle throttle,
    UpkeepPacer pacer,
    PeerVersions sources,
    Rebuilds rebuilds,
    RedoLog redo,
    FollowedLog followed,
    Deletions deletions,
    ApplyRounds rounds,
    ColdCheck coldCheck,
    Digests digests,
    Duration checkpointDelay) {

  /** The table, if this node is to keep a copy of this shard of it. */
  @Nullable Table tableIfPlacedHere(CopyId id) {
    Table table = catalog.state().tables().get(id.table());
    return table != null && isPlacedHere(table.shards().get(id.shard())) ? table : null;
  }

  /** The same for a copy that is about to take the table's deltas. May block. */
  @Nullable Table tableToApply(CopyId id) {
    Table table = tableIfPlacedHere(id);
    followed.extend();
    return table;
  }

  boolean isPlacedHere(Shard shard) {
    return shard.holders().contains(catalog.boot().node());
  }
}
