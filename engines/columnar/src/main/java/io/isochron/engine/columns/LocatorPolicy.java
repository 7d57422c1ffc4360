package io.isochron.engine.columns;

import java.util.concurrent.atomic.AtomicInteger;

/** Which of one engine's runs get a {@link Locator}. Thread-safe. */
public final class LocatorPolicy {
  /** Each takes two mappings, of which Linux gives a process about 65,000 unless it is told to. */
  private static final int MOST = 8192;

  private final long fewestRows;
  private final long sureRows;
  private final AtomicInteger count = new AtomicInteger();

  /**
   * Between these sizes a run gets one once searches have wasted what it costs to build.
   *
   * @param sureRows from here on it gets one before the first search
   */
  public LocatorPolicy(long fewestRows, long sureRows) {
    this.fewestRows = fewestRows;
    this.sureRows = sureRows;
  }

  /** For a layout whose applies seek no keys. */
  public static LocatorPolicy never() {
    return new LocatorPolicy(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  boolean wants(Run run) {
    return run.locator() == null
        && run.number() != 0
        && run.rows() >= fewestRows
        && (run.rows() >= sureRows || run.wastedBytes() >= Locator.BUILD_BYTES * run.rows())
        && count.get() < MOST;
  }

  void count(int more) {
    count.addAndGet(more);
  }
}
