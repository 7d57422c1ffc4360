package io.isochron.backup;

import io.isochron.backup.IncrementFile.Offset;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.StreamRecord.Checkpoint;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A whole backup and the increments that follow it. Two runs may have gone on from one offset, at
 * once or because the first was damaged, so there may be several ways to a later one. They all give
 * the same deltas. One thread at a time.
 */
final class Chain {
  private static final String FOLDER = "chain-";
  private static final Pattern IN_FOLDER = Pattern.compile(FOLDER + "([1-9]\\d{0,8})(/.*)?");

  private static final String REACHED = "reached-";
  private static final Pattern MARK =
      Pattern.compile(REACHED + Offset.FORM + "_\\p{XDigit}{8}(?<part>\\.part)?");

  private final BackupLocation place;
  private final Contents base;

  /** In the order of their ends, and without those that have proved to be damaged. */
  private final List<IncrementFile> increments;

  /** How far runs have got, which shows if the last increments are lost. */
  private final Offset marked;

  /** Throws {@code DAMAGED} unless the whole backup is finished. */
  Chain(BackupLocation place) {
    this.place = place;
    base = place.contents();
    // Before the increments are listed, since a mark is written after its increment.
    marked =
        marks()
            .filter(it -> it.group("part") == null)
            .map(it -> Offset.of(it, 1))
            .max(Comparator.naturalOrder())
            .orElse(Offset.of(start()));
    increments = new ArrayList<>(incrementsIn(place));
  }

  /** Where a place's chains are, by number. The first is in the place itself. Never empty. */
  static NavigableMap<Integer, BackupLocation> allIn(BackupLocation root) {
    NavigableMap<Integer, BackupLocation> chains = new TreeMap<>(Map.of(1, root));
    root.names(FOLDER).stream()
        .map(IN_FOLDER::matcher)
        .filter(Matcher::matches)
        .forEach(
            name ->
                chains.computeIfAbsent(Integer.valueOf(name.group(1)), number -> in(root, number)));
    return chains;
  }

  static BackupLocation in(BackupLocation root, int number) {
    return root.within(FOLDER + number);
  }

  /** Whether no backup was ever finished there. With increments, a missing seal is damage. */
  static boolean isUnfinished(BackupLocation place) {
    return !place.isSealed() && incrementsIn(place).isEmpty();
  }

  static List<IncrementFile> incrementsIn(BackupLocation place) {
    return place.names(IncrementFile.PREFIX).stream()
        .flatMap(name -> IncrementFile.named(name).stream())
        .sorted(Comparator.comparing(IncrementFile::to))
        .toList();
  }

  /** The cluster whose chain a place has, unless every file that would say so is damaged. */
  static Optional<UUID> clusterOf(BackupLocation place) {
    return unlessDamaged(() -> place.contents().state().clusterId())
        .or(
            () ->
                incrementsIn(place).stream()
                    .flatMap(
                        it ->
                            unlessDamaged(() -> place.increment(it.blob()).from().cluster())
                                .stream())
                    .findFirst());
  }

  private static Optional<UUID> unlessDamaged(Supplier<UUID> read) {
    try {
      return Optional.of(read.get());
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Stream<Matcher> marks() {
    return place.names(REACHED).stream().map(MARK::matcher).filter(Matcher::matches);
  }

  /**
   * Marks the end of an increment. Its revision is left out, since no later run may get to that.
   */
  void noteReached(Offset end, String run) {
    Offset offset = new Offset(end.delta(), end.event(), 0);
    if (offset.compareTo(marked) > 0) {
      place.put(REACHED + offset + run, Bytes.EMPTY);
    }
  }

  /** Deletes the marks that a later one had passed when this chain was opened. */
  void deleteOldMarks() {
    marks()
        .filter(it -> Offset.of(it, 1).compareTo(marked) < 0)
        .forEach(it -> place.delete(it.group()));
  }

  BackupLocation place() {
    return place;
  }

  Contents base() {
    return base;
  }

  StreamPosition start() {
    return StreamPosition.of(base.state());
  }

  /** The furthest that any increment has gone, whether or not a way leads to it. */
  Offset end() {
    return increments.isEmpty()
        ? marked
        : Collections.max(List.of(marked, increments.getLast().to()));
  }

  boolean reachesItsEnd() {
    return endOf(wayTo(_ -> false)).equals(end());
  }

  Offset endOf(List<IncrementFile> way) {
    return way.isEmpty() ? Offset.of(start()) : way.getLast().to();
  }

  /** In words. */
  String deltas() {
    long first = start().delta();
    return first == end().delta()
        ? "delta " + first
        : "deltas %d to %d".formatted(first, end().delta());
  }

  /** The increments that lead to the first offset that is wanted, or else as far as any do. */
  List<IncrementFile> wayTo(Predicate<Offset> isWanted) {
    Offset start = Offset.of(start());
    Map<Offset, IncrementFile> reachedBy = new HashMap<>();
    Offset reached = start;
    for (IncrementFile file : increments) {
      boolean follows = file.from().equals(start) || reachedBy.containsKey(file.from());
      if (follows && !isWanted.test(reached) && file.to().compareTo(reached) > 0) {
        reachedBy.put(file.to(), file);
        reached = file.to();
      }
    }
    List<IncrementFile> way = new ArrayList<>();
    for (IncrementFile file; (file = reachedBy.get(reached)) != null; reached = file.from()) {
      way.add(file);
    }
    return way.reversed();
  }

  /** Where a way ends, and the last checkpoint on it. */
  record Tip(Offset offset, StreamPosition position, Checkpoint checkpoint) {}

  Tip tipOf(List<IncrementFile> way) {
    if (way.isEmpty()) {
      return new Tip(Offset.of(start()), start(), Checkpoint.of(base.state()));
    }
    Increment last = open(way.getLast());
    return new Tip(way.getLast().to(), last.to(), (Checkpoint) last.last().records().getLast());
  }

  /** Throws {@code DAMAGED} unless the file is whole, and is what its name says. */
  Increment open(IncrementFile file) {
    Increment increment = place.increment(file.blob());
    if (!increment.from().cluster().equals(start().cluster())
        || !file.from().isAt(increment.from())
        || !file.to().isAt(increment.to())) {
      throw SqlState.DAMAGED.error(
          "the backup in %s is damaged: its file %s was renamed, or is of another cluster"
              .formatted(place, file.blob().name()));
    }
    return increment;
  }

  /** No later way leads through this increment. Rethrows any failure but damage. */
  void passOver(IncrementFile file, IsochronException failure) {
    if (failure.state() != SqlState.DAMAGED) {
      throw failure;
    }
    passOver(file);
  }

  void passOver(IncrementFile file) {
    increments.remove(file);
  }
}
