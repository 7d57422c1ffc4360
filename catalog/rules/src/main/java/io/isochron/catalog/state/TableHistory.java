package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's old versions are, and how long they stay there.
 *
 * @param horizon versions with {@code sys_to} up to here are in the cold store, or truncated
 * @param floor the oldest delta that may be read, or 0
 * @param epoch counts the moves to the cold store that have ended. A move names its files after the
 *     epoch it began in and can be recorded only in that epoch, so a file of an earlier one that is
 *     not listed here never will be.
 * @param cold oldest first, with no overlap; deltas between two ranges ended no version
 * @param hotFor the {@code hot_history} policy, if any
 * @param retainFor the {@code retain_history} policy, if any
 * @param lingering how many deltas below the floor are still stored, for the reads that began
 *     before the policy raised it
 * @param arriving for each move of this epoch that takes several entries, its files so far
 */
public record TableHistory(
    long horizon,
    long floor,
    long epoch,
    List<ColdRange> cold,
    @Nullable Age hotFor,
    @Nullable Age retainFor,
    @Since(2) long lingering,
    @Since(2) Map<Long, List<ColdFile>> arriving) {

  /** A history that stores nothing below its floor, and with no move half recorded. */
  public TableHistory(
      long horizon,
      long floor,
      long epoch,
      List<ColdRange> cold,
      @Nullable Age hotFor,
      @Nullable Age retainFor) {
    this(horizon, floor, epoch, cold, hotFor, retainFor, 0, Map.of());
  }

  /** That of a new table. */
  public static TableHistory whole(@Nullable Age hotFor, @Nullable Age retainFor) {
    return new TableHistory(0, 0, 0, List.of(), hotFor, retainFor);
  }

  /** The oldest delta that is stored, or 0. Versions with {@code sys_to} up to here may be gone. */
  public long kept() {
    return floor - lingering;
  }

  public TableHistory withPolicies(@Nullable Age hot, @Nullable Age retain) {
    return new TableHistory(horizon, floor, epoch, cold, hot, retain, lingering, arriving);
  }

  /** This history with these marks, where they are higher, and without the ranges below them. */
  public TableHistory raisedTo(long newFloor, long newKept) {
    long higher = Math.max(floor, newFloor);
    long stored = Math.clamp(newKept, kept(), higher);
    List<ColdRange> ranges = cold.stream().filter(range -> range.through() > stored).toList();
    return new TableHistory(
        horizon, higher, epoch, ranges, hotFor, retainFor, higher - stored, arriving);
  }

  public TableHistory withRanges(List<ColdRange> ranges) {
    return new TableHistory(horizon, floor, epoch, ranges, hotFor, retainFor, lingering, arriving);
  }

  public TableHistory withArriving(long move, List<ColdFile> files) {
    Map<Long, List<ColdFile>> all = new TreeMap<>(arriving);
    all.put(move, files);
    return new TableHistory(horizon, floor, epoch, cold, hotFor, retainFor, lingering, all);
  }

  /** This history once a move has ended. */
  public TableHistory inNextEpoch(long newHorizon) {
    return new TableHistory(
        Math.max(horizon, newHorizon),
        floor,
        epoch + 1,
        cold,
        hotFor,
        retainFor,
        lingering,
        Map.of());
  }

  /** This history once every move of an epoch before a later one has been given up. */
  public TableHistory inEpoch(long later) {
    return new TableHistory(horizon, floor, later, cold, hotFor, retainFor, lingering, Map.of());
  }

  /** A read that begins now needs no version with {@code sys_to} up to here from an engine. */
  public long oldestHot() {
    return Math.max(horizon, floor);
  }

  /** Nor does a read that is running need any up to here, so the engines may drop those. */
  public long keptHot() {
    return Math.max(horizon, kept());
  }

  public long sum(ToLongFunction<ColdRange> measure) {
    return cold.stream().mapToLong(measure).sum();
  }

  /** The files whose records are here, and not in {@link #listings}. */
  public Stream<ColdFile> files() {
    return cold.stream().flatMap(range -> range.files().stream());
  }

  public Stream<ColdListing> listings() {
    return cold.stream().flatMap(range -> range.listings().stream());
  }

  /** This history as a backup holds it. */
  public TableHistory withFiles(long newFloor, List<ColdRange> ranges) {
    return new TableHistory(horizon, newFloor, epoch, ranges, hotFor, retainFor);
  }
}
