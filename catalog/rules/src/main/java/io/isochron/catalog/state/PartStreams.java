package io.isochron.catalog.state;

/**
 * The ids of the streams that carry a write's numbered parts. A part may be tried many times, and
 * must keep its place among the others. So these ids are ordered by part, and lie below all others.
 */
public final class PartStreams {
  public static final int MOST_PARTS = 1_000_000;

  /** Stands for the gateway of a try that has failed. It stays open until another try finishes. */
  public static final Boot ABANDONED = new Boot("", 0);

  private static final long FIRST = -1L << 62;
  private static final int ENTRY_BITS = 40;

  private PartStreams() {}

  /** The stream that the log entry at an index opens. */
  public static long id(long write, int part, long index) {
    return FIRST + ((long) part << ENTRY_BITS) + index - write;
  }

  public static boolean isPart(long stream) {
    return stream < FIRST / 2;
  }

  public static int partOf(long stream) {
    return (int) ((stream - FIRST) >> ENTRY_BITS);
  }

  /** The index of the log entry that opened any stream that the catalog knows. */
  public static long openedAt(long write, long stream) {
    return isPart(stream) ? write + (stream & ((1L << ENTRY_BITS) - 1)) : stream;
  }
}
