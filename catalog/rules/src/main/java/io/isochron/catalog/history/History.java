package io.isochron.catalog.history;

import io.isochron.catalog.history.Segment.Series;
import io.isochron.catalog.machine.Labels;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.core.bytes.Since;
import io.isochron.core.disk.Disk;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The catalog's deltas, events and changes of definitions, in order. Thread-safe; reads may wait
 * for the disk.
 *
 * <p>Recent ones are in the heap and in snapshots. Each full run of older ones is a {@link
 * Segment}, which has the same contents on every member, so that any can replace another's.
 */
public final class History implements Labels {
  /** The deltas in one file, unless a test asks for fewer. */
  public static final int SEGMENT_DELTAS = 16_384;

  /** An event may take this many times the bytes of a delta, so a file holds fewer. */
  private static final int DELTAS_AN_EVENT = 16;

  private static final int MOST_RECENT_EVENTS = 4096;

  /** What a snapshot holds of the history: how many files there are, and what comes after them. */
  public record Image(
      int segments,
      List<DeltaRecord> recent,
      @Since(2) int eventSegments,
      @Since(2) List<EventRecord> recentEvents,
      @Since(3) int definitionSegments,
      @Since(3) List<DefinitionPiece> recentDefinitions) {}

  /** One of the files of deltas, of events or of definitions. */
  public record File(String series, int number) {
    @Override
    public String toString() {
      return series + "-" + number;
    }
  }

  /** Where a missing or damaged file comes from. It may block. */
  @FunctionalInterface
  public interface Source {
    /** As {@link History#contents} gives it. */
    byte[] fetch(File file, int from);
  }

  /** The labels are those of the recent deltas. The index has the others. */
  private record View(
      SegmentedLog<DeltaRecord> deltas,
      LabelIndex index,
      PSortedMap<String, DeltaRecord> labels,
      SegmentedLog<EventRecord> events,
      SegmentedLog<DefinitionPiece> definitions) {
    View plus(DeltaRecord delta) {
      String label = delta.label();
      return new View(
          deltas.plus(delta),
          index,
          label == null ? labels : labels.plus(label, delta),
          events,
          definitions);
    }
  }

  private final Disk disk;
  private volatile View view;
  private volatile DeltaGaps gaps = DeltaGaps.NONE;

  /** Starts empty, whatever the disk holds. One thread may add while another spills. */
  public History(Disk disk, int segmentDeltas) {
    this.disk = disk;
    view =
        new View(
            SegmentedLog.empty(disk, Series.DELTAS, segmentDeltas),
            new LabelIndex(disk),
            TreePMap.empty(),
            SegmentedLog.empty(disk, Series.EVENTS, Math.ceilDiv(segmentDeltas, DELTAS_AN_EVENT)),
            SegmentedLog.empty(
                disk, Series.DEFINITIONS, Math.ceilDiv(segmentDeltas, DELTAS_AN_EVENT)));
  }

  /** Says which numbers no delta has. It must precede the deltas that follow a gap. */
  public void skip(DeltaGaps skipped) {
    gaps = skipped;
  }

  public synchronized void add(DeltaRecord delta) {
    view = view.plus(delta);
  }

  public synchronized void add(EventRecord event) {
    view =
        new View(view.deltas, view.index, view.labels, view.events.plus(event), view.definitions);
  }

  /** Keeps what the entry that made an event, as its first, did to the definitions. */
  public synchronized void addDefinitions(EventRecord first, byte[] redefinition) {
    SegmentedLog<DefinitionPiece> all = view.definitions;
    for (DefinitionPiece piece : DefinitionPiece.cut(first, redefinition)) {
      all = all.plus(piece);
    }
    view = new View(view.deltas, view.index, view.labels, view.events, all);
  }

  /** What {@link #addDefinitions} was given for an event; empty if nothing. */
  public byte[] definitionsOf(long event) {
    return DefinitionPiece.join(view.definitions, event);
  }

