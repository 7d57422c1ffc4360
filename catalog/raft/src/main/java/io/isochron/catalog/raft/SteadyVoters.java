package io.isochron.catalog.raft;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads Ratis's voters without its lock, but never as they are halfway through a change. */
final class SteadyVoters {
  /** A stretch of time. During a change, it has the voters from before that. */
  private static final class Period {
    final @Nullable Voters before;

    Period(@Nullable Voters before) {
      this.before = before;
    }
  }

  private volatile Period period = new Period(null);

  /** One change at a time. */
  void beginChange(Voters before) {
    period = new Period(before);
  }

  void endChange() {
    period = new Period(null);
  }

  /** Does not block. A whole change may pass during a reading, which is then made again. */
  Voters read(Supplier<Voters> current) {
    while (true) {
      Period began = period;
      if (began.before != null) {
        return began.before;
      }
      Voters now = current.get();
      if (period == began) {
        return now;
      }
    }
  }
}
