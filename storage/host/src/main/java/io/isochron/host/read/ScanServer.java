package io.isochron.host.read;

import io.isochron.catalog.state.Boot;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.fragment.Fragments;
import io.isochron.host.cold.ColdHistory;
import io.isochron.host.cold.Exports;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.VersionScan;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Answers scans, from copies that have applied the change they need. */
public final class ScanServer {
  private static final int MOST_SCANS = 4096;

  /** As {@link ReadCalls#SCAN_IDLE}, for a scan that keeps others from their turns. */
  private static final Duration IDLE_IN_THE_WAY = Duration.ofSeconds(2);

  private final Peers peers;
  private final Boot boot;
  private final Scheduler scheduler;
  private final Copies copies;
  private final ColdHistory cold;
  private final Fragments fragments;
  private final Programs programs;
  private final ScanMemory memory;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Map<Long, RunningScan> scans = new ConcurrentSkipListMap<>();

  /** Until then a quiet client may be waiting for a reply that is still on the wire. */
  private volatile Deadline pagesAreLate;

  public ScanServer(
      Peers peers,
      Copies copies,
      ColdHistory cold,
      Exports exports,
      Fragments fragments,
      MemoryBudget node,
      long memoryBytes) {
    this.peers = peers;
    boot = peers.catalog().boot();
    scheduler = peers.scheduler().forRequests();
    pagesAreLate = scheduler.deadline(Duration.ZERO);
    this.copies = copies;
    this.cold = cold;
    memory = new ScanMemory(node, memoryBytes);
    this.fragments = fragments;
    programs = new Programs(fragments, exports);
  }

  public void serve(Network network) {
    network.serve(ReadCalls.OPEN_SCAN, request -> scheduler.spawn(() -> open(request)));
    network.serve(ReadCalls.NEXT_PAGE, request -> scheduler.spawn(() -> next(request)));
    network.serve(ReadCalls.OUTLINE, request -> scheduler.spawn(() -> outline(request)));
    network.serve(
        ReadCalls.CLOSE_SCAN,
        cursor -> {
          if (cursor.boot() == boot.index()) {
            close(cursor.number());
          }
          return CompletableFuture.completedFuture(Done.DONE);
        });
    network.serve(
        ReadCalls.PAGES_ARE_LATE,
        _ -> {
          pagesAreLate = scheduler.deadline(IDLE_IN_THE_WAY);
          return CompletableFuture.completedFuture(Done.DONE);
        });
    RetryingTask.repeat(
        scheduler,
        "closing idle scans",
        IDLE_IN_THE_WAY.dividedBy(4),
        () ->
            scans.forEach(
                (number, scan) -> {
                  boolean makesWay = scan.isInTheWay() && pagesAreLate.hasPassed();
                  if (scan.hasBeenIdleFor(makesWay ? IDLE_IN_THE_WAY : ReadCalls.SCAN_IDLE)) {
                    close(number);
                  }
                }));
  }

  private ReadCalls.Outline outline(ReadCalls.OutlineOf request) {
    try (CopyHandle handle = copies.acquire(request.copy())) {
      return Outlines.of(handle.copy(), request.versionsEach());
    }
  }

  private ReadCalls.Pages open(ReadCalls.OpenScan request) {
    if (scans.size() >= MOST_SCANS) {
      throw SqlState.UNAVAILABLE.error("it is running too many scans");
    }
    if (request.program() instanceof Program.Confirm confirm && confirm.standsIn()) {
      return standIn(request);
    }
    CopyHandle handle = copies.acquire(request.copy());
    long applied = handle.copy().applied();
    boolean moving = Programs.movesHistory(request.program());
    boolean isCold = request.scan().first() < handle.copy().historyFloor() || moving;
    ScanMemory.Share share;
    try {
      if (Programs.vouches(request.program()) && copies.isProvisional(request.copy())) {
        throw SqlState.UNAVAILABLE.error("its copy is too new to vouch for others");
      }
      if (applied < request.needed()) {
        throw handle.isBehind(applied, request.needed());
      }
      share =
          moving ? memory.admitMove() : memory.admit(Programs.byteSize(request.program()), isCold);
    } catch (IsochronException e) {
      handle.close();
      throw e;
    }
    PushedDown pushed = new PushedDown(fragments, request, handle);
    return begin(
        new RunningScan(
            scheduler,
            moving ? Scheduler.Pool.ARCHIVE : isCold ? Scheduler.Pool.COLD : Scheduler.Pool.QUERY,
            handle::close,
            share,
            request.scan().ordered(),
            () -> pushed.orElse(() -> rowsOf(request, handle, share)),
            (rows, check) ->
                pushed
                    .pages()
                    .map(Programs::listed)
                    .orElseGet(
                        () ->
                            programs.run(
                                request,
                                rows,
                                key ->
                                    cold.lookUp(
                                            handle,
                                            request.copy(),
                                            request.scan().last(),
                                            List.of(key))
                                        .getFirst(),
                                share.forProgram(),
                                check))));
  }

  private BatchCursor rowsOf(
      ReadCalls.OpenScan request, CopyHandle handle, ScanMemory.Share share) {
    BatchCursor rows =
        FilledScan.open(
            request.scan(),
            request.program().backfills(),
            scan ->
                cold.scan(
                    handle,
                    request.copy(),
                    scan,
                    request.program().needs(),
                    share::addForCursor,
                    share::addForColdFiles));
    return request.program() instanceof Program.Fragment ? share.withRoomForLongRows(rows) : rows;
  }

  /** Reads exported files back for a shard that is not here, against the versions of a copy. */
  private ReadCalls.Pages standIn(ReadCalls.OpenScan request) {
    Route route =
        new Route(request.copy(), request.needed(), _ -> true, Route.FOR_SCANS, Duration.ZERO);
    ScanMemory.Share share = memory.admitMove();
    return begin(
        new RunningScan(
            scheduler,
            Scheduler.Pool.ARCHIVE,
            () -> {},
            share,
            false,
            () -> VersionScan.ofWhatIsLeft(peers, route, request.scan().inOrder()),
            (rows, check) ->
                programs.run(request, rows, _ -> StoredRow.ABSENT, share.forProgram(), check)));
  }

  private ReadCalls.Pages begin(RunningScan scan) {
    ReadCalls.Cursor cursor = new ReadCalls.Cursor(boot.index(), lastNumber.incrementAndGet());
    scans.put(cursor.number(), scan);
    return next(new ReadCalls.NextPage(cursor, 0));
  }

  private ReadCalls.Pages next(ReadCalls.NextPage request) {
    ReadCalls.Cursor cursor = request.cursor();
    RunningScan scan = cursor.boot() == boot.index() ? scans.get(cursor.number()) : null;
    CompletableFuture<RunningScan.Step> step =
        scan == null ? null : scan.stepAfter(request.received());
    if (step == null) {
      throw SqlState.UNAVAILABLE.error("it no longer has that part of the scan");
    }
    if (!scheduler.awaitDone(step, ReadCalls.PAGE_PATIENCE)) {
      return new ReadCalls.Pages(cursor, List.of(), false);
    }
    if (step.isCompletedExceptionally() || step.resultNow().last()) {
      close(cursor.number());
    }
    RunningScan.Step done = Futures.join(step);
    return new ReadCalls.Pages(cursor, done.pages(), done.ended());
  }

  private void close(long number) {
    RunningScan scan = scans.remove(number);
    if (scan != null) {
      scan.close();
    }
  }
}
