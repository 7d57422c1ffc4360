package io.isochron.gateway.slice;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.run.Cores;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Computes slices of other gateways' reports. Thread-safe. */
public final class SliceServer {
  /** A slice is dropped if nobody asks about it for this long while it is being computed. */
  private static final Duration ABANDONED = Duration.ofSeconds(3);

  /** Its rows wait longer, since the asker first finishes a slice of its own. */
  private static final Duration UNCOLLECTED = Duration.ofMinutes(1);

  private static final SliceCalls.Page NOT_YET = new SliceCalls.Page(new byte[0], false);
  private static final SliceCalls.Page END = new SliceCalls.Page(new byte[0], true);

  /** The rows of a slice, and what any thread can call to make a read of them fail. */
  public record Computation(RowCursor rows, Runnable cancel) {}

  private final Scheduler scheduler;
  private final ReportPool reports;
  private final Function<SliceCalls.Start, Computation> computer;
  private final Map<UUID, Running> running = new ConcurrentHashMap<>();

  /** The computer must not block before its rows are read. */
  public SliceServer(
      Scheduler scheduler, ReportPool reports, Function<SliceCalls.Start, Computation> computer) {
    this.scheduler = scheduler;
    this.reports = reports;
    this.computer = computer;
  }

  public void serve(Network network) {
    network.serve(SliceCalls.ASK, ask -> completedFuture(new SliceCalls.Offer(isFree(ask))));
    network.serve(
        SliceCalls.START,
        start -> {
          running.computeIfAbsent(start.id(), id -> new Running(id, computer.apply(start))).watch();
          return completedFuture(Done.DONE);
        });
    network.serve(
        SliceCalls.NEXT,
        next -> {
          Running slice = running.get(next.id());
          if (slice == null) {
            throw SqlState.UNAVAILABLE.error("the slice has been dropped");
          }
          return slice.page(next.pages());
        });
    network.serve(
        SliceCalls.STOP,
        stop -> {
          drop(stop.id());
          return completedFuture(Done.DONE);
        });
  }

  private boolean isFree(SliceCalls.Ask ask) {
    BitSet own = Cores.ofProcess();
    boolean hasOwnCores =
        ask.cores() == null || !own.isEmpty() && !own.intersects(BitSet.valueOf(ask.cores()));
    return hasOwnCores && running.size() < reports.freeTurns();
  }

  private void drop(UUID id) {
    Running slice = running.remove(id);
    if (slice != null) {
      slice.close();
    }
  }

  /** Computes a page when it is first asked for. */
  private final class Running {
    private final UUID id;
    private final Computation computation;
    private CompletableFuture<SliceCalls.Page> page = completedFuture(NOT_YET);
    private long number = -1;
    private long askedAt = scheduler.nanoTime();
    private boolean isClosed;
    private Scheduler.Timer timer = () -> {};

    Running(UUID id, Computation computation) {
      this.id = id;
      this.computation = computation;
    }

    synchronized CompletableFuture<SliceCalls.Page> page(long wanted) {
      askedAt = scheduler.nanoTime();
      if (wanted == number + 1 && page.isDone() && !isClosed) {
        number++;
        page = scheduler.spawn(this::compute);
      } else if (wanted != number) {
        throw SqlState.UNAVAILABLE.error("the slice is at another page");
      }
      CompletableFuture<SliceCalls.Page> reply = new CompletableFuture<>();
      Futures.always(
          reply, scheduler.after(SliceCalls.PATIENCE, () -> reply.complete(NOT_YET))::cancel);
      Futures.forward(page, reply);
      return reply;
    }

    private SliceCalls.Page compute() {
      Rows rows = computation.rows.next();
      return rows == null ? END : new SliceCalls.Page(PackedBatch.pack(Pages.toBatch(rows)), false);
    }

    synchronized void watch() {
      timer.cancel();
      if (scheduler.nanoTime() - askedAt > (page.isDone() ? UNCOLLECTED : ABANDONED).toNanos()) {
        drop(id);
      } else if (!isClosed) {
        timer = scheduler.after(ABANDONED, this::watch);
      }
    }

    synchronized void close() {
      isClosed = true;
      timer.cancel();
      computation.cancel.run();
      Futures.always(page, () -> scheduler.start(computation.rows::close));
    }
  }
}
