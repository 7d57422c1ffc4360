package io.isochron.loader.load;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * What a process has learnt from the pieces that it sent to other machines. It outlasts a load, as
 * the compiled code does. Thread-safe.
 */
final class PackingRecord {
  static final PackingRecord OF_THIS_PROCESS = new PackingRecord(PackingRecord::nanosACore);

  /** Text that takes more of the cores than this is held back by them, and not by the link. */
  private static final double MOST_BUSY = 0.5;

  private final LongSupplier busyNanos;
  private long bytes;
  private boolean textLeavesCores;

  // Stored bytes a nanosecond, of all the streams of a kind together; 0 until one has ended a
  // piece.
  private double packedRate;
  private double textRate;

  /** Takes a clock of the CPU time that the process has used, divided by its cores. */
  PackingRecord(LongSupplier busyNanos) {
    this.busyNanos = busyNanos;
  }

  /** A system that does not tell looks idle. */
  private static long nanosACore() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos()
        / Runtime.getRuntime().availableProcessors();
  }

  long busyNanos() {
    return busyNanos.getAsLong();
  }

  /** Notes a span in which only text was sent, by its length and that clock at its start. */
  synchronized void noteTextAlone(long nanos, long busyBefore) {
    textLeavesCores = busyNanos() - busyBefore < MOST_BUSY * nanos;
  }

  synchronized boolean textLeavesCores() {
    return textLeavesCores;
  }

  /** Adds a load, and returns the bytes of all so far. */
  synchronized long add(long loadBytes) {
    bytes += loadBytes;
    return bytes;
  }

  synchronized void note(boolean packed, double rate) {
    if (packed) {
      packedRate = rate;
    } else {
      textRate = rate;
    }
  }

  /**
   * Whether a further stream would get more by packing, beside so many of each kind. Those that
   * pack share the cores, and the others the link, so this fills both. A kind of which nothing is
   * known gets one stream.
   */
  synchronized boolean favorsPacking(int packing, int asText) {
    if (packedRate == 0) {
      return packing == 0;
    }
    return textRate == 0 ? asText > 0 : packedRate / (packing + 1) >= textRate / (asText + 1);
  }
}
