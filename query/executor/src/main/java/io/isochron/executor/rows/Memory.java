package io.isochron.executor.rows;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;

/** What one query may hold at a time. One thread at a time. */
public final class Memory {
  /** Keeps the arrays of one operator, which may double as they grow, within what Java allows. */
  private static final long MAX_SHARE = 1900L << 20;

  private final long limit;
  private final Hold hold;
  private final int copies;
  private long used;

  public Memory(long limit) {
    this(limit, MemoryBudget.unlimited().hold("a query"));
  }

  /** Memory that also counts against what all queries share. */
  public Memory(long limit, Hold hold) {
    this(limit, hold, 1);
  }

  private Memory(long limit, Hold hold, int copies) {
    this.copies = copies;
    this.limit = limit;
    this.hold = hold;
  }

  /** Memory of its own limit, in which each byte counts so many times against what is shared. */
  public Memory timesOver(int times) {
    return new Memory(limit, hold, times);
  }

  /** A share that holds nothing yet. The purpose, such as "a sort", goes into the error. */
  public Share share(String purpose) {
    return new Share(purpose);
  }

  /** What one operator holds. */
  public final class Share implements AutoCloseable {
    private final String purpose;
    private long held;

    private Share(String purpose) {
      this.purpose = purpose;
    }

    /** Says how much the operator holds now, or is about to; throws 53200 if that is too much. */
    public void set(long bytes) {
      if (bytes > held && (used - held + bytes > limit || bytes > MAX_SHARE)) {
        throw SqlState.OUT_OF_MEMORY.error(
            "%s needs more than the %d MB of memory that a query may use; read fewer rows or columns"
                .formatted(purpose, Math.min(limit, MAX_SHARE) >> 20));
      }
      setPastLimit(bytes);
    }

    /** As {@link #set}, but refused only by what all queries share. */
    public void setPastLimit(long bytes) {
      hold.add(copies * (bytes - held));
      used += bytes - held;
      held = bytes;
    }

    /** As {@link #set}, for an operator that can do without. Returns whether it got the bytes. */
    public boolean trySet(long bytes) {
      long more = bytes - held;
      if (used + more > limit
          || bytes > MAX_SHARE
          || !hold.trySet(hold.bytes() + copies * more, MemoryBudget.Need.SPARE)) {
        return false;
      }
      used += more;
      held = bytes;
      return true;
    }

    public long bytes() {
      return held;
    }

    public void add(long bytes) {
      set(held + bytes);
    }

    @Override
    public void close() {
      set(0);
    }
  }
}
