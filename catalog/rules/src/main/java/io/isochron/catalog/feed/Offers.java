package io.isochron.catalog.feed;

import io.isochron.catalog.wire.Piece;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;

/** Encoded states that other nodes are copying piece by piece. Thread-safe. */
public final class Offers {
  static final Duration KEPT_FOR = Duration.ofMinutes(1);

  private static final int PIECE_BYTES = 1 << 20;
  private static final int MOST_KEPT = 4;

  private final Scheduler scheduler;
  private final LinkedHashMap<Long, byte[]> kept = new LinkedHashMap<>();

  public Offers(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Keeps some bytes for a while, and gives their first piece. */
  public Piece offer(byte[] bytes) {
    long id = scheduler.random().nextLong();
    scheduler.after(KEPT_FOR, () -> forget(id));
    synchronized (this) {
      kept.put(id, bytes);
      if (kept.size() > MOST_KEPT) {
        kept.pollFirstEntry();
      }
      return piece(new Piece.Wanted(id, 0));
    }
  }

  public synchronized Piece piece(Piece.Wanted wanted) {
    byte[] bytes = kept.get(wanted.offer());
    if (bytes == null || wanted.offset() < 0 || wanted.offset() > bytes.length) {
      throw SqlState.NODE_UNREACHABLE.error("that copy is no longer on offer; begin again");
    }
    int end = wanted.offset() + Math.min(PIECE_BYTES, bytes.length - wanted.offset());
    return new Piece(wanted.offer(), bytes.length, Arrays.copyOfRange(bytes, wanted.offset(), end));
  }

  private synchronized void forget(long id) {
    kept.remove(id);
  }
}
