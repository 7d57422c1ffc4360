package io.isochron.executor.function;

import io.isochron.core.error.SqlState;

/**
 * The memory and the time that expressions take while they are computed. Usual batches cost nothing
 * here. Large values are counted as they grow, and slow calls stop to see whether they are still
 * wanted. One thread at a time.
 */
public final class Allowance {
  /** The most that the values of one expression may take for one batch. */
  public static final int MAX_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 24, 8 << 20, 128 << 20);

  /** What any thread that evaluates is assumed to have. */
  private static final long FREE_BYTES = 16 << 20;

  /** A value is copied as it is made, and again as its vector grows. */
  private static final int COPIES = 3;

  private static final long STEP_BYTES = 1 << 20;

  /** About a millisecond's worth of comparing bytes. */
  static final int STEPS_A_CHECK = 1 << 20;

  /** Who pays. */
  public interface Source {
    /**
     * Says how much is held now, or is about to be. Throws if there is no room.
     *
     * @param severalRows whether fewer rows at a time would need less
     */
    void hold(long bytes, boolean severalRows);

    /** Throws if the result is no longer wanted. */
    void checkCancelled();

    /** Is told as the work passes about a millisecond or a megabyte, and may refuse it. */
    default void noteLongWork() {}
  }

  private final Source source;
  private long alive;
  private long held;
  private long steps;
  private boolean severalRows;

  public Allowance(Source source) {
    this.source = source;
  }

  /** Refuses a value or a batch of values that would take this many bytes, if that is too many. */
  public static void checkSize(long bytes) {
    if (bytes > MAX_BYTES) {
      throw SqlState.OUT_OF_MEMORY.error(
          "the values of one expression take more than %d MB for one batch of rows; use shorter ones"
              .formatted(MAX_BYTES >> 20));
    }
  }

  /** Says how many rows are being evaluated. */
  public void beginBatch(int rows) {
    severalRows = rows > 1;
  }

  /** Makes room for values that have grown to this size, or are about to. */
  public void grow(long bytes) {
    checkSize(bytes);
    use(COPIES * bytes);
  }

  /** Makes room for so many bytes beside the finished values, until the next {@link #settle}. */
  public void use(long bytes) {
    if (alive + bytes >= STEP_BYTES) {
      source.noteLongWork();
    }
    long wanted = alive + bytes - FREE_BYTES;
    if (wanted > held) {
      source.hold(wanted + STEP_BYTES, severalRows);
      held = wanted + STEP_BYTES;
    }
  }

  /** The bytes of the finished values that are still needed. */
  public long alive() {
    return alive;
  }

  /** Sets {@link #alive}, and gives back all other room. */
  public void settle(long bytes) {
    alive = bytes;
    long wanted = Math.max(0, bytes - FREE_BYTES);
    if (wanted != held) {
      source.hold(wanted, severalRows);
      held = wanted;
    }
  }

  /** Counts work, in steps such as looking at one byte. */
  public void spend(long count) {
    steps += count;
    if (steps >= STEPS_A_CHECK) {
      steps = 0;
      source.noteLongWork();
      source.checkCancelled();
    }
  }
}
