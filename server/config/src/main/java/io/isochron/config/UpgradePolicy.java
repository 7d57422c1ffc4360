package io.isochron.config;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * When the cluster's version rises by itself.
 *
 * @param afterSeconds how long every node must have run the new release; 0 for the default
 */
public record UpgradePolicy(boolean held, long afterSeconds) {
  public static final UpgradePolicy DEFAULT = new UpgradePolicy(false, 0);

  private static final String HOLD = "hold_version";
  private static final String AFTER = "upgrade_after_seconds";
  private static final Duration USUAL = Duration.ofHours(1);

  static UpgradePolicy read(Section keys) {
    return new UpgradePolicy(
        keys.flag(HOLD), keys.number(AFTER, 1, Duration.ofDays(365).toSeconds()));
  }

  /** Empty if the version is held back. */
  public Optional<Duration> delay() {
    return held
        ? Optional.empty()
        : Optional.of(afterSeconds == 0 ? USUAL : Duration.ofSeconds(afterSeconds));
  }

  Map<String, Object> keys() {
    Map<String, Object> keys = new LinkedHashMap<>();
    if (held) {
      keys.put(HOLD, true);
    }
    if (afterSeconds != 0) {
      keys.put(AFTER, afterSeconds);
    }
    return keys;
  }
}
