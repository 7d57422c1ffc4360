package io.isochron.engine.rows;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.engine.Scan;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A copy's runs as they change. One thread adds runs, another may merge some, and any number read
 * without a lock.
 */
public final class RunTree {
  /** Adding a run folds the newest ones when there are this many of like size... */
  private static final int FOLD_WIDTH = 10;

  /** ...and they are each under this size. */
  private static final int FOLDED_BYTES = 32 << 10;

  /** Holds some runs for everyone who is reading them, so that a lookup counts itself only once. */
  private static final class Version {
    final Runs runs;
    private final AtomicInteger users = new AtomicInteger(1);

    Version(Runs runs) {
      this.runs = runs;
      runs.retain();
    }

    boolean retain() {
      return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
      if (users.decrementAndGet() == 0) {
        runs.release();
      }
    }
  }

  private volatile @Nullable Version version = new Version(Runs.NONE);

  /** What upkeep is merging, which folds leave alone. */
  private List<Run> claimed = List.of();

  /** The runs now, or none after {@link #close}. Only a claim keeps them readable. */
  public Runs runs() {
    Version now = version;
    return now == null ? Runs.NONE : now.runs;
  }

  /** Takes over runs that are newer than all others. */
  public void add(Runs added) {
    replace(List.of(), added);
  }

  /**
   * Joins the newest runs if they are small and many, so that small deltas need no upkeep.
   *
   * @param join gives a run with all the entries of some, or null to leave them be
   */
  public synchronized void fold(Predicate<Run> foldable, Function<List<Run>, @Nullable Run> join) {
    List<Run> current = runs().current();
    Predicate<Run> small =
        foldable.and(run -> run.footer().bytes() < FOLDED_BYTES && !claimed.contains(run));
    int first = current.size();
    while (first > 0 && small.test(current.get(first - 1))) {
      first--;
    }
    List<Run> inputs = MergePolicy.tier(current.subList(first, current.size()), FOLD_WIDTH, 0);
    Run folded = inputs.isEmpty() ? null : join.apply(inputs);
    if (folded != null) {
      replace(inputs, Runs.of(folded));
    }
  }

  /**
   * Replaces some neighbouring runs with what a merge makes of them, and returns those that it
   * replaced. One call at a time.
   *
   * @param merge gives null to leave them be
   */
  public List<Run> merge(
      Function<Runs, List<Run>> choose, Function<List<Run>, @Nullable Runs> merge) {
    List<Run> inputs;
    synchronized (this) {
      inputs = choose.apply(runs());
      inputs.forEach(Run::retain);
      claimed = inputs;
    }
    try {
      Runs outputs = inputs.isEmpty() ? null : merge.apply(inputs);
      if (outputs == null) {
        return List.of();
      }
      replace(inputs, outputs);
      return inputs;
    } finally {
      synchronized (this) {
        claimed = List.of();
      }
      inputs.forEach(Run::release);
    }
  }

  private synchronized void replace(List<Run> inputs, Runs outputs) {
    Version before = version;
    if (before != null) {
      version = new Version(before.runs.replacing(inputs, outputs));
      before.release();
    }
    outputs.release();
  }

  /** Null after {@link #close}. */
  public @Nullable List<StoredRow> lookup(long delta, BytesVector keys) {
    return read(runs -> runs.lookup(delta, keys));
  }

  /** Null after {@link #close}. */
  public @Nullable BatchCursor scan(Scan scan) {
    return read(
        runs -> {
          Runs needed = runs.neededFor(scan);
          if (needed.equals(Runs.NONE)) {
            return BatchCursor.of(List.of());
          }
          needed.retain();
          return needed.scan(scan).onClose(needed::release);
        });
  }

  /** Keeps the runs readable while a function reads them. Null after {@link #close}. */
  public <T> @Nullable T read(Function<Runs, T> reader) {
    for (Version seen; (seen = version) != null; ) {
      if (seen.retain()) {
        try {
          return reader.apply(seen.runs);
        } finally {
          seen.release();
        }
      }
    }
    return null;
  }

  /** Lets go of the runs, and of any that are added later. Running reads finish. */
  public synchronized void close() {
    Version last = version;
    version = null;
    if (last != null) {
      last.release();
    }
  }
}
