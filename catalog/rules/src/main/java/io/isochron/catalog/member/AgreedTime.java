package io.isochron.catalog.member;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.ClockReading;
import java.time.InstantSource;
import java.util.function.Consumer;

/** The time that entries are stamped with. */
public interface AgreedTime extends InstantSource {
  /** An entry of this moment. */
  default Entry stamp(Request request) {
    return new Entry(instant(), request);
  }

  /** Names the one listener that hears the result of each comparison. It must not block. */
  default void onReading(Consumer<ClockReading> listener) {}
}
