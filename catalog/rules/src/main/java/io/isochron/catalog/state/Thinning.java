package io.isochron.catalog.state;

import java.util.Collections;
import java.util.List;

/**
 * Which versions some cold files hold, where only tagged deltas stay readable: those that ended
 * after {@code below}, and those that were valid at one of the {@code tagged} deltas.
 *
 * @param tagged ascending
 */
public record Thinning(long below, List<Long> tagged) {
  public boolean keeps(long sysFrom, long sysTo) {
    if (sysTo > below) {
      return true;
    }
    int found = Collections.binarySearch(tagged, sysFrom);
    int next = found < 0 ? -found - 1 : found;
    return next < tagged.size() && tagged.get(next) < sysTo;
  }
}
