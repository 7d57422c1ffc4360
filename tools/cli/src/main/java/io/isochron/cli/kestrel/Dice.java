package io.isochron.cli.kestrel;

/** Random numbers that follow from their arguments alone, so that nothing need be remembered. */
final class Dice {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Dice() {}

  /** A number that is not negative. */
  static long roll(long seed, long first, long second) {
    return mix(mix(mix(seed) + first) + second) >>> 1;
  }

  /** The output function of SplitMix64, which maps no two numbers to one. */
  static long mix(long value) {
    long bits = value + GOLDEN_RATIO;
    bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
    return bits ^ bits >>> 31;
  }

  /** Where a shuffle of {@code size} things puts the one at {@code index}. */
  static long shuffle(long seed, long index, long size) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(size);
    long mask = (1L << width) - 1;
    long place = index;
    // Each round permutes the numbers of this width; repeating leads back into the range.
    do {
      for (int round = 0; round < 3; round++) {
        place = place * GOLDEN_RATIO + mix(seed + round) & mask;
        place ^= place >>> width / 2 + 1;
      }
    } while (place >= size);
    return place;
  }
}
