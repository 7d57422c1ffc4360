package io.isochron.catalog.history;

import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Locks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a label among all the segments in a few page reads. Its runs cover 1, 4, 16 or more
 * segments, and four alike are merged, as a counter carries. They follow from the segments, so a
 * member makes its own. One thread at a time changes it, while any may look.
 */
final class LabelIndex {
  private static final Logger LOG = LoggerFactory.getLogger(LabelIndex.class);
  private static final int FAN_IN = 4;

  private final Disk disk;

  /** Held to look, and to take a run out before its file is deleted. */
  private final ReentrantLock lock = new ReentrantLock();

  private final List<LabelRun> runs = new ArrayList<>();

  LabelIndex(Disk disk) {
    this.disk = disk;
  }

  /** The index of these segments, from the files that are whole and otherwise made anew. */
  static LabelIndex restore(Disk disk, List<Segment<DeltaRecord>> segments) {
    LabelIndex index = new LabelIndex(disk);
    List<String> files = disk.list();
    for (int from = 0; from < segments.size(); ) {
      LabelRun run = index.widest(from, segments.size(), files);
      index.add(
          run != null
              ? run
              : LabelRun.of(disk, from, segments.get(from).read(0, Integer.MAX_VALUE)));
      from = index.runs.getLast().from() + index.runs.getLast().segments();
    }
    List<String> kept = index.runs.stream().map(LabelRun::name).toList();
    files.stream()
        .filter(file -> file.startsWith(LabelRun.PREFIX) && !kept.contains(file))
        .forEach(disk::delete);
    return index;
  }

  private @Nullable LabelRun widest(int from, int segments, List<String> files) {
    for (int width = 1 << 30; width > 0; width /= FAN_IN) {
      if (width <= segments - from && files.contains(LabelRun.name(from, width))) {
        try {
          return LabelRun.verify(disk, from, width);
        } catch (IsochronException e) {
          if (e.state() != SqlState.DAMAGED) {
            throw e;
          }
          LOG.info("Indexing some labels again: {}", e.getMessage());
        }
      }
    }
    return null;
  }

  /** Adds the run of the next segments, and does the merges that are then due. */
  void add(LabelRun run) {
    Locks.holding(lock, () -> runs.add(run));
    while (runs.size() >= FAN_IN
        && runs.get(runs.size() - FAN_IN).segments() == runs.getLast().segments()) {
      List<LabelRun> alike = List.copyOf(runs.subList(runs.size() - FAN_IN, runs.size()));
      LabelRun merged = LabelRun.merge(alike);
      Locks.holding(
          lock,
          () -> {
            runs.subList(runs.size() - FAN_IN, runs.size()).clear();
            runs.add(merged);
          });
      alike.forEach(input -> disk.delete(input.name()));
    }
  }

  /** The deltas that may have this label. */
  List<Long> candidates(String label) {
    long hash = LabelRun.Label.hash(label);
    List<Long> deltas = new ArrayList<>();
    Locks.holding(lock, () -> runs.forEach(run -> deltas.addAll(run.deltas(hash))));
    return deltas;
  }
}