  /** The same for up to {@code limit} events after one, of those that have any. */
  public SortedMap<Long, byte[]> definitionsAfter(long event, int limit) {
    return DefinitionPiece.join(view.definitions, event + 1, Long.MAX_VALUE, limit);
  }

  public Image image() {
    View now = view;
    return new Image(
        now.deltas.files().size(),
        now.deltas.recent(),
        now.events.files().size(),
        now.events.recent(),
        now.definitions.files().size(),
        now.definitions.recent());
  }

  /** One entry can make many events, so they may not wait for the usual snapshot. */
  public boolean needsSpill() {
    return Math.max(view.events.recent().size(), view.definitions.recent().size())
        > MOST_RECENT_EVENTS;
  }

  /** Moves every full run of recent records to a durable file, and describes the result. */
  public Image spill() {
    View before = view;
    SegmentedLog<DeltaRecord> deltas =
        before.deltas.spilled((full, number) -> before.index.add(LabelRun.of(disk, number, full)));
    SegmentedLog<EventRecord> events = before.events.spilled((_, _) -> {});
    SegmentedLog<DefinitionPiece> definitions = before.definitions.spilled((_, _) -> {});
    boolean labelsMoved = deltas.files().size() > before.deltas.files().size();
    synchronized (this) {
      SegmentedLog<DeltaRecord> now = view.deltas.withFilesOf(deltas);
      view =
          new View(
              now,
              view.index,
              labelsMoved ? labels(now) : view.labels,
              view.events.withFilesOf(events),
              view.definitions.withFilesOf(definitions));
    }
    return image();
  }

  private static PSortedMap<String, DeltaRecord> labels(SegmentedLog<DeltaRecord> deltas) {
    PSortedMap<String, DeltaRecord> labels = TreePMap.empty();
    for (DeltaRecord delta : deltas.recent()) {
      labels = delta.label() == null ? labels : labels.plus(delta.label(), delta);
    }
    return labels;
  }

  /** Becomes what a snapshot describes, verifying each file and fetching those that fail. */
  public void restore(Image image, Source source) {
    SegmentedLog<DeltaRecord> deltas =
        view.deltas.restored(image.segments(), image.recent(), source);
    view =
        new View(
            deltas,
            LabelIndex.restore(disk, deltas.files()),
            labels(deltas),
            view.events.restored(image.eventSegments(), image.recentEvents(), source),
            view.definitions.restored(
                image.definitionSegments(), image.recentDefinitions(), source));
  }

  /** As {@link #contents}, but needs no restored history. */
  public static byte[] read(Disk disk, File file, int from) {
    return read(disk, Series.of(file), file.number(), from);
  }

  private static <T> byte[] read(Disk disk, Series<T> series, int number, int from) {
    Segment<T> segment = Segment.verify(disk, series, number);
    return series.toMessage(
        series.oneMessage(Integer.MAX_VALUE, (taken, more) -> segment.read(from + taken, more)));
  }

  /** One message of what a file holds from a record on, or will hold after the next spill. */
  public byte[] contents(File file, int from) {
    View now = view;
    return Stream.<SegmentedLog<?>>of(now.events, now.definitions)
        .filter(it -> it.series().name().equals(file.series()))
        .findAny()
        .orElse(now.deltas)
        .contents(file.number(), from);
  }

  /** Up to {@code limit} deltas after a number, in order. */
  public List<DeltaRecord> after(long delta, int limit) {
    return view.deltas.after(gaps.countUpTo(delta), limit);
  }

  /** As {@link #after}, but it may end early so as to fit a message. */
  public List<DeltaRecord> oneMessageAfter(long delta, int limit) {
    return view.deltas.oneMessageAfter(gaps.countUpTo(Math.max(0, delta)), limit);
  }

  /** Up to {@code limit} events after one, in order. */
  public List<EventRecord> eventsAfter(long event, int limit) {
    return view.events.after(event, limit);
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
    return view.deltas.lastBy(time);
  }
}
