package io.isochron.executor.rows;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import org.jspecify.annotations.Nullable;

/** What one query, or one task of it, may hold at a time. Thread-safe. */
public final class Memory {
  /** Keeps the arrays of one operator, which may double as they grow, within what Java allows. */
  private static final long MAX_SHARE = 1900L << 20;

  private final long limit;
  private final Hold hold;
  private final int copies;

  /** Pays for what a task holds beyond its {@link #free} bytes. Null for a whole query. */
  private final @Nullable Share excess;

  private final long free;
  private long used;

  public Memory(long limit) {
    this(limit, MemoryBudget.unlimited().hold("a query"));
  }

  /** Memory that also counts against what all queries share. */
  public Memory(long limit, Hold hold) {
    this(limit, hold, 1, null, 0);
  }

  private Memory(long limit, Hold hold, int copies, @Nullable Share excess, long free) {
    this.copies = copies;
    this.limit = limit;
    this.hold = hold;
    this.excess = excess;
    this.free = free;
  }

  /** Memory of its own limit, in which each byte counts so many times against what is shared. */
  public Memory timesOver(int times) {
    return new Memory(limit, hold, times, null, 0);
  }

  /** The memory of a task, whose first bytes come with its thread. The rest counts here. */
  public Memory forTask(long freeBytes) {
    return new Memory(limit, hold, 1, share("one part of a query"), freeBytes);
  }

  /** The memory of a task that has no thread to pay for it. It has a limit of its own. */
  public Memory apart() {
    return new Memory(limit, hold).forTask(0);
  }

  public synchronized long used() {
    return used;
  }

  public long limit() {
    return limit;
  }

  /** Gives back what a task that has ended still held. */
  public void release() {
    if (excess != null) {
      excess.close();
    }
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
      synchronized (Memory.this) {
        if (bytes > held && isOverLimit(bytes)) {
          throw SqlState.OUT_OF_MEMORY.error(
              "%s needs more than the %d MB of memory that a query may use; read fewer rows or columns"
                  .formatted(purpose, Math.min(limit, MAX_SHARE) >> 20));
        }
        setPastLimit(bytes);
      }
    }

    private boolean isOverLimit(long bytes) {
      return used - held + bytes - free > limit || bytes > MAX_SHARE;
    }

    /** As {@link #set}, but refused only by what all queries share. */
    public void setPastLimit(long bytes) {
      synchronized (Memory.this) {
        long more = bytes - held;
        if (excess == null) {
          hold.add(copies * more);
        } else if (Math.max(used, used + more) > free) {
          long beyond = Math.max(0, used + more - free);
          excess.set(more > 0 ? beyond : Math.min(beyond, excess.bytes()));
        }
        used += more;
        held = bytes;
      }
    }

    /** As {@link #set}, for an operator that can do without. Returns whether it got the bytes. */
    public boolean trySet(long bytes) {
      synchronized (Memory.this) {
        long more = bytes - held;
        boolean isPaid =
            !isOverLimit(bytes)
                && (excess == null
                    ? hold.tryAdd(copies * more, MemoryBudget.Need.SPARE)
                    : Math.max(used, used + more) <= free
                        || excess.trySet(Math.max(0, used + more - free)));
        if (isPaid) {
          used += more;
          held = bytes;
        }
        return isPaid;
      }
    }

    public boolean tryAdd(long bytes) {
      synchronized (Memory.this) {
        return trySet(held + bytes);
      }
    }

    public long bytes() {
      synchronized (Memory.this) {
        return held;
      }
    }

    public void add(long bytes) {
      synchronized (Memory.this) {
        set(held + bytes);
      }
    }

    @Override
    public void close() {
      set(0);
    }
  }
}
