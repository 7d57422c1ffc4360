package io.isochron.engine.rows;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.FoundRows;
import io.isochron.core.batch.StoredRow;
import io.isochron.engine.Scan;
import io.isochron.engine.ValidityBounds;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A copy's runs at one moment, and how to read them.
 *
 * @param current oldest first, each of later deltas than those before it. Here a version lasts
 *     until its key's next entry, and a span that has moved to history looks like a deletion.
 * @param history replaced versions, each with its own SYS_TO
 */
public record Runs(List<Run> current, List<Run> history) {
  public static final Runs NONE = new Runs(List.of(), List.of());

  /** One current run, or none if it is empty, in which case it is released. */
  public static Runs of(Run run) {
    if (run.footer().entries() == 0) {
      run.release();
      return NONE;
    }
    return new Runs(List.of(run), List.of());
  }

  List<Run> all() {
    List<Run> both = new ArrayList<>(history);
    both.addAll(current);
    return both;
  }

  Runs only(Predicate<Run> wanted) {
    return new Runs(only(current, wanted), only(history, wanted));
  }

  private static List<Run> only(List<Run> runs, Predicate<Run> wanted) {
    List<Run> kept = new ArrayList<>(runs);
    kept.removeIf(wanted.negate());
    return kept;
  }

  /** These runs, with some neighbours replaced by what their merge gave. With none, it is added. */
  Runs replacing(List<Run> inputs, Runs outputs) {
    return new Runs(
        replace(current, inputs, outputs.current), replace(history, inputs, outputs.history));
  }

  private static List<Run> replace(List<Run> runs, List<Run> inputs, List<Run> outputs) {
    int place = inputs.isEmpty() ? -1 : runs.indexOf(inputs.getFirst());
    List<Run> result = new ArrayList<>(runs);
    result.removeAll(inputs);
    result.addAll(place < 0 ? result.size() : place, outputs);
    return result;
  }

  void retain() {
    current.forEach(Run::retain);
    history.forEach(Run::retain);
  }

  public void release() {
    current.forEach(Run::release);
    history.forEach(Run::release);
  }

  /** About what the current rows take. */
  public long currentBytes() {
    long bytes = current.stream().mapToLong(run -> run.footer().bytes()).sum();
    return (long)
        (bytes * KeySample.currentRows(current) / Math.max(1, MergePolicy.entries(current)));
  }

  List<StoredRow> lookup(long delta, BytesVector keys) {
    Probe probe = new Probe(delta);
    return FoundRows.inTurn(
        keys.size(),
        key -> {
          probe.aimAt(keys.get(key));
          return lookup(probe);
        });
  }

  private StoredRow lookup(Probe probe) {
    Run.Entry newest = null;
    for (int i = current.size() - 1; newest == null && i >= 0; i--) {
      newest = find(current.get(i), probe);
    }
    if (newest != null && newest.row().exists()) {
      return newest.row();
    }
    for (Run run : history) {
      Run.Entry replaced = find(run, probe);
      if (replaced != null && replaced.sysTo() > probe.delta()) {
        return replaced.row();
      }
    }
    return StoredRow.ABSENT;
  }

  private static Run.@Nullable Entry find(Run run, Probe probe) {
    return run.matters(probe.delta(), probe.delta()) ? run.find(probe) : null;
  }

  /** The runs that a scan must read. No run ends a version in a newer one. */
  Runs neededFor(Scan scan) {
    long firstFrom = ValidityBounds.of(scan).firstFrom();
    return only(
        run ->
            run.matters(scan.first(), scan.last())
                && run.footer().maxFrom() >= firstFrom
                && run.overlaps(scan.keys()));
  }

  BatchCursor scan(Scan scan) {
    // A run from before a scan of changes has only versions that a later entry may have ended.
    List<Run> older =
        scan.changedOnly()
            ? only(current, run -> run.footer().maxFrom() <= scan.first())
            : List.of();
    List<List<Run>> merges = new ArrayList<>();
    if (scan.ordered()) {
      merges.add(all());
    } else {
      merges.add(current);
      history.forEach(run -> merges.add(List.of(run)));
    }
    boolean withKeys = scan.returns(ColumnIds.KEY);
    Iterator<List<Run>> rest = merges.iterator();
    return new EntryBatches(
        scan,
        () -> rest.hasNext() ? new RunMerge(rest.next(), older, scan.keys(), withKeys) : null);
  }
}
