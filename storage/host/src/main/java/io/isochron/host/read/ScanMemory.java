package io.isochron.host.read;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Turns;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The memory that all of a node's scans share. Thread-safe.
 *
 * <p>What an engine needs to read a batch is not known beforehand, so a scan works only in its
 * turn, and the number of turns follows the budget. All else is counted: a program's bytes, its
 * groups and sorts, its open cold files, and what a scan holds while it waits for its client.
 */
final class ScanMemory {
  private static final long BYTES_A_TURN = 8 << 20;

  /** An open scan's buffers, such as a page of each run. */
  private static final long CURSOR_BYTES = 1 << 20;

  private final MemoryBudget budget;

  /** For requests before their first turn. Kept apart, they neither starve work nor are starved. */
  private final MemoryBudget waiting;

  private final Turns hotTurns;

  /** Apart from the others, since the cold store may be slow or away. */
  private final Turns coldTurns;

  ScanMemory(MemoryBudget node, long bytes) {
    budget = node.part(bytes / 4 * 3);
    waiting = node.part(bytes / 4);
    hotTurns = new Turns(Math.max(4, bytes / BYTES_A_TURN));
    coldTurns = new Turns(Math.max(2, bytes / BYTES_A_TURN / 2));
  }

  /** Refuses if there is no room for the request. Its client tries another node, or again. */
  Share admit(long requestBytes, boolean cold) {
    Hold request = waiting.open().hold("a query's constants");
    if (!request.trySet(requestBytes, Need.LASTING)) {
      throw request.isHopeless(requestBytes)
          ? request.refusal(requestBytes)
          : SqlState.UNAVAILABLE.error("it has no memory for another scan");
    }
    return new Share(request, budget.open(), cold ? coldTurns : hotTurns);
  }

  /** One scan's part. Its calls come one at a time. */
  static final class Share implements AutoCloseable {
    private final Hold request;
    private final Account account;
    private final Turns turns;
    private final Hold resting;
    private final Hold program;
    private final Hold coldFiles;
    private boolean hasTurn;

    private Share(Hold request, Account account, Turns turns) {
      this.request = request;
      this.account = account;
      this.turns = turns;
      resting = account.hold("a scan");
      coldFiles = account.hold("reading cold history");
      program = account.hold("a shard's part of a query");
    }

    /** What the scan's program draws on. */
    Hold forProgram() {
      return program;
    }

    /**
     * Counts more for its open cold files, or less. If others hold that, its client tries again.
     */
    void addForColdFiles(long bytes) {
      if (!coldFiles.tryAdd(bytes, Need.LASTING)) {
        long wanted = coldFiles.bytes() + bytes;
        throw coldFiles.isHopeless(wanted)
            ? coldFiles.refusal(wanted)
            : SqlState.UNAVAILABLE.error("it has no memory for another read of cold history");
      }
    }

    /**
     * Starts the program. If others seem to hold the memory that it lacks, its client tries again.
     */
    <T> T start(Supplier<T> starter) {
      try {
        return starter.get();
      } catch (IsochronException e) {
        boolean mayFit =
            e.state() == SqlState.OUT_OF_MEMORY && !program.isHopeless(2 * program.bytes());
        throw mayFit ? SqlState.UNAVAILABLE.error(e.getMessage(), e) : e;
      }
    }

    /** Completes when the scan may work. */
    CompletableFuture<Done> awaitTurn() {
      if (hasTurn) {
        return CompletableFuture.completedFuture(Done.DONE);
      }
      hasTurn = true;
      return turns.take().thenApply(this::wake);
    }

    private Done wake(Done turn) {
      request.close();
      resting.set(0);
      return turn;
    }

    /** Trades the turn for the memory of some pages and batches, if that can be spared. */
    boolean tryToRest(long bytes, boolean readsOn) {
      if (!resting.trySet(bytes + (readsOn ? CURSOR_BYTES : 0), Need.SPARE)) {
        return false;
      }
      endTurn();
      return true;
    }

    private void endTurn() {
      if (hasTurn) {
        hasTurn = false;
        turns.giveBack();
      }
    }

    @Override
    public void close() {
      account.close();
      endTurn();
    }
  }
}
