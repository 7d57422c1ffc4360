package io.isochron.loader.load;

import java.sql.SQLException;

/**
 * Decides for each piece whether the loader packs it or a gateway parses it. Packing takes two
 * thirds off the wire, but in a JVM that is cold and may have few cores. Thread-safe.
 */
final class PackingChoice {
  /** Below this, loading the parser's classes takes longer than sending the text. */
  private static final long LEAST_BYTES = 16 << 20;

  /** A stream that waits for its socket less than this share of its time has wire to spare. */
  private static final double LEAST_WAITING = 0.1;

  /** A link that is faster carries text sooner than a new JVM on eight cores could pack it. */
  private static final double FAST_BYTES_A_NANO = 0.3;

  /** A quarter of this is more than a shaped link lets through in one burst. */
  private static final int LARGEST_PROBE = 8 << 20;

  /** The part of a load's time on a link just short of fast that may go to finding that out. */
  private static final double PROBING_SHARE = 0.05;

  private static final long LEAST_PROBING_NANOS = 30_000_000;
  private static final long MOST_PROBING_NANOS = 500_000_000;

  private final Load.Packing wanted;
  private final long bytes;

  // Stored bytes a nanosecond, of the last piece that went each way; 0 if none has.
  private double packedRate;
  private double textRate;

  private boolean isMeasured;
  private boolean isFast;
  private boolean hasWireToSpare;
  private boolean triedText;

  PackingChoice(Load.Packing wanted, long bytes) {
    this.wanted = wanted;
    this.bytes = bytes;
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
    long left =
        Math.clamp(
            (long) (PROBING_SHARE * bytes / FAST_BYTES_A_NANO),
            LEAST_PROBING_NANOS,
            MOST_PROBING_NANOS);
    for (int size = LARGEST_PROBE / 32;
        left > 0 && !isFast;
        size = Math.min(2 * size, LARGEST_PROBE)) {
      long nanos = link.time(size);
      isFast = size >= FAST_BYTES_A_NANO * nanos && size >= LARGEST_PROBE / 4;
      left -= nanos;
    }
  }

  /** {@code isLocal} says that the gateway shares this machine, and so its cores and no wire. */
  synchronized boolean packsNext(boolean isLocal) {
    if (wanted != Load.Packing.AUTO) {
      return wanted == Load.Packing.ALWAYS;
    }
    if (isLocal || isFast || bytes < LEAST_BYTES) {
      return false;
    }
    if (hasWireToSpare && !triedText) {
      triedText = true;
      return false;
    }
    return packedRate >= textRate;
  }

  /**
   * Notes how a piece went: its stored bytes, its time, and the part of that spent on the socket.
   */
  synchronized void sent(boolean packed, long stored, long nanos, long waitingNanos) {
    double rate = (double) stored / Math.max(1, nanos);
    if (packed) {
      packedRate = rate;
      hasWireToSpare = waitingNanos < LEAST_WAITING * nanos;
    } else if (triedText) {
      textRate = rate;
    }
  }
}
