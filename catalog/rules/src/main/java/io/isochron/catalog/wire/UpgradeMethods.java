package io.isochron.catalog.wire;

import io.isochron.core.run.Done;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import java.time.Duration;
import java.util.Map;

/** What catalog members answer, so that the cluster's version can rise by itself. */
public final class UpgradeMethods {
  public static final Method<Done, Stance> STANCE =
      Method.of("upgrade.stance", Lane.CONTROL, Done.class, Stance.class);

  /** A standby that is ahead of its primary says so. */
  public static final Method<StandbyVersion, Done> STANDBY_IS_AT =
      Method.of("upgrade.standby-is-at", Lane.CONTROL, StandbyVersion.class, Done.class);

  public static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * What one member knows. None of it is stored, since the older format has no room for it.
   *
   * @param holds whether its configuration holds the version back
   * @param left until it has seen every node on its release for long enough
   * @param standbys the versions that it has been told, by their consumers' names
   */
  public record Stance(boolean holds, Duration left, Map<String, Integer> standbys) {}

  public record StandbyVersion(String consumer, int version) {}

  private UpgradeMethods() {}
}
