package io.isochron.engine.columns;

import java.util.function.LongConsumer;

/** What one reader of a run holds, as a part of its scan's memory. One thread at a time. */
public final class HeldBytes {
  /** For readers that are bounded in some other way, such as a merge's. */
  public static final LongConsumer UNCOUNTED = _ -> {};

  private final LongConsumer memory;
  private long held;

  public HeldBytes(LongConsumer memory) {
    this.memory = memory;
  }

  /** Throws if the scan may not hold that much. */
  public void set(long bytes) {
    long more = bytes - held;
    held = bytes;
    memory.accept(more);
  }
}
