package io.isochron.supervisor;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How patient the supervisor is.
 *
 * @param crowdingGrace how long a live but slow copy may keep stages over their budget
 * @param mostStages more unreleased writes than this count as being over budget
 * @param scrubPause the least time between comparing one shard's copies and the next's
 * @param moveBytesPerSecond how fast one node is given copies that only move
 */
public record SupervisorSettings(
    Healing healing,
    Duration crowdingGrace,
    int mostStages,
    Duration scrubPause,
    long moveBytesPerSecond) {
  /**
   * How a silent engine node's copies are made again elsewhere.
   *
   * @param earliest it is waited for at least this long, so that a restart costs nothing
   * @param latest and at most this long
   * @param bytesPerSecond how fast one node is given such copies
   */
  public record Healing(Duration earliest, Duration latest, long bytesPerSecond) {}

  public static final SupervisorSettings STANDARD =
      new SupervisorSettings(
          new Healing(Duration.ofSeconds(10), Duration.ofMinutes(15), 50_000_000),
          Duration.ofMinutes(2),
          20_000,
          Duration.ofSeconds(15),
          20_000_000);

  /** These settings with other bytes a second for moving and for healing, unless they are 0. */
  public SupervisorSettings withRates(long moving, long healingRate) {
    return with(
        new Healing(
            healing.earliest,
            healing.latest,
            healingRate == 0 ? healing.bytesPerSecond : healingRate),
        moving == 0 ? moveBytesPerSecond : moving);
  }

  /** These settings with other bounds. One that is zero stays, as far as the other allows. */
  public SupervisorSettings healingBetween(Duration earliest, Duration latest) {
    Duration most = latest.isZero() ? Collections.max(List.of(earliest, healing.latest)) : latest;
    Duration least =
        earliest.isZero() ? Collections.min(List.of(most, healing.earliest)) : earliest;
    return with(new Healing(least, most, healing.bytesPerSecond), moveBytesPerSecond);
  }

  private SupervisorSettings with(Healing newHealing, long moving) {
    return new SupervisorSettings(newHealing, crowdingGrace, mostStages, scrubPause, moving);
  }
}
