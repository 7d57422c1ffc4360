package io.isochron.catalog.member;

import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Boot;
import io.isochron.core.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The first attempts that this member has refused. No log has those refusals, so a second delivery
 * of the same message could be accepted after its sender was told no. Thread-safe.
 */
final class RefusedAttempts {
  private static final int MOST_A_RUN = 4096;

  private static final class OfRun {
    final Boot boot;
    final NavigableSet<Long> sequences = new TreeSet<>();

    /** All below it count as refused. One that was not is only sent again, as a repeat. */
    long floor;

    OfRun(Boot boot) {
      this.boot = boot;
    }
  }

  /** By node. The rules run nothing from its earlier runs. */
  private final Map<String, OfRun> latest = new HashMap<>();

  synchronized void add(Request.Submit refused) {
    Boot boot = refused.boot();
    OfRun run =
        latest.compute(
            boot.node(),
            (_, old) -> old == null || old.boot.index() < boot.index() ? new OfRun(boot) : old);
    if (run.boot.equals(boot)) {
      run.sequences.add(refused.sequence());
      run.floor = Math.max(run.floor, refused.settled());
      if (run.sequences.size() > MOST_A_RUN) {
        run.floor = Math.max(run.floor, run.sequences.first() + 1);
      }
      run.sequences.headSet(run.floor).clear();
    }
  }

  synchronized void requireNew(Request.Submit attempt) {
    OfRun run = latest.get(attempt.boot().node());
    if (run != null
        && run.boot.equals(attempt.boot())
        && (attempt.sequence() < run.floor || run.sequences.contains(attempt.sequence()))) {
      throw SqlState.NODE_UNREACHABLE.error("this attempt may have been refused; ask again");
    }
  }
}
