package io.isochron.host.read;

import io.isochron.catalog.Catalog;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.MappedCopy;
import io.isochron.host.cold.ColdHistory;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.host.stage.SharedKeys;
import io.isochron.host.stage.Stages;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.rpc.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers lookups of keys and of short ranges, through the committed stages where a copy has yet to
 * apply them.
 */
public final class LookupServer {
  /** The most keys that a network thread looks up itself. */
  private static final int FEW_KEYS = 8;

  private static final int KEYS_A_STEP = 256;
  private static final ReadCalls.Rows NO_ANSWER = new ReadCalls.Rows(List.of(), 0);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Copies copies;
  private final ShardViews views;
  private final SharedKeys sharedKeys;
  private final ColdHistory cold;

  public LookupServer(
      Catalog catalog,
      Scheduler scheduler,
      Copies copies,
      Stages stages,
      SharedKeys sharedKeys,
      ColdHistory cold) {

    this.catalog = catalog;
    this.scheduler = scheduler.forRequests();
    this.copies = copies;
    views = new ShardViews(catalog, scheduler, stages);
    this.sharedKeys = sharedKeys;
    this.cold = cold;
  }

  public void serve(Network network) {
    new RangeServer(catalog, scheduler, copies, views).serve(network);
    network.serve(
        ReadCalls.LOOKUP, request -> views.onceHeardOf(request.needed(), () -> lookUp(request)));
    network.serve(
        ReadCalls.LOOKUPS,
        request ->
            views.onceHeardOf(
                request.each().stream().mapToLong(ReadCalls.Lookup::needed).max().orElse(0),
                () ->
                    views.unlessAbandoned(
                        Scheduler.Pool.LOOKUP, RangeCalls.TIMEOUT, () -> answer(request))));
    network.serve(
        ReadCalls.LAYOUT,
        request ->
            views.onceHeardOf(request.needed(), () -> scheduler.spawn(() -> layout(request))));
  }

  private ReadCalls.Shared layout(ReadCalls.LayoutOf request) {
    copies.awaitApplied(
        request.copy(), request.needed(), scheduler.deadline(ReadCalls.LAYOUT_PATIENCE));
    try (CopyHandle handle = copies.acquire(request.copy())) {
      MappedCopy.Layout layout = handle.copy().layout(request.knownParts());
      if (layout == null || layout.delta() < request.needed()) {
        throw SqlState.UNAVAILABLE.error("its copy does not have that change in shared memory");
      }
      return new ReadCalls.Shared(layout, sharedKeys.share(request.copy().table()));
    }
  }

  private CompletableFuture<ReadCalls.Rows> lookUp(ReadCalls.Lookup request) {
    Scheduler.Pool pool = Scheduler.Pool.LOOKUP;
    try (CopyHandle handle = copies.acquire(request.copy())) {
      if (request.delta() < handle.copy().historyFloor()) {
        pool = Scheduler.Pool.COLD_LOOKUP;
      } else {
        ShardView view = views.inMemory(handle, request.copy(), request.delta(), request.needed());
        if (view == null) {
          return views.fromDisk(request.timeout(), () -> answer(request));
        }
        if (request.keys().size() <= FEW_KEYS
            && handle.copy().looksUpInMemory(view.engineDelta(), request.keys())) {
          return CompletableFuture.completedFuture(answer(handle, view, request));
        }
      }
    }
    return views.unlessAbandoned(pool, request.timeout(), () -> answer(request));
  }

  private ReadCalls.Answers answer(ReadCalls.Lookups request) {
    List<ReadCalls.Rows> answers = new ArrayList<>();
    long bytes = 0;
    for (ReadCalls.Lookup each : request.each()) {
      answers.add(bytes < ReadCalls.Lookups.MOST_BYTES ? answerAtOnce(each) : NO_ANSWER);
      bytes += StoredRow.bytesOf(answers.getLast().rows());
    }
    return new ReadCalls.Answers(answers);
  }

  private ReadCalls.Rows answerAtOnce(ReadCalls.Lookup request) {
    try (CopyHandle handle = copies.acquire(request.copy())) {
      ShardView view =
          request.delta() < handle.copy().historyFloor()
              ? null
              : views.inMemory(handle, request.copy(), request.delta(), request.needed());
      return view == null ? NO_ANSWER : answer(handle, view, request);
    } catch (IsochronException _) {
      return NO_ANSWER; // It is asked for alone, and refused then.
    }
  }

  private ReadCalls.Rows answer(ReadCalls.Lookup request) {
    try (CopyHandle handle = copies.acquire(request.copy())) {
      ShardView view = views.of(handle, request.copy(), request.delta(), request.needed());
      return answer(handle, view, request);
    }
  }

  private ReadCalls.Rows answer(CopyHandle handle, ShardView view, ReadCalls.Lookup request) {
    List<byte[]> keys = request.keys();
    List<StoredRow> rows = new ArrayList<>(keys.size());
    long bytes = 0;
    while (rows.size() < keys.size()) {
      // Steps grow only as far as the rows so far show to fit, since one row may be megabytes.
      long fitting = (request.mostBytes() - bytes) * rows.size() / (bytes + 1);
      int count = Math.clamp(Math.min(fitting, 4L * rows.size()), 1, KEYS_A_STEP);
      List<byte[]> step = keys.subList(rows.size(), Math.min(keys.size(), rows.size() + count));
      List<StoredRow> stored = cold.lookUp(handle, request.copy(), view.engineDelta(), step);
      for (StoredRow row : view.over(stored, step)) {
        bytes += row.values().length;
        if (!ReadCalls.Lookup.fits(rows.size(), bytes, request.mostBytes())) {
          return new ReadCalls.Rows(rows, row.values().length);
        }
        rows.add(row);
      }
    }
    return new ReadCalls.Rows(rows, 0);
  }
}
