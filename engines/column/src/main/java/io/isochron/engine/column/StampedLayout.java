package io.isochron.engine.column;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.LongVector;
import io.isochron.engine.DeltaGroup;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.DeltaColumn;
import io.isochron.engine.columns.HeapAllowance;
import io.isochron.engine.columns.HeldBytes;
import io.isochron.engine.columns.Layout;
import io.isochron.engine.columns.Lookup;
import io.isochron.engine.columns.MergePolicy;
import io.isochron.engine.columns.Picked;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.RunStore;
import io.isochron.engine.columns.SideFile;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Segments in which each row knows its own life, so that each can be read without the others. */
final class StampedLayout implements Layout<Segment> {

  /**
   * While memory is short, a segment is rewritten once its unsaved stamps take a byte for so many
   * rows.
   */
  private static final int ROWS_A_STAMP_BYTE = 4;

  private final HeapAllowance budget;
  private final MergePolicy policy;
  private final StampFiles stampFiles;

  StampedLayout(RunStore store) {
    budget = store.budget();
    policy = store.policy();
    stampFiles = new StampFiles(store.files());
  }

  @Override
  public Segment piece(Run run) {
    return Segment.of(run, budget);
  }

  @Override
  public Apply<Segment> apply(long delta, List<Segment> segments) {
    DeltaColumn sysFrom = new DeltaColumn(delta);
    return stamping(
        delta,
        segments,
        (stamper, changes) -> {
          stamper.stamp(delta, changes.keys());
          return changes.with(ColumnIds.SYS_FROM, sysFrom.of(changes.rows()));
        });
  }

  @Override
  public Apply<Segment> apply(DeltaGroup group, List<Segment> segments) {
    return stamping(
        group.first(),
        segments,
        (stamper, changes) -> {
          stamper.stamp(group.since(), changes.keys());
          return changes;
        });
  }

  /** An apply from a delta on, whose function stamps for some changes and gives them SYS_FROM. */
  private static Apply<Segment> stamping(
      long first, List<Segment> segments, BiFunction<Stamper, Batch, Batch> stamp) {
    Stamper stamper = new Stamper(segments);
    return new Apply<>() {
      @Override
      public Picked accept(Batch changes) {
        LongVector ops = changes.longs(ColumnIds.OP);
        return Picked.within(
            stamp.apply(stamper, changes).without(ColumnIds.OP),
            ops,
            ColumnIds.UPSERT,
            ColumnIds.UPSERT);
      }

      @Override
      public List<Segment> finish(List<Segment> now) {
        return reconcile(stamper.finish(), now, first);
      }
    };
  }

  /** Takes a delta's stamps to the present segments, some of which replace those it stamped. */
  private static List<Segment> reconcile(List<Segment> stamped, List<Segment> now, long delta) {
    if (stamped.stream()
        .map(Segment::run)
        .toList()
        .equals(now.stream().map(Segment::run).toList())) {
      return stamped;
    }
    List<Segment> updated =
        carryOver(
            stamped.stream().filter(segment -> in(now, segment).isEmpty()).toList(),
            delta - 1,
            now.stream().filter(segment -> in(stamped, segment).isEmpty()).toList());
    return now.stream().map(it -> in(stamped, it).or(() -> in(updated, it)).orElseThrow()).toList();
  }

  private static List<Segment> carryOver(List<Segment> inputs, long delta, List<Segment> outputs) {
    List<Segment> updated = outputs;
    for (Segment input : inputs) {
      updated = Stamper.carryOver(input, delta, updated);
    }
    return updated;
  }

  private static Optional<Segment> in(List<Segment> segments, Segment like) {
    return segments.stream().filter(segment -> segment.run().equals(like.run())).findFirst();
  }

  @Override
  public List<BatchCursor> scan(
      List<Segment> segments, Scan scan, long applied, LongConsumer memory) {
    return segments.stream()
        .filter(segment -> segment.run().mayBeValid(scan.first(), scan.last()))
        .map(segment -> segment.scan(scan, memory))
        .toList();
  }

  @Override
  public void lookup(List<Segment> segments, Lookup lookup) {
    segments.reversed().stream()
        .filter(segment -> segment.run().mayBeValid(lookup.delta(), lookup.delta()))
        .forEach(segment -> segment.lookup(lookup));
  }

  /** An ended row costs a scan a quarter of a live one, so two for each slow it by half. */
  @Override
  public List<Segment> overdue(List<Segment> segments) {
    boolean memoryIsShort = budget.isOverdrawn();
    return segments.stream()
        .filter(
            segment ->
                segment.ended() >= 2 * policy.patience() * segment.weight()
                    || memoryIsShort
                        && segment.stamps().unsavedBytes()
                            > segment.run().rows() / ROWS_A_STAMP_BYTE)
        .limit(1)
        .toList();
  }

  @Override
  public BatchCursor merge(List<Segment> segments, Scan everything, boolean oldest) {
    return KeyMerge.versions(scan(segments, everything, everything.last(), HeldBytes.UNCOUNTED));
  }

  @Override
  public Segment catchUp(Segment merged, List<Segment> inputs, long delta) {
    return carryOver(inputs, delta, List.of(merged)).getFirst();
  }

  @Override
  public void save(
      List<Segment> segments, long applied, List<SideFile> saved, Consumer<List<SideFile>> commit) {
    stampFiles.save(segments, applied, saved, commit);
  }

  @Override
  public List<Segment> load(List<Run> runs, List<SideFile> saved) {
    return stampFiles.load(runs.stream().map(this::piece).toList(), saved);
  }
}
