package io.isochron.catalog.member;

import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The time that entries are stamped with. */
public interface AgreedTime extends InstantSource {
  /** Times within which a stamp may not be when its entry was made. */
  record Doubt(Instant from, Instant to) {
    boolean covers(Instant time) {
      return !time.isBefore(from) && !time.isAfter(to);
    }

    Doubt joinedWith(Doubt other) {
      return new Doubt(
          Collections.min(List.of(from, other.from)), Collections.max(List.of(to, other.to)));
    }
  }

  /** Says where to find the latest stamp, below which a step back puts none in doubt. */
  default void watch(Supplier<Instant> latestStamp) {}

  /** The doubt that covers a time, if any does. */
  default Optional<Doubt> doubtAbout(Instant time) {
    return Optional.empty();
  }
}
