package io.isochron.host;

import io.isochron.catalog.Catalog;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.Engine;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.server.ServerEngine;
import io.isochron.host.cold.ColdDuty;
import io.isochron.host.cold.ColdHistory;
import io.isochron.host.cold.ColdScrub;
import io.isochron.host.cold.Exports;
import io.isochron.host.cold.IndexEviction;
import io.isochron.host.cold.Lister;
import io.isochron.host.cold.StoreOwnership;
import io.isochron.host.cold.StoreProbe;
import io.isochron.host.cold.Sweeper;
import io.isochron.host.copy.ApplyRounds;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.HostServices;
import io.isochron.host.copy.LostDeltas;
import io.isochron.host.copy.PeerVersions;
import io.isochron.host.copy.Rebuilds;
import io.isochron.host.copy.RedoLog;
import io.isochron.host.copy.RestoreFiles;
import io.isochron.host.copy.ServerViews;
import io.isochron.host.copy.ServerWatch;
import io.isochron.host.copy.Throttle;
import io.isochron.host.copy.UpkeepPacer;
import io.isochron.host.follow.Deletions;
import io.isochron.host.follow.FollowedLog;
import io.isochron.host.read.FillServer;
import io.isochron.host.read.LookupServer;
import io.isochron.host.read.ScanServer;
import io.isochron.host.read.ScrubDigest;
import io.isochron.host.stage.SettleServer;
import io.isochron.host.stage.SharedKeys;
import io.isochron.host.stage.SmallStages;
import io.isochron.host.stage.StageFetcher;
import io.isochron.host.stage.StageMerge;
import io.isochron.host.stage.StageServer;
import io.isochron.host.stage.Stages;
import io.isochron.host.summary.SummaryServer;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.nodeapi.Peers;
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
    disk.sync(); // A run that was killed may have left its folders visible and not yet durable.
    FollowedLog followed = new FollowedLog(catalog, scheduler, disk);
    Deletions deletions =
        new Deletions(
            catalog,
            scheduler,
            followed,
            () -> disk.freeBytes() < settings.stage().roomBytes() || engine.shortage().isPresent());
    Peers peers = new Peers(catalog, network, scheduler);
    MemoryBudget memory = new MemoryBudget(settings.memoryBytes(), "engine node");
    Stages stages =
        new Stages(catalog, scheduler, disk.folder("stage"), deletions, settings.stage(), memory);
    StageFetcher fetcher = new StageFetcher(peers, stages);
    StageMerge merge = new StageMerge(disk, settings.stage().mergeBytes(), settings.scanBytes());
    Throttle throttle = new Throttle(scheduler, settings.applyRowsPerSecond());
    PeerVersions sources =
        new PeerVersions(peers, new HistoryHolds(network), deletions, disk, settings);
    Rebuilds rebuilds =
        new Rebuilds(scheduler, engine, disk.folder("fenced"), new RestoreFiles(disk), sources);
    RedoLog redo =
        new RedoLog(
            catalog.state().recoveries(),
            followed.kept(),
            scheduler,
            disk.folder("redo"),
            settings.redoBytes(),
            settings.redoDelay(),
            followed::confirm);
    RetryingTask.repeat(
        scheduler,
        "erasing purged tables from the redo log",
        settings.checkpointDelay(),
        () -> redo.erase(deletions::isGone));
    ColdDuty duty = ColdDuty.start(peers, network);
    StoreOwnership ownership =
        new StoreOwnership(
            catalog,
            scheduler,
            coldStore,
            duty,
            new StoreProbe(peers, network, coldStore),
            followed,
            disk.identity());
    Exports exports = new Exports(catalog, scheduler, coldStore, ownership);
    HostServices context =
        new HostServices(
            catalog,
            scheduler,
            engine,
            fetcher,
            merge,
            throttle,
            new UpkeepPacer(
                scheduler,
                stages.bulkWrites(),
                () -> stages.hasRoomToSpare() && !catalog.state().backlog().isCrowded()),
            sources,
            rebuilds,
            redo,
            followed,
            deletions,
            new ApplyRounds(scheduler, engine.smallAppliesAtOnce(), engine.gathering()),
            exports::confirmLate,
            ScrubDigest::of,
            settings.checkpointDelay());
    ColdReader coldReader = new ColdReader(coldStore, memory.part(settings.memoryBytes() / 8));
    ColdHistory cold = new ColdHistory(catalog, coldReader);
    new LostDeltas(context).undo();
    followed.start();
    deletions.start();
    ownership.start();
    Copies copies = new Copies(context, settings.verifyPause());

    if (engine instanceof ServerEngine served) {
      ServerWatch.start(scheduler, served, copies);
      ServerViews.start(context, served, copies);
    }
    SharedKeys sharedKeys = new SharedKeys(scheduler, stages, settings.stage());
    new StageServer(catalog, scheduler, stages, fetcher, memory.part(settings.scanBytes()))
        .telling(sharedKeys::onSeal)
        .serve(network);
    new SmallStages(catalog, scheduler, stages, fetcher, memory).serve(network);
    new LookupServer(catalog, scheduler, copies, stages, sharedKeys, cold).serve(network);
    new FillServer(scheduler, copies).serve(network);
    new SettleServer(scheduler, stages, settings.stage()).serve(network);
    new ScanServer(peers, copies, cold, exports, fragments, memory, settings.scanBytes())
        .serve(network);
    new SummaryServer(peers, copies, fragments, memory, settings.scanBytes()).serve(network);
    Sweeper.start(
        catalog, scheduler, coldStore, ownership, duty, deletions, settings.coldNamesAtOnce());
    Lister.start(peers, network, coldStore, ownership, duty, settings.unlistedBytes());
    ColdScrub.start(catalog, scheduler, coldStore, ownership, duty, settings.coldNamesAtOnce());
    IndexEviction.start(catalog, scheduler, coldReader);
    DiskWatch diskWatch = new DiskWatch();
    if (!(engine instanceof ServerEngine)) {
      diskWatch.start(
          catalog, scheduler, copies, () -> disk.freeBytes() - settings.stage().reserveBytes());
    }
    HealthServer health =
        new HealthServer(
            catalog,
            scheduler,
            copies,
            stages,
            engine,
            diskWatch,
            () -> disk.freeBytes() - 2 * settings.stage().reserveBytes());
    health.serve(network);
    return health::report;
  }
}
