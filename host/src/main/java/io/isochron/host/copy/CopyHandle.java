package io.isochron.host.copy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import java.util.concurrent.atomic.AtomicInteger;

/** A counted use of an open copy, which is closed when its slot and its last reader have let go. */
public final class CopyHandle implements AutoCloseable {
  private final CopySlot slot;
  private final Copy copy;
  private final AtomicInteger users = new AtomicInteger(1);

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
   * Call this after reading the engine at a delta, since its floor rises before any version goes.
   * The refusal has the read sent again, which then finds where that history went.
   */
  public void requireHistory(long delta) {
    if (delta < copy.historyFloor()) {
      throw SqlState.UNAVAILABLE.error("its copy has just dropped the history of delta " + delta);
    }
  }

  boolean retain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void close() {
    if (users.decrementAndGet() == 0) {
      copy.close();
    }
  }
}
