package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.DeltaGroup;
import io.isochron.engine.Scan;
import io.isochron.engine.ValidityBounds;
import io.isochron.engine.columns.DeltaColumn;
import io.isochron.engine.columns.HeldBytes;
import io.isochron.engine.columns.Layout;
import io.isochron.engine.columns.Lookup;
import io.isochron.engine.columns.MergePolicy;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.RunStore;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Parts that never change, of which a newer one overrides an older one key by key. */
final class PartLayout implements Layout<Part> {
  /** After about this many deltas, a merge of all parts costs each of them little. */
  private static final int MANY_DELTAS = 32;

  /** It is then due once the newer rows are about one in this many of the oldest part's. */
  private static final int NEWER_SHARE = 4;

  /** Up to one row in this many, new keys are sooner sought than all keys matched again. */
  private static final int NEW_SHARE = 8;

  /** The same for keys that are numbers, which a sweep matches many times faster. */
  private static final int NEW_NUMBERS_SHARE = 128;

  private final AtomicLong deltasSinceAllMerged = new AtomicLong();

  private final MergePolicy policy;

  /** What the last whole scan of the latest delta found. */
  private volatile Overridden overridden = new Overridden(List.of(), 0);

  PartLayout(RunStore store) {
    policy = store.policy();
  }

  @Override
  public Part piece(Run run) {
    return new Part(run);
  }

  @Override
  public Apply<Part> apply(long delta, List<Part> parts) {
    deltasSinceAllMerged.incrementAndGet();
    DeltaColumn since = new DeltaColumn(delta);
    DeltaColumn begins = new DeltaColumn(delta);
    return changes -> Part.rowsOf(changes, since.of(changes.rows()), begins.of(changes.rows()));
  }

  @Override
  public Apply<Part> apply(DeltaGroup group, List<Part> parts) {
    deltasSinceAllMerged.incrementAndGet();
    return changes -> Part.rowsOf(changes, group.since(), changes.longs(ColumnIds.SYS_FROM));
  }

  @Override
  public List<BatchCursor> scan(List<Part> parts, Scan scan, long applied, LongConsumer memory) {
    if (!scan.ordered() && scan.first() >= applied && parts.size() > 1) {
      return List.of(scanLatest(parts, scan, applied, memory));
    }
    List<Part> begun = begunBy(parts, scan.last());
    if (!scan.ordered() || scan.changedOnly() || ValidityBounds.of(scan).firstFrom() > 1) {
      // Few of the rows may be wanted, so they are picked before the merge and not after it.
      return List.of(Sweep.ofAll(begun, scan, memory));
    }
    return List.of(new MergedVersions(begun, scan, memory).map(versions -> wanted(versions, scan)));
  }

  private BatchCursor scanLatest(List<Part> parts, Scan scan, long applied, LongConsumer memory) {
    Overridden known = overridden;
    if (known.describes(parts, applied)) {
      return known.scan(parts.size(), scan, memory);
    }
    Overridden findings = new Overridden(parts, applied);
    if (scan.keys().from().length > 0 || scan.keys().to() != null) {
      return Sweep.ofLatest(parts, 0, scan, findings, memory);
    }
    int knows = known.knows(parts, applied);
    int share = parts.getFirst().hasShortKeys() ? NEW_NUMBERS_SHARE : NEW_SHARE;
    int older = share * weight(parts.subList(knows, parts.size())) <= weight(parts) ? knows : 0;
    // The newer parts go first, so that a reader of a few rows waits for no search.
    return BatchCursor.chain(
        List.of(
            () -> Sweep.ofLatest(parts, older, scan, findings, memory),
            () -> {
              if (older > 0) {
                findings.update(older, known, memory);
              }
              overridden = findings;
              return findings.scan(older, scan, memory);
            }));
  }

  private static long weight(List<Part> parts) {
    return parts.stream().mapToLong(Part::weight).sum();
  }

  private static Batch wanted(Batch versions, Scan scan) {
    LongVector sysFrom = versions.longs(ColumnIds.SYS_FROM);
    LongVector sysTo = versions.longs(ColumnIds.SYS_TO);
    return versions
        .project(scan.columns())
        .filter(row -> !sysFrom.isNull(row) && scan.wants(sysFrom.get(row), sysTo.get(row)));
  }

  @Override
  public void lookup(List<Part> parts, Lookup lookup) {
    long delta = lookup.delta();
    boolean[] olderEnded = new boolean[lookup.size()];
    for (Part part : begunBy(parts, delta).reversed()) {
      lookup.seek(
          part.run(),
          (_, chunk) -> {
            long[] sysFrom = chunk.longs(ColumnIds.SYS_FROM);
            long[] since = chunk.longs(Part.SINCE);
            return (key, row) -> {
              boolean valid = !olderEnded[key] && sysFrom[row] > 0 && sysFrom[row] <= delta;
              olderEnded[key] |= since[row] <= delta;
              return valid ? row : -1;
            };
          });
    }
  }

  private static List<Part> begunBy(List<Part> parts, long delta) {
    return parts.stream().filter(part -> part.run().firstDelta() <= delta).toList();
  }

  /**
   * Merging all bounds the replaced rows in any read. A few large deltas put it off until their
   * rows are twice the oldest part's, or merges would cost more than the applies.
   */
  @Override
  public List<Part> overdue(List<Part> parts) {
    long newer = parts.isEmpty() ? 0 : weight(parts.subList(1, parts.size()));
    if (newer == 0) {
      return List.of();
    }
    Part oldest = parts.getFirst();
    double lateness = oldest.lateness();
    double due =
        deltasSinceAllMerged.get() >= lateness * MANY_DELTAS
            ? lateness / NEWER_SHARE
            : 2 * policy.patience();
    return newer >= due * oldest.weight() ? parts : List.of();
  }

  @Override
  public BatchCursor merge(List<Part> parts, Scan everything, boolean oldest) {
    Overridden older = overridden.before(parts.getFirst());
    overridden = older;
    if (oldest) {
      deltasSinceAllMerged.set(0);
    }
    BatchCursor versions = new MergedVersions(parts, everything, HeldBytes.UNCOUNTED);
    // With nothing older to end, deletes and SINCE have done their work.
    return oldest ? versions.map(batch -> withoutDeletes(batch.without(Part.SINCE))) : versions;
  }

  private static Batch withoutDeletes(Batch versions) {
    LongVector sysFrom = versions.longs(ColumnIds.SYS_FROM);
    LongVector sysTo = versions.longs(ColumnIds.SYS_TO);
    // A delete that has ended, even at delta 0, is kept neither as current nor in history.
    long[] ends = new long[versions.rows()];
    Arrays.setAll(ends, row -> sysFrom.isNull(row) ? 0 : sysTo.get(row));
    return versions.with(ColumnIds.SYS_TO, new LongVector(ends, ends.length));
  }
}
