package io.isochron.catalog.history;

import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's deltas, in order. Thread-safe; reads may wait for the disk.
 *
 * <p>Recent deltas are in the heap and in snapshots. Each full run of older ones is a {@link
 * Segment}, which has the same contents on every member, so that any can replace another's.
 */
public final class History implements Labels {
  /** The deltas in one file, unless a test asks for fewer. */
  public static final int SEGMENT_DELTAS = 16_384;

  /** What a snapshot holds of the history: how many files there are, and the deltas after them. */
  public record Image(int segments, List<DeltaRecord> recent) {}

  /** Where a missing or damaged file comes from. It may block. */
  @FunctionalInterface
  public interface Source {
    List<DeltaRecord> segment(int number);
  }

  private record View(
      PVector<Segment> segments,
      LabelIndex index,
      PVector<DeltaRecord> recent,
      PSortedMap<String, DeltaRecord> labels) {
    static View of(PVector<Segment> segments, LabelIndex index, List<DeltaRecord> recent) {
      View view = new View(segments, index, TreePVector.empty(), TreePMap.empty());
      for (DeltaRecord delta : recent) {
        view = view.plus(delta);
      }
      return view;
    }

    View plus(DeltaRecord delta) {
      String label = delta.label();
      return new View(
          segments, index, recent.plus(delta), label == null ? labels : labels.plus(label, delta));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(History.class);

  private final Disk disk;
  private final int segmentDeltas;
  private volatile View view;

  /** Starts empty, whatever the disk holds. One thread may add while another spills. */
  public History(Disk disk, int segmentDeltas) {
    this.disk = disk;
    this.segmentDeltas = segmentDeltas;
    view = View.of(TreePVector.empty(), new LabelIndex(disk), List.of());
  }

  public synchronized void add(DeltaRecord delta) {
    view = view.plus(delta);
  }

  public Image image() {
    View now = view;
    return new Image(now.segments().size(), now.recent());
  }

  /** Moves every full run of recent deltas to a durable file, and describes the result. */
  public Image spill() {
    View before = view;
    List<DeltaRecord> recent = new ArrayList<>(before.recent());
    PVector<Segment> segments = before.segments();
    for (; recent.size() >= segmentDeltas; recent = recent.subList(segmentDeltas, recent.size())) {
      List<DeltaRecord> full = recent.subList(0, segmentDeltas);
      int number = segments.size();
      segments = segments.plus(Segment.write(disk, number, full));
      before.index().add(LabelRun.of(disk, number, full));
    }
    if (segments.size() > before.segments().size()) {
      replace(before, View.of(segments, before.index(), recent));
    }
    return image();
  }

  /** Puts one view in the place of another, keeping the deltas that were added since. */
  private synchronized void replace(View before, View after) {
    PVector<DeltaRecord> recent = view.recent();
    View next = after;
    for (int i = before.recent().size(); i < recent.size(); i++) {
      next = next.plus(recent.get(i));
    }
    view = next;
  }

  /** Becomes what a snapshot describes, verifying each file and fetching those that fail. */
  public void restore(Image image, Source source) {
    PVector<Segment> segments = TreePVector.empty();
    for (int number = 0; number < image.segments(); number++) {
      try {
        segments = segments.plus(Segment.verify(disk, number));
      } catch (IsochronException e) {
        if (e.state() != SqlState.DAMAGED) {
          throw e;
        }
        LOG.info("Fetching a file of the history from another member: {}", e.getMessage());
        segments = segments.plus(Segment.write(disk, number, source.segment(number)));
      }
    }
    view = View.of(segments, LabelIndex.restore(disk, segments), image.recent());
  }

  /** What a file holds, for another member that lacks it. Needs no restored history. */
  public static List<DeltaRecord> readSegment(Disk disk, int number) {
    return Segment.verify(disk, number).read(0, Integer.MAX_VALUE);
  }

  /** What a file holds, or will hold after the next spill. */
  public List<DeltaRecord> segment(int number) {
    List<DeltaRecord> deltas = after((long) number * segmentDeltas, segmentDeltas);
    if (deltas.size() < segmentDeltas) {
      throw SqlState.UNAVAILABLE.error("this member's history does not yet fill file " + number);
    }
    return deltas;
  }

  /** Up to {@code limit} deltas after one, in order. */
  public List<DeltaRecord> after(long delta, int limit) {
    View now = view;
    long spilled = (long) now.segments().size() * segmentDeltas;
    long last = spilled + now.recent().size();
    long start = Math.clamp(delta, 0, last);
    List<DeltaRecord> found = new ArrayList<>();
    for (long at = start; found.size() < limit && at < last; at = start + found.size()) {
      if (at < spilled) {
        found.addAll(
            now.segments()
                .get((int) (at / segmentDeltas))
                .read((int) (at % segmentDeltas), limit - found.size()));
      } else {
        found.add(now.recent().get((int) (at - spilled)));
      }
    }
    return found;
  }

  @Override
  public Optional<DeltaRecord> labelled(String label) {
    View now = view;
    return Optional.ofNullable(now.labels().get(label))
        .or(
            () ->
                now.index().candidates(label).stream()
                    .flatMap(delta -> after(delta - 1, 1).stream())
                    .filter(delta -> label.equals(delta.label()))
                    .findFirst());
  }

  /** The last delta committed at or before a time. */
  public Optional<DeltaRecord> lastBy(Instant time) {
    View now = view;
    return Segment.lastBy(now.recent(), DeltaRecord::committedAt, time)
        .or(
            () ->
                Segment.lastBy(now.segments(), Segment::firstCommit, time)
                    .flatMap(segment -> segment.lastBy(time)));
  }
}
