package io.isochron.coordinator.write;

/**
 * Bounds the bulk bytes that no echo has yet come back from behind. An echo waits in the same
 * queues of the network as they do, but for no parser or disk. Prompt ones widen the window, and
 * late ones halve it. Not thread-safe.
 */
final class EchoWindow {
  /** Delay may have other causes, so this many bytes a second always get into a machine. */
  static final double LEAST_BYTES_A_NANO = 0.02;

  private static final long MOST_BYTES = 32 << 20;

  private final long leastBytes;
  private long bytes;

  // Counts of the bytes so far.
  private long added;
  private long passed;
  private long addedAtCut;

  EchoWindow(long leastBytes) {
    this.leastBytes = leastBytes;
    bytes = 4 * leastBytes;
  }

  long bytes() {
    return bytes;
  }

  boolean isFull() {
    return added - passed >= bytes;
  }

  boolean isEmpty() {
    return added == passed;
  }

  void add(long count) {
    added += count;
  }

  /** What an echo that leaves now is behind. */
  long mark() {
    return added;
  }

  /** Takes in an echo. One that another has overtaken tells nothing of this window's queue. */
  void echoed(long mark, long waitNanos, long toleratedNanos) {
    if (mark <= passed) {
      return;
    }
    if (waitNanos > toleratedNanos && mark > addedAtCut) {
      bytes = Math.max(leastBytes, bytes / 2);
      addedAtCut = added;
    } else if (waitNanos < toleratedNanos / 2 && isFull()) {
      bytes = Math.min(MOST_BYTES, bytes + bytes / 4);
    }
    passed = mark;
  }
}
