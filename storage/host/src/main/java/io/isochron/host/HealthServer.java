package io.isochron.host;

import io.isochron.catalog.Catalog;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.server.ServerEngine;
import io.isochron.host.copy.Copies;
import io.isochron.host.copy.CopyHandle;
import io.isochron.host.stage.Stages;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells others how far this node's copies have got. */
final class HealthServer {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration MOMENT = Duration.ofMillis(300);

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final Copies copies;
  private final Stages stages;
  private final Engine engine;
  private final LongSupplier spareDisk;
  private final DiskWatch diskWatch;

  HealthServer(
      Catalog catalog,
      Scheduler scheduler,
      Copies copies,
      Stages stages,
      Engine engine,
      DiskWatch diskWatch,
      LongSupplier spareDisk) {
    this.diskWatch = diskWatch;
    this.spareDisk = spareDisk;
    this.engine = engine;
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.copies = copies;
    this.stages = stages;
  }

  void serve(Network network) {
    HealthCalls.answerPings(network, catalog);
    network.serve(HealthCalls.REPORT, _ -> scheduler.spawn(this::report));
    ReportLog log = new ReportLog(this::report);
    network.serve(HealthCalls.NEWS, heard -> scheduler.spawn(() -> log.after(heard)));
    network.serve(HealthCalls.STATUS, request -> scheduler.spawn(() -> status(request)));
    network.serve(HealthCalls.SIZES, _ -> scheduler.spawn(this::sizes));
    network.serve(HealthCalls.HISTORY_FLOOR, id -> scheduler.spawn(() -> historyFloor(id)));
    network.serve(
        HealthCalls.AWAIT_APPLIED,
        it -> scheduler.spawn(() -> await(it.index(), it.delta(), this::everyCopy)));
    network.serve(
        HealthCalls.AWAIT_COPIES,
        it -> scheduler.spawn(() -> await(it.index(), it.delta(), it::copies)));
    network.serve(HealthCalls.AWAIT_ANY_COPY, it -> scheduler.spawn(() -> awaitAny(it)));
    network.serve(
        HealthCalls.FENCE,
        request ->
            scheduler.spawn(
                Futures.asSupplier(() -> copies.dispute(request.copy(), request.reason()))));
  }

  HealthCalls.Report report() {
    return new HealthCalls.Report(
        catalog.boot(),
        catalog.state().index(),
        stages.isCrowded(),
        copies.report(),
        copies.holdUp().orElse(null),
        engine.shortage().orElse(null),
        diskWatch.outlook(),
        Format.written() >= 4 ? stages.refusal() : null);
  }

  private HealthCalls.Sizes sizes() {
    Map<CopyId, HealthCalls.CopyReport> reports = copies.report();
    Map<CopyId, Long> stored = copies.sizes();
    Map<CopyId, Long> built = new TreeMap<>();
    reports.forEach(
        (id, copy) -> {
          if (copy.applied() > 0 && copy.condition() == HealthCalls.Condition.SERVING) {
            built.put(id, stored.getOrDefault(id, 0L));
          }
        });
    // A server's copies are on a disk of its own, of which nothing is known here.
    long free = engine instanceof ServerEngine ? Long.MAX_VALUE : spareDisk.getAsLong();
    return new HealthCalls.Sizes(built, free, engine.memory().orElse(null));
  }

  private HealthCalls.Report status(HealthCalls.AwaitApplied request) {
    Deadline deadline = scheduler.deadline(MOMENT);
    catalog.changed().await(() -> catalog.state().index() >= request.index(), deadline);
    copies.applySmallChanges(request.delta(), deadline);
    return report();
  }

  private long historyFloor(CopyId id) {
    try (CopyHandle handle = copies.acquire(id)) {
      if (handle.copy().applied() == 0) {
        throw SqlState.UNAVAILABLE.error("the copy has yet to be built");
      }
      return handle.copy().historyFloor();
    }
  }

  private Stream<CopyId> everyCopy() {
    return catalog.state().tables().values().stream()
        .flatMap(
            table ->
                IntStream.range(0, table.shardCount()).mapToObj(it -> new CopyId(table.id(), it)));
  }

  private Done await(long index, long delta, Supplier<Stream<CopyId>> awaited) {
    Deadline deadline = scheduler.deadline(PATIENCE);
    follow(index, deadline);
    if (!copies.awaitApplied(awaited.get(), delta, deadline)) {
      throw stillBehind();
    }
    return Done.DONE;
  }

  private HealthCalls.Applied awaitAny(HealthCalls.AwaitCopies request) {
    Deadline deadline = scheduler.deadline(PATIENCE);
    follow(request.index(), deadline);
    List<CopyId> applied = copies.awaitAny(request.copies().toList(), request.delta(), deadline);
    if (applied.isEmpty()) {
      throw stillBehind();
    }
    return new HealthCalls.Applied(applied);
  }

  private void follow(long index, Deadline deadline) {
    if (!catalog.changed().await(() -> catalog.state().index() >= index, deadline)) {
      throw SqlState.UNAVAILABLE.error("it has not heard of the delta from the catalog");
    }
  }

  private static IsochronException stillBehind() {
    return SqlState.UNAVAILABLE.error("some of its copies are still behind");
  }
}
