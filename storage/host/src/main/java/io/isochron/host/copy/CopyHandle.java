package io.isochron.host.copy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import java.util.concurrent.atomic.AtomicInteger;

/** A counted use of an open copy, which is closed when its slot and its last reader have let go. */
public final class CopyHandle implements AutoCloseable {
  /** Applying a few small changes costs about as much as reading so many. */
  private static final int READS_AN_APPLY = 64;

  private final CopySlot slot;
  private final Copy copy;
  private final AtomicInteger users = new AtomicInteger(1);
  private final AtomicInteger changesRead = new AtomicInteger();

  CopyHandle(CopySlot slot, Copy copy) {
    this.slot = slot;
    this.copy = copy;
  }

  public Copy copy() {
    return copy;
  }

  /** Stops the copy from serving until it has been rebuilt. */
  public void fence(String reason) {
    slot.fence(this, reason);
  }

  /** Stops the copy from serving until the engine has said again what it holds. */
  void reopen() {
    slot.reopen(this);
  }

  /**
   * The error to pass on for one that the engine threw. Damage fences the copy, and trouble with
   * its server has it opened afresh. Both are refusals.
   */
  public IsochronException screen(IsochronException error) {
    if (error.state() == SqlState.NODE_UNREACHABLE) {
      reopen();
      return SqlState.UNAVAILABLE.error(error.getMessage(), error);
    }
    if (error.state() != SqlState.DAMAGED) {
      return error;
    }
    fence(error.getMessage());
    return SqlState.UNAVAILABLE.error("its copy is damaged, and will be rebuilt", error);
  }

  /**
   * Call this before and after reading the engine at a delta: its floor rises before any version
   * goes, and falls after they have been added. The refusal has the read sent again, which then
   * finds where that history is.
   */
  public void requireHistory(long delta) {
    if (delta < copy.historyFloor()) {
      throw SqlState.UNAVAILABLE.error("its copy lacks the history of delta " + delta);
    }
  }

  /** Ends long work on an instance that has been withdrawn. */
  void requireServing() {
    if (!slot.serves(this)) {
      throw SqlState.UNAVAILABLE.error("it has stopped serving");
    }
  }

  boolean retain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /** Refuses a read that needs a later change, and lets the copy apply small ones out of turn. */
  public IsochronException isBehind(long applied, long needed) {
    slot.hurry();
    return SqlState.UNAVAILABLE.error(
        "its copy has applied delta %d of the %d needed".formatted(applied, needed));
  }

  /**
   * Notes that a read has gone through changes that the copy has yet to apply. Once that has cost
   * as much as applying them would, it does so out of turn.
   */
  public void hasReadThrough(int changes) {
    if (changes > 0 && changesRead.addAndGet(changes) >= READS_AN_APPLY) {
      changesRead.set(0);
      slot.hurry();
    }
  }

  @Override
  public void close() {
    if (users.decrementAndGet() == 0) {
      copy.close();
    }
  }
}
