package io.isochron.torture.history;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest of some numbers that had been reached before each moment. */
final class Watermark {
  /** Only the moments at which it rose. */
  private final NavigableMap<Long, Long> rises = new TreeMap<>();

  void reach(long time, long number) {
    if (before(time + 1) < number) {
      var later = rises.tailMap(time, true).values().iterator();
      while (later.hasNext() && later.next() <= number) {
        later.remove();
      }
      rises.put(time, number);
    }
  }

  /** Zero if there is none. */
  long before(long time) {
    var rise = rises.lowerEntry(time);
    return rise == null ? 0 : rise.getValue();
  }
}
