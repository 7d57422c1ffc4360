package io.isochron.engine.memory;

import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Hash;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The current rows that lookups have lately asked of a copy that does not fit in memory.
 * Thread-safe. See journal/rows-in-use.md.
 *
 * <p>An apply takes out the keys that it changes before it takes effect, and a row that was read
 * while one ran is not put in. So every row here is valid from its SYS_FROM to the applied delta.
 */
final class HotRows {
  /** A stripe's lock is held while its index grows, so each is kept to about this size. */
  private static final long STRIPE_BYTES = 4 << 20;

  private static final int MOST_STRIPES = 1 << 12;

  /** So that a position in a log is an int. */
  private static final long MOST_LOG_BYTES = 1 << 30;

  /** They take at most one part in so many of what the whole copy would. */
  private static final int COPY_SHARE = 4;

  /** The size of a copy is known only from its longer runs. */
  private static final long LEAST_BYTES = 64 << 10;

  private final Residents residents;
  private final LongSupplier copyBytes;

  /** Counts the beginnings and ends of applies, and so is odd during one. */
  private final AtomicLong epoch = new AtomicLong();

  private volatile List<Stripe> stripes = List.of();
  private volatile long mostBytes;

  HotRows(Residents residents, LongSupplier copyBytes) {
    this.residents = residents;
    this.copyBytes = copyBytes;
  }

  /** A key's row at a delta, if that is here. */
  @Nullable StoredRow find(byte[] key, long delta) {
    List<Stripe> all = stripes;
    if (all.isEmpty()) {
      return null;
    }
    long hash = Hash.of(key);
    StoredRow row = stripeOf(hash, all).find(key, hash);
    return row != null && row.sysFrom() <= delta ? row : null;
  }

  /** To be taken before the applied delta is, and that before the rows are read. */
  long ticket() {
    return epoch.get();
  }

  /** Offers a row that was read at the applied delta. */
  void offer(byte[] key, StoredRow row, long ticket) {
    if (row.exists() && ticket % 2 == 0) {
      List<Stripe> all = stripes;
      long hash = Hash.of(key);
      stripeOf(hash, all.isEmpty() ? open() : all).offer(key, hash, row, ticket);
    }
  }

  private synchronized List<Stripe> open() {
    if (stripes.isEmpty()) {
      residents.countHotRows(1);
      resize();
      int count =
          Math.clamp(Math.min(mostBytes, residents.hotRowsShare()) / STRIPE_BYTES, 1, MOST_STRIPES);
      stripes = Stream.generate(() -> new Stripe(count)).limit(count).toList();
    }
    return stripes;
  }

  /** Follows the copy's size. */
  void resize() {
    mostBytes = Math.max(LEAST_BYTES, copyBytes.getAsLong() / COPY_SHARE);
  }

  private static Stripe stripeOf(long hash, List<Stripe> all) {
    return all.get((int) (hash >>> Integer.SIZE & 0xFFFF) % all.size());
  }

  /** Runs an apply, which must show all its rows to {@link #forget} before they take effect. */
  void during(Runnable apply) {
    epoch.incrementAndGet();
    try {
      apply.run();
    } finally {
      epoch.incrementAndGet();
    }
  }

  void forget(PackedRows changed) {
    List<Stripe> all = stripes;
    long[] hashes = changed.hashes();
    for (int row = 0; !all.isEmpty() && row < changed.size(); row++) {
      stripeOf(hashes[row], all).forget(hashes[row]);
    }
  }

  synchronized void clear() {
    if (!stripes.isEmpty()) {
      // First, or a reader could find a row here that an apply has not been able to take out.
      stripes.forEach(Stripe::close);
      stripes = List.of();
      residents.countHotRows(-1);
    }
  }

  /**
   * Two generations. A row in use moves to the newer, and the older goes when the newer is full.
   */
  private final class Stripe {
    private final int peers;
    private RowLog newer = new RowLog(residents.memory);
    private RowLog older = new RowLog(residents.memory);
    private boolean closed;

    Stripe(int peers) {
      this.peers = peers;
    }

    synchronized @Nullable StoredRow find(byte[] key, long hash) {
      StoredRow row = newer.find(key, hash);
      if (row == null) {
        row = older.find(key, hash);
        if (row != null) {
          add(key, hash, row);
        }
      }
      return row;
    }

    synchronized void offer(byte[] key, long hash, StoredRow row, long ticket) {
      if (!closed && epoch.get() == ticket) {
        add(key, hash, row);
      }
    }

    private void add(byte[] key, long hash, StoredRow row) {
      long most =
          Math.min(MOST_LOG_BYTES, Math.min(mostBytes, residents.hotRowsShare()) / peers / 2);
      long size = (long) key.length + row.values().length;
      if (size > most) {
        return;
      }
      if (newer.size() + size > most) {
        age();
      }
      if (!ResidentRows.fits(() -> newer.add(key, hash, row))) {
        age();
      }
    }

    private void age() {
      older.free();
      older = newer;
      newer = new RowLog(residents.memory);
    }

    synchronized void forget(long hash) {
      newer.forget(hash);
      older.forget(hash);
    }

    synchronized void close() {
      closed = true;
      age();
      age();
    }
  }
}
