package io.isochron.rpc;

/** How many loops a load needs: more at once, and fewer only after a calm. One thread at a time. */
final class LoopCount {
  /** Loops that are busier than this make reads queue. */
  private static final double CROWDED = 0.8;

  /** One loop fewer will do if the rest would be no busier than this... */
  private static final double ROOMY = 0.7;

  /** ...in so many periods more than not. */
  private static final int CALM_PERIODS = 10;

  /** The share of a loop's work that is its waking up, and so goes with it. */
  private static final double WAKING = 0.6;

  private final int most;
  private int count = 1;
  private int calm;

  LoopCount(int most) {
    this.most = most;
  }

  /** The count after a period in which the loops kept so many cores busy. */
  int after(double busy) {
    calm =
        count > 1 && busy * (1 - WAKING / count) < ROOMY * (count - 1)
            ? calm + 1
            : Math.max(0, calm - 1);
    if (busy > CROWDED * count) {
      count = Math.min(most, count + 1);
      calm = 0;
    } else if (calm >= CALM_PERIODS) {
      count--;
      calm = 0;
    }
    return count;
  }
}
