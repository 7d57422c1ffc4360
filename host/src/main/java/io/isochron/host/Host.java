package io.isochron.host;

import io.isochron.catalog.Catalog;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Engine;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.server.ServerEngine;
import io.isochron.host.cold.ColdHistory;
import io.isochron.host.cold.ColdScrub;
import io.isochron.host.cold.Exports;
import io.isochron.host.cold.Sweeper;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyContext;
import io.isochron.host.copy.LostDeltas;
import io.isochron.host.copy.Rebuilds;
import io.isochron.host.copy.RedoLog;
import io.isochron.host.copy.Rush;
import io.isochron.host.copy.Seeds;
import io.isochron.host.copy.ServerWatch;
import io.isochron.host.copy.Throttle;
import io.isochron.host.read.LookupServer;
import io.isochron.host.read.ScanServer;
import io.isochron.host.stage.StageFetcher;
import io.isochron.host.stage.StageMerge;
import io.isochron.host.stage.StageServer;
import io.isochron.host.stage.Stages;
import io.isochron.protocol.HealthCalls;
import io.isochron.protocol.Peers;
import io.isochron.rpc.Network;
import java.util.function.Supplier;

/**
 * Makes an engine a node of the cluster: it stages writes, keeps its copies current, and serves.
 */
public final class Host {
  private Host() {}

  /**
   * Recovers what the disk holds and starts serving. Blocks until the stages have been read back;
   * copies open and catch up in the background.
   *
   * @param disk a folder for the host alone, apart from the engine's
   * @return what the node holds, each time that it is asked
   */
  public static Supplier<HealthCalls.Report> start(
      HostSettings settings,
      Catalog catalog,
      Network network,
      Scheduler scheduler,
      Disk disk,
      Engine engine,
      ColdStore coldStore,
      Fragments fragments) {
    Peers peers = new Peers(catalog, network, scheduler);
    Stages stages = new Stages(catalog, scheduler, disk.folder("stage"), settings.stage());
    StageFetcher fetcher = new StageFetcher(peers, stages);
    StageMerge merge = new StageMerge(disk, settings.stage().mergeBytes());
    Throttle throttle = new Throttle(scheduler, settings.applyRowsPerSecond());
    Rebuilds rebuilds =
        new Rebuilds(
            peers, engine, disk.folder("fenced"), new Seeds(disk), settings.rebuildsAtOnce());
    RedoLog redo =
        new RedoLog(
            catalog, scheduler, disk.folder("redo"), settings.redoBytes(), settings.redoDelay());
    CopyContext context =
        new CopyContext(
            catalog,
            scheduler,
            engine,
            fetcher,
            merge,
            throttle,
            new Rush(scheduler, stages),
            rebuilds,
            redo,
            settings.checkpointDelay());
    new LostDeltas(context, disk).undo();
    Copies copies = new Copies(context, settings.verifyPause());

    if (engine instanceof ServerEngine served) {
      ServerWatch.start(scheduler, served, copies);
    }
    new StageServer(catalog, scheduler, stages, fetcher, settings.stage().cacheBytes())
        .serve(network);
    ColdHistory cold = new ColdHistory(catalog, new ColdReader(coldStore));
    new LookupServer(catalog, scheduler, copies, stages, cold).serve(network);
    Exports exports = new Exports(catalog, scheduler, coldStore);
    new ScanServer(
            catalog.boot(), scheduler, copies, cold, exports, fragments, settings.scanBytes())
        .serve(network);
    Sweeper.start(catalog, scheduler, coldStore);
    ColdScrub.start(catalog, scheduler, coldStore);
    HealthServer health = new HealthServer(catalog, scheduler, copies, stages);
    health.serve(network);
    return health::report;
  }
}
