package io.isochron.loader.load;

import java.sql.SQLException;

/**
 * Decides for each piece whether the loader packs it or a gateway parses it. Packing takes two
 * thirds off the wire, but in a JVM that may be cold and have few cores. Thread-safe.
 */
final class PackingChoice {
  /** Below this, loading the parser's classes takes longer than sending the text. */
  private static final long LEAST_BYTES = 16 << 20;

  /** What a new JVM loses before it packs at full speed. */
  private static final double WARM_UP_NANOS = 700e6;

  /** On a fast link that loss is won back only by a process that has this much to send. */
  private static final long LEAST_BYTES_IF_FAST = 4L << 30;

  /** A stream that waits for its socket less than this share of its time has wire to spare. */
  private static final double LEAST_WAITING = 0.1;

  /** A link that is faster carries text sooner than a new JVM on a few cores could pack it. */
  private static final double FAST_BYTES_A_NANO = 0.3;

  /** A quarter of this is more than a shaped link lets through in one burst. */
  private static final int LARGEST_PROBE = 8 << 20;

  /** The part of a load's time on a link just short of fast that may go to finding that out. */
  private static final double PROBING_SHARE = 0.1;

  private static final double MOST_PROBING_NANOS = 170e6;

  /** A probe at over half the fast rate is often held back by cold TLS alone, so it counts less. */
  private static final double CLOSE_PROBE_COST = 0.4;

  private final Load.Packing wanted;
  private final long bytes;
  private final PackingRecord record;

  private boolean isMeasured;
  private boolean isFast;
  private boolean isWorthWarmingUp;
  private boolean hasWireToSpare;
  private boolean hasPacked;
  private long sent;
  private long busyAtFirst;

  // The pieces that are on their way.
  private int packing;
  private int asText;

  PackingChoice(Load.Packing wanted, long bytes, PackingRecord record) {
    this.wanted = wanted;
    this.bytes = bytes;
    this.record = record;
  }

  /** Takes so many bytes to a gateway, and says how many nanoseconds that took. */
  interface Link {
    long time(int bytes) throws SQLException;
  }

  /**
   * Times a link to another machine, once. One quick probe shows that it is fast. A slow one may
   * have met cold code or a busy gateway, so probing goes on for as long as the load is worth.
   */
  synchronized void measure(Link link) throws SQLException {
    if (wanted != Load.Packing.AUTO || bytes < LEAST_BYTES || isMeasured) {
      return;
    }

    isMeasured = true;
    long soFar = record.add(bytes);
    isWorthWarmingUp = soFar >= LEAST_BYTES_IF_FAST;
    // A link is also fast if it carries all the text before the parser would be warm.
    double fast = Math.min(FAST_BYTES_A_NANO, soFar / WARM_UP_NANOS);
    double left = Math.min(PROBING_SHARE * soFar / fast, MOST_PROBING_NANOS);
    for (int size = LARGEST_PROBE / 32;
        left > 0 && !isFast;
        size = Math.min(2 * size, LARGEST_PROBE)) {
      long nanos = link.time(size);
      isFast = size >= fast * nanos && size >= LARGEST_PROBE / 4;
      left -= 2 * size >= fast * nanos ? CLOSE_PROBE_COST * nanos : nanos;
    }
  }

  /**
   * Decides for a piece, which is on its way until {@link #ended}.
   *
   * @param isLocal whether the gateway shares this machine, and so its cores and no wire
   */
  synchronized boolean packsNext(boolean isLocal) {
    boolean packs =
        wanted == Load.Packing.AUTO ? !isLocal && pays() : wanted == Load.Packing.ALWAYS;
    if (isWorthWarmingUp && sent == 0 && packing + asText == 0) {
      busyAtFirst = record.busyNanos();
    }
    hasPacked |= packs;
    count(packs, 1);
    return packs;
  }

  private boolean pays() {
    if (bytes < LEAST_BYTES || (isFast && !(isWorthWarmingUp && record.textLeavesCores()))) {
      return false;
    }
    if (!isFast && !hasWireToSpare) {
      return true;
    }
    // The last rate may be that of cold code, so one stream packs while a slow piece holds none up.
    return (packing == 0 && sent < bytes / 4) || record.favorsPacking(packing, asText);
  }

  /**
   * Notes how a piece went: its stored bytes, its time, and the part of that spent on the socket.
   */
  synchronized void sent(boolean packed, long stored, long nanos, long waitingNanos) {
    if (isWorthWarmingUp && sent == 0 && !hasPacked) {
      record.noteTextAlone(nanos, busyAtFirst);
    }
    sent += stored;
    record.note(packed, (double) stored / Math.max(1, nanos) * (packed ? packing : asText));
    if (packed) {
      hasWireToSpare = waitingNanos < LEAST_WAITING * nanos;
    }
  }

  synchronized void ended(boolean packed) {
    count(packed, -1);
  }

  private void count(boolean packed, int change) {
    if (packed) {
      packing += change;
    } else {
      asText += change;
    }
  }
}
