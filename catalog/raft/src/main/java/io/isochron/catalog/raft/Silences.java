package io.isochron.catalog.raft;

import java.time.Duration;

/**
 * How long a leader may be silent before a follower misses it: twice the longest of its silences
 * that have lately ended. So a busy cluster or a long link makes it patient. Times are in
 * nanoseconds. One thread at a time.
 */
final class Silences {
  /** A pause of a whole process for less than this costs less than an election. */
  static final long LEAST_PATIENCE = Duration.ofMillis(100).toNanos();

  private static final long HALF_LIFE = Duration.ofSeconds(5).toNanos();

  /** That of a silence which has cost an election. */
  private static final long FALSE_ALARMS_HALF_LIFE = Duration.ofMinutes(1).toNanos();

  private record Fading(long length, long endedAt, long halfLife) {
    long at(long now) {
      return (long) (length * Math.pow(0.5, (double) (now - endedAt) / halfLife));
    }

    Fading orLonger(long other, long now) {
      return other > at(now) ? new Fading(other, now, halfLife) : this;
    }
  }

  private Fading usual;
  private Fading falseAlarm;

  /** A process that has just started is slow, and so may the others be. */
  Silences(long now) {
    usual = new Fading(2 * LEAST_PATIENCE, now, HALF_LIFE);
    falseAlarm = new Fading(0, now, FALSE_ALARMS_HALF_LIFE);
  }

  void ended(long length, boolean wasDeposed, long now) {
    if (wasDeposed) {
      falseAlarm = falseAlarm.orLonger(length, now);
    }
    usual = usual.orLonger(length, now);
  }

  long patience(long now) {
    return Math.max(LEAST_PATIENCE, 2 * Math.max(usual.at(now), falseAlarm.at(now)));
  }
}
