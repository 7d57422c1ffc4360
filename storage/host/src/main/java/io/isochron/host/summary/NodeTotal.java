package io.isochron.host.summary;

import static java.util.Objects.requireNonNull;

import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.engine.fragment.Summarizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Adds up a view's summaries of several shards. It keeps the last total, so that the next costs
 * only the shards that differ. Thread-safe.
 */
final class NodeTotal {
  /** A total may have so many times the groups of a shard. */
  private static final int SHARDS_WORTH = 8;

  /** The parts may have been evicted since, and are then not counted. */
  private record Total(List<Summary> parts, Summary sum) {}

  private final SummaryServices services;
  private final Summarizer summarizer;
  private final ReentrantLock adding = new ReentrantLock(true);
  private volatile @Nullable Total last;
  private boolean discarded;

  NodeTotal(SummaryServices services, Summarizer summarizer) {
    this.services = services;
    this.summarizer = summarizer;
  }

  /** The sum of at least one summary. Throws {@code LIMIT_EXCEEDED} if it has too many groups. */
  byte[] of(List<Summary> parts) {
    if (parts.size() == 1) {
      return parts.getFirst().bytes;
    }
    Total known = last;
    if (known != null && known.parts.equals(parts)) {
      return known.sum.bytes;
    }
    adding.lock();
    try {
      Total base = last;
      if (base != null && base.parts.equals(parts)) {
        return base.sum.bytes;
      }
      byte[] sum = services.inTurn(() -> add(base, parts));
      keep(new Total(parts, new Summary(0, 0, sum, 0)));
      return sum;
    } finally {
      adding.unlock();
    }
  }

  private byte[] add(@Nullable Total base, List<Summary> parts) {
    if (base != null) {
      List<Summary> added = without(parts, base.parts);
      List<Summary> gone = without(base.parts, parts);
      added.addFirst(base.sum);
      byte[] changed = bytes(added) + bytes(gone) < bytes(parts) ? sum(added, gone) : null;
      if (changed != null) {
        return changed;
      }
    }
    return requireNonNull(sum(parts, List.of()));
  }

  private byte @Nullable [] sum(List<Summary> added, List<Summary> gone) {
    try (Account memory = services.working().open()) {
      Summarizer.Sum sum = summarizer.begin(0, memory.hold("a materialized view's total"));
      for (Summary part : added) {
        sum.add(part.bytes);
        if (sum.byteSize() > SHARDS_WORTH * services.mostGroupBytes()) {
          throw Summation.tooManyGroups();
        }
      }
      gone.forEach(part -> sum.subtract(part.bytes));
      return sum.finish();
    }
  }

  private static List<Summary> without(List<Summary> all, List<Summary> some) {
    List<Summary> rest = new ArrayList<>(all);
    rest.removeAll(new HashSet<>(some));
    return rest;
  }

  private static long bytes(List<Summary> summaries) {
    return summaries.stream().mapToLong(it -> it.bytes.length).sum();
  }

  private synchronized void keep(Total total) {
    forget();
    last = !discarded && services.memory().tryKeep(total.sum) ? total : null;
  }

  synchronized void discard() {
    discarded = true;
    forget();
  }

  private void forget() {
    Total old = last;
    last = null;
    if (old != null) {
      services.memory().release(old.sum);
    }
  }
}
