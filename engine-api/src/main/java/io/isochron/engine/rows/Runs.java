package io.isochron.engine.rows;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Hash;
import io.isochron.engine.Lives;
import io.isochron.engine.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A copy's runs at one moment, and how to read them.
 *
 * @param current oldest first, each of later deltas than those before it. Here a version lasts
 *     until its key's next entry, and a span that has moved to history looks like a deletion.
 * @param history replaced versions, each with its own SYS_TO
 */
record Runs(List<Run> current, List<Run> history) {
  static final Runs NONE = new Runs(List.of(), List.of());

  /** Seeking a key costs about as much as passing this many entries. */
  private static final int SEEK_COST = 4;

  List<Run> all() {
    return concat(current, history);
  }

  static List<Run> concat(List<Run> first, List<Run> second) {
    List<Run> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  Runs only(Predicate<Run> wanted) {
    return new Runs(
        current.stream().filter(wanted).toList(), history.stream().filter(wanted).toList());
  }

  /** These runs, with some neighbours replaced by what their merge gave. */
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

  /** Retains every run, or none. */
  boolean retain() {
    List<Run> runs = all();
    for (int i = 0; i < runs.size(); i++) {
      if (!runs.get(i).retain()) {
        runs.subList(0, i).forEach(Run::release);
        return false;
      }
    }
    return true;
  }

  void release() {
    current.forEach(Run::release);
    history.forEach(Run::release);
  }

  List<StoredRow> lookup(long delta, BytesVector keys) {
    List<RunCursor> newestFirst = current.reversed().stream().map(RunCursor::new).toList();
    List<RunCursor> replaced = history.stream().map(RunCursor::new).toList();
    List<StoredRow> rows = new ArrayList<>(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      rows.add(lookup(delta, keys.get(row), newestFirst, replaced));
    }
    return rows;
  }

  private static StoredRow lookup(
      long delta, byte[] key, List<RunCursor> newestFirst, List<RunCursor> replaced) {
    long hash = Hash.of(key);
    for (RunCursor cursor : newestFirst) {
      if (cursor.find(key, hash, delta)) {
        if (cursor.deletion) {
          break;
        }
        return cursor.row();
      }
    }
    for (RunCursor cursor : replaced) {
      if (cursor.find(key, hash, delta) && cursor.to > delta) {
        return cursor.row();
      }
    }
    return StoredRow.ABSENT;
  }

  BatchCursor scan(Scan scan) {
    // No run ends a version in a newer one, so those that are too old can be left out.
    long firstFrom = Lives.of(scan).firstFrom();
    Runs useful = only(run -> run.footer().maxFrom() >= firstFrom);
    return scan.changedOnly() ? useful.changes(scan) : useful.merged(scan);
  }

  private BatchCursor changes(Scan scan) {
    List<Run> older =
        current.stream().takeWhile(run -> run.footer().maxFrom() <= scan.first()).toList();
    List<Run> recent = concat(current.subList(older.size(), current.size()), history);

    return SEEK_COST * entries(recent) < entries(older)
        ? new EntryBatches(scan, List.of(new ChangedKeys(scan, recent, older)).iterator())
        : merged(scan);
  }

  private static long entries(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.footer().entries()).sum();
  }

  private BatchCursor merged(Scan scan) {
    List<List<Run>> merges = new ArrayList<>();
    if (scan.ordered()) {
      merges.add(all());
    } else {
      merges.add(current);
      history.forEach(run -> merges.add(List.of(run)));
    }
    return new EntryBatches(
        scan, merges.stream().map(runs -> new RunMerge(runs, scan.keys())).iterator());
  }
}
