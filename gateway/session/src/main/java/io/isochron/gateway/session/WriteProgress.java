package io.isochron.gateway.session;

import io.isochron.gateway.activity.WriteWork;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How far a transaction's changes have got. Only its own statements write it. Others read it
 * without a lock, and may see it late.
 */
public final class WriteProgress {
  private long finishedRows;
  private @Nullable LongSupplier running;
  private @Nullable BooleanSupplier awaitsInput;
  private WriteWork.@Nullable Phase ending;

  /** A statement begins, which has taken so many changes at any time. */
  public void begins(LongSupplier rows) {
    running = rows;
  }

  /** It is a COPY, which says whether it is waiting for its client. */
  public void reads(BooleanSupplier waits) {
    awaitsInput = waits;
  }

  /** It has ended. The catalog has the count of a shared write's. */
  public void ends(boolean isShared) {
    finishedRows += running == null || isShared ? 0 : running.getAsLong();
    running = null;
    awaitsInput = null;
  }

  void share() {
    finishedRows = 0;
  }

  /** It is past its statements. */
  void enter(WriteWork.Phase phase) {
    ending = phase;
  }

  WriteWork report(long write, boolean isActive, boolean awaitsNodes, List<Integer> awaited) {
    LongSupplier rows = running;
    BooleanSupplier input = awaitsInput;
    WriteWork.Phase phase = ending;
    if (phase == null) {
      phase = rows == null ? WriteWork.Phase.IDLE : WriteWork.Phase.RECEIVING;
    } else if (phase == WriteWork.Phase.PREPARED && isActive) {
      phase = WriteWork.Phase.CHECKING;
    }
    WriteWork.Wait wait;
    if (awaitsNodes) {
      wait = WriteWork.Wait.NODES;
    } else if (phase == WriteWork.Phase.COMMITTING) {
      wait = WriteWork.Wait.CATALOG;
    } else {
      wait =
          (input == null ? isActive : !input.getAsBoolean())
              ? WriteWork.Wait.NOTHING
              : WriteWork.Wait.CLIENT;
    }
    return new WriteWork(
        write, phase, finishedRows + (rows == null ? 0 : rows.getAsLong()), wait, awaited);
  }
}
