package io.isochron.oracle;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Seeded choices. */
final class Dice {
  private static final Pattern CHOICE = Pattern.compile("\\[\\[(.*?)]]");

  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  long anyLong() {
    return random.nextLong();
  }

  boolean oneIn(int times) {
    return below(times) == 0;
  }

  <T> T any(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  String any(String... choices) {
    return any(List.of(choices));
  }

  /** The text with one choice made for each {@code [[a;b]]}. */
  String choose(String text) {
    return CHOICE
        .matcher(text)
        .replaceAll(choice -> Matcher.quoteReplacement(any(choice.group(1).split(";", -1))));
  }

  /** From one thing up to {@code most}. */
  <T> List<T> some(int most, Supplier<T> thing) {
    return Stream.generate(thing).limit(1 + below(most)).toList();
  }
}
