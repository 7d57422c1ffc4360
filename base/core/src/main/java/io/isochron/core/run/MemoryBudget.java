package io.isochron.core.run;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The memory that requests may make a node hold. A node has one, sized from its heap, and each kind
 * of use may have a {@link #part} of it. It counts estimates, and allocates nothing. Thread-safe.
 */
public final class MemoryBudget {
  /** Only clients that hold no more than this may fill it, so that they are always served. */
  private static final long MODEST_BYTES = 256 << 10;

  /** How full the budget may get for a request. */
  public enum Need {
    /** It only makes the work faster. */
    SPARE(4),
    /** It stays for as long as the client likes. */
    LASTING(6),
    /** It comes back soon, whatever any client does. */
    PASSING(8);

    private final int eighths;

    Need(int eighths) {
      this.eighths = eighths;
    }
  }

  private final long capacity;
  private final String server;
  private final @Nullable MemoryBudget whole;
  private final AtomicLong used = new AtomicLong();

  /** Counted apart, so that what soon comes back never has a hold refused. Guarded by this. */
  private long lent;

  /** The memory of a gateway. */
  public MemoryBudget(long capacity) {
    this(capacity, "gateway");
  }

  /** Errors call the server by this noun. */
  public MemoryBudget(long capacity, String server) {
    this(capacity, server, null);
  }

  private MemoryBudget(long capacity, String server, @Nullable MemoryBudget whole) {
    this.whole = whole;
    this.server = server;
    this.capacity = capacity;
  }

  /** An account for work that is bounded in some other way. */
  public static Account unlimited() {
    return new MemoryBudget(Long.MAX_VALUE).new Account();
  }

  /**
   * A budget for one kind of use, whose holds count here too. The parts may add up to more than the
   * whole, since they are seldom all full at once.
   */
  public MemoryBudget part(long bytes) {
    return new MemoryBudget(Math.min(bytes, capacity), server, this);
  }

  public Account open() {
    return new Account();
  }

  /** Negative bytes are given back, which always succeeds. */
  private boolean take(long bytes, Need need) {
    if (!takeHere(bytes, ceiling(need))) {
      return false;
    }
    if (whole != null && !whole.take(bytes, need)) {
      used.addAndGet(-bytes);
      return false;
    }
    return true;
  }

  private boolean takeHere(long bytes, long ceiling) {
    while (true) {
      long before = used.get();
      if (bytes > 0 && bytes > ceiling - before) {
        return false;
      }
      if (used.compareAndSet(before, before + bytes)) {
        return true;
      }
    }
  }

  private synchronized boolean lend(long bytes, boolean urgent) {
    long eighth = capacity / 8;
    boolean fits =
        used.get() + lent + bytes <= (urgent ? 7 * eighth : ceiling(Need.SPARE))
            && (lent == 0 || lent + bytes <= 3 * eighth);
    lent += fits ? bytes : 0;
    return fits;
  }

  private synchronized void repay(long bytes) {
    lent -= bytes;
  }

  private long ceiling(Need need) {
    return need == Need.PASSING ? capacity : capacity / 8 * need.eighths;
  }

  /** What one client holds. Closing it ends all its holds. */
  public final class Account implements AutoCloseable {
    private long total;
    private boolean closed;

    private Account() {}

    /** A hold on nothing yet. The purpose, such as "a sort", goes into its error. */
    public Hold hold(String purpose) {
      return new Hold(purpose);
    }

    /**
     * Lends memory for work that ends whatever the client does, so that others can wait for it.
     *
     * @param urgent whether the client can get no further without it
     * @return what repays it, to be run once; null if there is no room now
     */
    public @Nullable Runnable borrow(long bytes, boolean urgent) {
      return lend(bytes, urgent) ? () -> repay(bytes) : null;
    }

    @Override
    public synchronized void close() {
      var _ = take(-total, Need.PASSING);
      total = 0;
      closed = true;
    }

    /** What one thing holds. Once it or its account is closed, it counts nothing. */
    public final class Hold implements AutoCloseable {
      private final String purpose;
      private long held;
      private boolean ended;

      private Hold(String purpose) {
        this.purpose = purpose;
      }

      /** A hold on nothing yet, for the same client and purpose, which is closed by itself. */
      public Hold another() {
        return new Hold(purpose);
      }

      public long bytes() {
        synchronized (Account.this) {
          return held;
        }
      }

      /** Says how much the thing holds now, or is about to; throws 53200 if there is no room. */
      public void set(long bytes) {
        if (!trySet(bytes, Need.LASTING)) {
          throw refusal(bytes);
        }
      }

      /** As {@link #set}, by the difference, which may be negative. */
      public void add(long bytes) {
        synchronized (Account.this) {
          set(held + bytes);
        }
      }

      /** As {@link #trySet}, by the difference. */
      public boolean tryAdd(long bytes, Need need) {
        synchronized (Account.this) {
          return trySet(held + bytes, need);
        }
      }

      public boolean trySet(long bytes, Need need) {
        synchronized (Account.this) {
          if (ended || closed || bytes == held) {
            return true;
          }
          long more = bytes - held;
          if (!take(more, total + more <= MODEST_BYTES ? Need.PASSING : need)) {
            return false;
          }
          total += more;
          held = bytes;
          return true;
        }
      }

      /** Whether so many bytes would be too many even with no other client. */
      public boolean isHopeless(long bytes) {
        return bytes > ceiling(Need.LASTING);
      }

      /** The error for not getting so many bytes. */
      public IsochronException refusal(long bytes) {
        return SqlState.OUT_OF_MEMORY.error(
            isHopeless(bytes)
                ? "%s needs about %d MB, and this %s has %d MB for all its clients; split it up, or give it more memory"
                    .formatted(purpose, bytes >> 20, server, ceiling(Need.LASTING) >> 20)
                : "there is no memory for %s, as this %s's clients hold %d MB; retry, or keep less open at once"
                    .formatted(purpose, server, used.get() >> 20));
      }

      @Override
      public void close() {
        synchronized (Account.this) {
          set(0);
          ended = true;
        }
      }
    }
  }
}
