package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Turns;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The memory that all of a node's scans share. Thread-safe.
 *
 * <p>What an engine needs to read a batch is not known beforehand, so a scan works only in its
 * turn, and the number of turns follows the budget. One that turns out to hold more than a turn is
 * worth takes several. All else is counted: a program's bytes, its groups and sorts, its open cold
 * files, and what a scan holds while it waits for its client.
 */
final class ScanMemory {
  private static final long BYTES_A_TURN = 8 << 20;

  /** The part of a scan's first turn that goes to the batches and pages that it gives. */
  private static final long OUTPUT_BYTES = BYTES_A_TURN / 2;

  /** A batch is held about so many times over on its way from an engine into a page. */
  private static final long BATCH_COPIES = 6;

  /** Writing a cold file, or reading it back, holds it whole and more than once. */
  private static final long TURNS_A_MOVE = 5;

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
    return admit(requestBytes, cold ? coldTurns : hotTurns, OUTPUT_BYTES);
  }

  /** Admits a scan that exports history or confirms it. Two may always work at once. */
  Share admitMove() {
    long turns = Math.min(TURNS_A_MOVE, coldTurns.count() / 2);
    return admit(0, coldTurns, (turns - 1) * BYTES_A_TURN + OUTPUT_BYTES);
  }

  private Share admit(long requestBytes, Turns turns, long outputBytes) {
    Hold request = waiting.open().hold("a query's constants");
    if (!request.trySet(requestBytes, Need.LASTING)) {
      throw request.isHopeless(requestBytes)
          ? request.refusal(requestBytes)
          : SqlState.UNAVAILABLE.error("it has no memory for another scan");
    }
    long roomForCursor = turns.count() * BYTES_A_TURN - outputBytes;
    long shortOfAQuery = hotTurns.count() * BYTES_A_TURN - OUTPUT_BYTES - roomForCursor;
    return new Share(
        request,
        budget.open(),
        turns,
        outputBytes,
        new Loan(hotTurns, shortOfAQuery / BYTES_A_TURN));
  }

  /**
   * Spare turns of queries, which give a scan of cold history as much room as a query has. It never
   * waits for them, and never gets them all.
   */
  private static final class Loan {
    private final Turns lender;
    private final long most;
    private final AtomicLong turns = new AtomicLong();

    Loan(Turns lender, long most) {
      this.lender = lender;
      this.most = most;
    }

    boolean tryToGrow() {
      boolean grows = turns.get() < most && lender.tryToLend();
      turns.addAndGet(grows ? 1 : 0);
      return grows;
    }

    boolean isWanted() {
      return turns.get() > 0 && lender.areWanted();
    }

    void repay() {
      long owed = turns.getAndSet(0);
      if (owed > 0) {
        lender.repay(owed);
      }
    }
  }

  /** One scan's part. Its calls come one at a time. */
  static final class Share implements AutoCloseable {
    private final Hold request;
    private final Account account;
    private final Turns turns;
    private final long outputBytes;
    private final Loan loan;
    private final Hold resting;
    private final Hold program;
    private final Hold coldFiles;
    private final Hold beyondTurns;
    private long turnsHeld;
    private boolean begun;

    /** What its engine's cursor says that it holds. */
    private long cursorBytes;

    /** Its largest batch, if long rows made that larger than usual. */
    private long longBatchBytes;

    /** The turns to wait for before it starts again, if it has been refused for want of them. */
    private long turnsToStart;

    private Share(Hold request, Account account, Turns turns, long outputBytes, Loan loan) {
      this.outputBytes = outputBytes;
      this.loan = loan;
      this.request = request;
      this.account = account;
      this.turns = turns;
      resting = account.hold("a scan");
      coldFiles = account.hold("reading cold history");
      beyondTurns = account.hold("merging a shard's versions");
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
     * Counts more for its engine's cursor, or less. If there are too few spare turns, a scan that
     * has yet to begin starts again with more. Any other draws on the budget, or its client tries
     * again.
     */
    void addForCursor(long bytes) {
      cursorBytes += bytes;
      if (turnsNeeded() > turnsHeld) {
        turnsHeld += turns.takeSpare(turnsNeeded() - turnsHeld);
      }
      boolean mayBorrow = turnsHeld == turns.count();
      while (mayBorrow && !beyondTurns.trySet(beyond(loan.turns.get()), Need.SPARE)) {
        mayBorrow = loan.tryToGrow();
      }
      if ((begun || turnsHeld >= turnsNeeded())
          && beyondTurns.trySet(beyond(loan.turns.get()), Need.LASTING)) {
        return;
      }
      if (turnsHeld < turns.count()) {
        turnsToStart = Math.min(turns.count(), Math.max(turnsNeeded(), 2 * turnsHeld));
      } else if (beyondTurns.isHopeless(beyond(loan.most))) {
        throw SqlState.OUT_OF_MEMORY.error(
            "merging a shard's versions needs over %d MB, more than this engine node has for scans; read fewer columns or deltas, or give it more memory"
                .formatted(cursorBytes >> 20));
      }
      throw SqlState.UNAVAILABLE.error("it has no memory for another scan");
    }

    /** What it holds beyond its own turns and so many borrowed ones. */
    private long beyond(long borrowed) {
      return Math.max(0, outputBytes + cursorBytes - (turnsHeld + borrowed) * BYTES_A_TURN);
    }

    /**
     * A query's rows, which take spare turns for the copies of each long batch. If there are too
     * few, a scan that has yet to begin starts again with more.
     */
    BatchCursor withRoomForLongRows(BatchCursor rows) {
      return rows.map(
          batch -> {
            if (batch.byteSize() > Math.max(longBatchBytes, Batch.BYTES * 5L / 4)) {
              longBatchBytes = batch.byteSize();
              addForCursor(0);
            }
            return batch;
          });
    }

    /** The cursor counts twice, since each merge and page on the way out copies a long row. */
    private long turnsNeeded() {
      long held = Math.max(2 * cursorBytes, BATCH_COPIES * longBatchBytes);
      return Math.min(turns.count(), Math.ceilDiv(outputBytes + held, BYTES_A_TURN));
    }

    /** If it was refused for want of turns, forgets its cursor, and will wait for more of them. */
    boolean startsAgain() {
      if (turnsToStart <= turnsHeld) {
        return false;
      }
      cursorBytes = 0;
      beyondTurns.set(0);
      endTurn();
      return true;
    }

    /**
     * Starts the program. If others seem to hold the memory that it lacks, its client tries again.
     */
    <T> T start(Supplier<T> starter) {
      begun = true;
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
      if (turnsHeld > 0) {
        return CompletableFuture.completedFuture(Done.DONE);
      }
      turnsHeld = Math.max(turnsNeeded(), turnsToStart);
      turnsToStart = 0;
      return turns.take(turnsHeld).thenApply(this::wake);
    }

    private Done wake(Done turn) {
      request.close();
      resting.set(0);
      return turn;
    }

    /** Trades the turn for the memory of some pages and batches, if that can be spared. */
    boolean tryToRest(long bytes, boolean readsOn) {
      long cursor = readsOn ? Math.max(CURSOR_BYTES, cursorBytes - beyondTurns.bytes()) : 0;
      if (!resting.trySet(bytes + cursor, Need.SPARE)) {
        return false;
      }
      endTurn();
      return true;
    }

    /** Whether other scans wait for turns that it holds. Any thread may ask. */
    boolean othersWait() {
      return turns.areWanted() || loan.isWanted();
    }

    /** Whether it holds so much that opening it again would be dear. */
    boolean isLarge() {
      return turnsHeld > 1;
    }

    private void endTurn() {
      loan.repay();
      long held = turnsHeld;
      if (held > 0) {
        turnsHeld = 0;
        turns.giveBack(held);
      }
    }

    @Override
    public void close() {
      account.close();
      endTurn();
    }
  }
}
