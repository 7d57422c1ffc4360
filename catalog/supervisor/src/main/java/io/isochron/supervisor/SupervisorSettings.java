package io.isochron.supervisor;

import java.time.Duration;

/**
 * How patient the supervisor is.
 *
 * @param replaceAfter an engine node that is silent for this long gets its copies made elsewhere
 * @param crowdingGrace how long a live but slow copy may keep stages over their budget
 * @param mostStages more unreleased writes than this count as being over budget
 * @param scrubPause the least time between comparing one shard's copies and the next's
 * @param moveBytesPerSecond how fast one node is given copies that only move
 */
public record SupervisorSettings(
    Duration replaceAfter,
    Duration crowdingGrace,
    int mostStages,
    Duration scrubPause,
    long moveBytesPerSecond) {
  public static final SupervisorSettings STANDARD =
      new SupervisorSettings(
          Duration.ofMinutes(15),
          Duration.ofMinutes(2),
          20_000,
          Duration.ofSeconds(15),
          20_000_000);

  public SupervisorSettings withMoveBytesPerSecond(long pace) {
    return new SupervisorSettings(replaceAfter, crowdingGrace, mostStages, scrubPause, pace);
  }
}
