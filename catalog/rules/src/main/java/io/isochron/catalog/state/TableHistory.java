package io.isochron.catalog.state;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.Since;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's old versions are, and how long they stay there.
 *
 * @param horizon versions with {@code sys_to} up to here are in the cold store, or truncated
 * @param floor every delta from here on may be read; 0 at first
 * @param epoch counts the moves of the horizon that have ended. A move names its files after the
 *     epoch it began in and can be recorded only in that epoch, so a file of an earlier one that is
 *     not listed here never will be.
 * @param cold oldest first, with no overlap; deltas between two ranges ended no version that is
 *     still needed
 * @param hotFor the {@code hot_history} policy, if any
 * @param retainFor the {@code retain_history} policy, if any
 * @param lingering how many deltas below the floor are still stored, for the reads that began
 *     before the policy raised it
 * @param arriving for each move of this epoch that takes several entries, its files so far
 * @param snapshots oldest first. Each closes a <i>period</i>: a read of earlier deltas needs no
 *     later range. They only repeat versions, so any of them can be done without.
 * @param passesTags whether {@code keep_between_tags} is false
 * @param tagged the deltas below the floor that tags keep readable, ascending. One that has left
 *     this list never returns.
 * @param compaction as {@code epoch} and {@code arriving}, for the moves that only write cold
 *     history again. So neither kind of move ever makes the other begin anew.
 */
