package io.isochron.console.health;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the log says. A trouble is told once two looks in a row have found it, again every
 * few minutes, and a last time when it ends. One thread at a time.
 */
final class TroubleLog {
  static final Duration REMINDER = Duration.ofMinutes(5);

  private record Known(Duration since, @Nullable Duration told) {}

  private final Consumer<String> warning;
  private final Consumer<String> relief;
  private Map<String, Known> known = Map.of();

  TroubleLog(Consumer<String> warning, Consumer<String> relief) {
    this.warning = warning;
    this.relief = relief;
  }

  /** Takes all the troubles of one look, at a time on a clock that never steps back. */
  void review(List<Trouble> troubles, Duration now) {
    Map<String, Known> lasting = new LinkedHashMap<>();
    for (Trouble trouble : troubles) {
      Known before = known.get(trouble.subject());
      if (before == null) {
        lasting.put(trouble.subject(), new Known(now, null));
      } else if (before.told == null || now.minus(before.told).compareTo(REMINDER) >= 0) {
        warning.accept(trouble.text());
        lasting.put(trouble.subject(), new Known(before.since, now));
      } else {
        lasting.put(trouble.subject(), before);
      }
    }
    known.forEach(
        (subject, before) -> {
          if (before.told != null && !lasting.containsKey(subject)) {
            relief.accept(
                "No longer so, after %d s: %s"
                    .formatted(now.minus(before.since).toSeconds(), subject));
          }
        });
    known = lasting;
  }
}