public record TableHistory(
    long horizon,
    long floor,
    long epoch,
    List<ColdRange> cold,
    @Nullable Age hotFor,
    @Nullable Age retainFor,
    @Since(2) long lingering,
    @Since(2) Map<Long, List<ColdFile>> arriving,
    @Since(3) List<ColdRange> snapshots,
    @Since(3) boolean passesTags,
    @Since(3) List<Long> tagged,
    @Since(3) Compaction compaction) {
  /** No move of a horizon reaches this epoch, even after a recovery. */
  private static final long FIRST_COMPACTION_EPOCH = 100_000_000_000_000_000L;

  /**
   * How many compacting moves have ended, and the files so far of those that are being recorded.
   */
  public record Compaction(long ended, Map<Long, List<ColdFile>> arriving) {}

  /** A history that stores nothing below its floor, and with no move half recorded. */
  public TableHistory(
      long horizon,
      long floor,
      long epoch,
      List<ColdRange> cold,
      @Nullable Age hotFor,
      @Nullable Age retainFor) {
    this(
        horizon,
        floor,
        epoch,
        cold,
        hotFor,
        retainFor,
        0,
        Map.of(),
        List.of(),
        false,
        List.of(),
        new Compaction(0, Map.of()));
  }

  /** That of a new table. */
  public static TableHistory whole(@Nullable Age hotFor, @Nullable Age retainFor) {
    return new TableHistory(0, 0, 0, List.of(), hotFor, retainFor);
  }

  /** Every delta from here on is stored. Of the earlier ones, only the {@link #tagged} are. */
  public long kept() {
    return floor - lingering;
  }

  /** The oldest delta that is stored, or 0. Versions with {@code sys_to} up to here may be gone. */
  public long oldestStored() {
    return orOldestTagged(kept());
  }

  /** The oldest delta at which a read may begin now, or 0. */
  public long oldestReadable() {
    return orOldestTagged(floor);
  }

  private long orOldestTagged(long delta) {
    return tagged.isEmpty() ? delta : Math.min(delta, tagged.getFirst());
  }

  /** Whether a read at a delta may begin now. */
  public boolean isReadable(long delta) {
    return delta >= floor || isTagged(delta);
  }

  /** Whether a read at a delta that has begun can go on. */
  public boolean isStored(long delta) {
    return delta >= kept() || isTagged(delta);
  }

  private boolean isTagged(long delta) {
    return Collections.binarySearch(tagged, delta) >= 0;
  }

  /** A read that begins now needs no version with {@code sys_to} up to here from an engine. */
  public long oldestHot() {
    return Math.max(horizon, oldestReadable());
  }

  /** Nor does a read that is running need any up to here, so the engines may drop those. */
  public long keptHot() {
    return Math.max(horizon, oldestStored());
  }

  /**
   * What a range or a snapshot would keep if it were written now, or null if that is everything. Of
   * the tags up to {@code after}, the last sees every version in it that the others do.
   */
  public @Nullable Thinning thinningOf(long after, long through) {
    if (after >= kept() || oldestStored() == kept()) {
      return null;
    }
    long below = Math.min(through, kept());
    int first = Math.max(0, countUpTo(tagged, it -> it, after) - 1);
    int end = countUpTo(tagged, it -> it, Math.max(after, below - 1));
    return new Thinning(
        after == through ? ColumnIds.CURRENT : below, List.copyOf(tagged.subList(first, end)));
  }

  /** The ranges that may hold a version which ended after one delta, and by another. */
  public List<ColdRange> rangesWithin(long after, long through) {
    int first = countUpTo(cold, ColdRange::through, after);
    int end = after < through ? countUpTo(cold, ColdRange::after, through - 1) : first;
    return cold.subList(first, end);
  }

  /** The snapshot that closes the period of a delta, unless that is still open. */
  public Optional<ColdRange> snapshotClosing(long delta) {
    int earlier = countUpTo(snapshots, ColdRange::through, delta - 1);
    return earlier < snapshots.size() ? Optional.of(snapshots.get(earlier)) : Optional.empty();
  }

  private static <T> int countUpTo(List<T> ascending, ToLongFunction<T> deltaOf, long delta) {
    int low = 0;
    for (int high = ascending.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (deltaOf.applyAsLong(ascending.get(middle)) <= delta) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Its ranges, and then its snapshots. */
  public Stream<ColdRange> stored() {
    return Stream.concat(cold.stream(), snapshots.stream());
  }

  /** Over its ranges and its snapshots. */
  public long sum(ToLongFunction<ColdRange> measure) {
    return stored().mapToLong(measure).sum();
  }

  /** The files whose records are here, and not in {@link #listings}. */
  public Stream<ColdFile> files() {
    return stored().flatMap(range -> range.files().stream());
  }

  public Stream<ColdListing> listings() {
    return stored().mapMulti((range, each) -> range.listings().forEach(each));
  }

  public TableHistory withPolicies(@Nullable Age hot, @Nullable Age retain, boolean pastTags) {
    return new TableHistory(
        horizon,
        floor,
        epoch,
        cold,
        hot,
        retain,
        lingering,
        arriving,
        snapshots,
        pastTags,
        tagged,
        compaction);
  }

  /** This history with these marks, where they are higher. */
  public TableHistory raisedTo(long newFloor, long newKept) {
    return raisedTo(newFloor, newKept, tagged);
  }

  /** The same, with other deltas kept below the floor. It loses the ranges that none needs. */
  public TableHistory raisedTo(long newFloor, long newKept, List<Long> newTagged) {
    long higher = Math.max(floor, newFloor);
    long kept = Math.clamp(newKept, kept(), higher);
    long oldest = newTagged.isEmpty() ? kept : Math.min(kept, newTagged.getFirst());
    return new TableHistory(
        horizon,
        higher,
        epoch,
        endingAfter(oldest, cold),
        hotFor,
        retainFor,
        higher - kept,
        arriving,
        endingAfter(oldest, snapshots),
        passesTags,
        newTagged,
        compaction);
  }

  private static List<ColdRange> endingAfter(long delta, List<ColdRange> ranges) {
    int gone = countUpTo(ranges, ColdRange::through, delta);
    return gone == 0 ? ranges : List.copyOf(ranges.subList(gone, ranges.size()));
  }

  /** This history with these ranges and snapshots, given in any order. */
  public TableHistory withStored(Stream<ColdRange> stored) {
    List<ColdRange> all = stored.sorted(Comparator.comparingLong(ColdRange::through)).toList();
    List<ColdRange> ranges = all.stream().filter(it -> !it.isSnapshot()).toList();
    List<ColdRange> ends = all.stream().filter(ColdRange::isSnapshot).toList();
    return new TableHistory(
        horizon,
        floor,
        epoch,
        ranges,
        hotFor,
        retainFor,
        lingering,
        arriving,
        ends,
        passesTags,
        tagged,
        compaction);
  }

  /** The epoch that snapshots, rewritten ranges and listings are named after now. */
  public long compactionEpoch() {
    return FIRST_COMPACTION_EPOCH + compaction.ended();
  }

  /** The present epoch of the same kind as another. */
  public long epochLike(long other) {
    return other < FIRST_COMPACTION_EPOCH ? epoch : compactionEpoch();
  }

  /** For each move of a present epoch that takes several entries, its files so far. */
  public Map<Long, List<ColdFile>> arrivingIn(long present) {
    return present == epoch ? arriving : compaction.arriving();
  }

  public TableHistory withArriving(long present, long move, List<ColdFile> files) {
    Map<Long, List<ColdFile>> all = new TreeMap<>(arrivingIn(present));
    all.put(move, files);
    return present == epoch
        ? withMoves(horizon, epoch, all, compaction)
        : withMoves(horizon, epoch, arriving, new Compaction(compaction.ended(), all));
  }

  /** This history once a move has ended one of the two present epochs. */
  public TableHistory afterEpoch(long present, long newHorizon) {
    return present == epoch
        ? withMoves(Math.max(horizon, newHorizon), epoch + 1, Map.of(), compaction)
        : withMoves(horizon, epoch, arriving, new Compaction(compaction.ended() + 1, Map.of()));
  }

  /** This history as if so many moves of each kind had ended, which is more than ever have. */
  public TableHistory inEpoch(long later) {
    return withMoves(horizon, later, Map.of(), new Compaction(later, Map.of()));
  }

  private TableHistory withMoves(
      long reached, long ended, Map<Long, List<ColdFile>> unended, Compaction compacted) {
    return new TableHistory(
        reached,
        floor,
        ended,
        cold,
        hotFor,
        retainFor,
        lingering,
        unended,
        snapshots,
        passesTags,
        tagged,
        compacted);
  }

  /** This history as a backup holds it. */
  public TableHistory withFiles(long newFloor, List<Long> newTagged, List<ColdRange> ranges) {
    return inEpoch(epoch).withStored(ranges.stream()).raisedTo(newFloor, newFloor, newTagged);
  }
}
