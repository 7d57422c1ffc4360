package io.isochron.engine.row.index;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeySort;
import io.isochron.core.run.Locks;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.engine.row.index.SegmentFiles.Stored;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One index of one copy: a set of entries, in segments and on the heap. Applies add to it from its
 * creation on, and upkeep adds what came before. Calls overlap as those of a {@link Copy} do.
 */
final class Index {
  /** So many bytes of entries may wait on the heap for a checkpoint. */
  private static final int RECENT_BYTES = 16 << 10;

  private static final int FAN_IN = 8;

  /** Segments are of like size if the largest has at most so many times the smallest's entries. */
  private static final int SPREAD = 4;

  private static final int SMALL_ENTRIES = 4096;

  /** Bounds a merge's time, and the filter that it holds. */
  private static final int MOST_MERGED_ENTRIES = 4 << 20;

  /** What a reader sees. Only {@code recent} changes, and only by growing. */
  private record Contents(List<Segment> segments, RecentEntries recent) {}

  final IndexKey key;
  private final Schema schema;
  private final SegmentFiles files;

  /** Held while the contents change. */
  private final ReentrantLock changing = new ReentrantLock();

  private volatile Contents contents;

  /** The bytes of recent entries that the engine's memory has been told of. */
  private long counted;

  /** The versions that began after this delta may be missing, unless it is {@link #complete}. */
  private long listedThrough;

  private volatile boolean complete;
  private long builtEntries;
  private long builtFloor;

  /** Opens what is stored of it, if anything, for a copy that has applied a delta. */
  Index(IndexKey key, Schema schema, SegmentFiles files, @Nullable Stored stored, long applied) {
    this.key = key;
    this.schema = schema;
    this.files = files;
    List<Segment> segments = new ArrayList<>();
    if (stored != null) {
      listedThrough = stored.through();
      builtEntries = stored.builtEntries();
      builtFloor = stored.builtFloor();
      try {
        stored.segments().forEach(number -> segments.add(files.open(number)));
      } catch (RuntimeException e) {
        segments.forEach(Segment::close);
        throw e;
      }
    }
    contents = new Contents(List.copyOf(segments), new RecentEntries());
    complete = listedThrough >= applied;
  }

  boolean isComplete() {
    return complete;
  }

  /** Has it built afresh. An upkeep call. */
  void outdate() {
    complete = false;
    listedThrough = 0;
  }

  /** Gathers the entries of some rows, a bounded amount at a time. One thread. */
  final class Gatherer {
    private BytesVector entries = new BytesVector(0);
    private final Consumer<Segment> output;

    private final long mostBytes;

    private Gatherer(Consumer<Segment> output, long mostBytes) {
      this.mostBytes = mostBytes;
      this.output = output;
    }

    void add(Batch rows) {
      Entries.append(key.hashes(rows, schema), rows.keys(), entries);
      if (entries.byteSize() >= mostBytes) {
        flush();
      }
    }

    private void flush() {
      if (entries.size() > 0) {
        output.accept(files.sort(entries));
        entries.truncate(0);
      }
      // One batch of long keys can be many times its share, and every index would keep that room.
      if (heldBytes() > 4 * mostBytes) {
        entries = new BytesVector(0);
      }
    }

    int heldBytes() {
      return entries.data().length;
    }

    /** After this, lookups find every row that was added. */
    void finish() {
      if (entries.byteSize() > RECENT_BYTES) {
        flush();
      } else {
        Locks.holding(changing, () -> addRecent(entries));
        entries.truncate(0);
      }
    }
  }

  /** For the rows of an apply, which gathers for so many indexes at once. */
  Gatherer gatherer(int atOnce) {
    long mostBytes = Math.max(2L * RECENT_BYTES, files.memory.sortBytes / atOnce);
    return new Gatherer(segment -> replace(List.of(), List.of(segment)), mostBytes);
  }

  private void addRecent(BytesVector entries) {
    contents.recent.add(entries);
    count(contents.recent.bytes());
    if (counted > RECENT_BYTES || files.memory.isTooMuch(counted)) {
      writeRecent();
    }
  }

  private void writeRecent() {
    BytesVector entries = contents.recent.all();
    if (entries.size() > 0) {
      Stream<Segment> all =
          Stream.concat(contents.segments.stream(), Stream.of(files.sort(entries)));
      contents = new Contents(all.toList(), new RecentEntries());
      count(0);
    }
  }

  private void count(long recentBytes) {
    files.memory.recount(counted, recentBytes);
    counted = recentBytes;
  }

  private void replace(List<Segment> old, List<Segment> added) {
    Locks.holding(
        changing,
        () -> {
          Stream<Segment> kept = contents.segments.stream().filter(it -> !old.contains(it));
          contents = new Contents(Stream.concat(kept, added.stream()).toList(), contents.recent);
        });
    old.forEach(files::discard);
  }

  /** See {@link Copy#keysByIndex}. */
  @Nullable BytesVector keys(int hash, int most) {
    if (!complete) {
      return null;
    }
    BytesVector entries;
    do {
      entries = find(contents, hash, most);
    } while (entries == null);
    if (!complete || entries.size() > most) {
      return null;
    }
    if (entries.size() == 0) {
      return entries;
    }
    int[] order = new int[entries.size()];
    int count = new KeySort().lastOfEachKey(entries, order);
    BytesVector keys = new BytesVector(count);
    for (int i = 0; i < count; i++) {
      keys.append(
          entries.data(),
          entries.start(order[i]) + Entries.HASH_BYTES,
          entries.length(order[i]) - Entries.HASH_BYTES);
    }
    return keys;
  }

  /** Null if a merge has overtaken it. */
  private static @Nullable BytesVector find(Contents from, int hash, int most) {
    BytesVector entries = new BytesVector(0);
    from.recent.find(hash, entries);
    for (Segment segment : from.segments) {
      if (segment.mayHave(hash) && !segment.find(hash, most, entries)) {
        return null;
      }
    }
    return entries;
  }

  /** Writes what is on the heap, given a delta that the copy has checkpointed. */
  Stored checkpoint(long durable) {
    Locks.holding(changing, this::writeRecent);
    return new Stored(
        key,
        complete ? durable : Math.min(listedThrough, durable),
        builtEntries,
        builtFloor,
        contents.segments.stream().map(segment -> segment.number).toList());
  }

  /** Does one step of upkeep, if any is due. The lock is held through each apply. */
  boolean maintain(Copy rows, ReentrantLock applying) {
    if (!complete && listedThrough > 0) {
      replace(List.of(), gather(rows, listedThrough, rows.applied()));
    } else if (!complete || rows.historyFloor() > builtFloor && entries() > 2 * builtEntries) {
      rebuild(rows, applying);
    } else {
      List<Segment> alike = alike(contents.segments);
      if (!alike.isEmpty()) {
        replace(alike, List.of(files.merge(alike)));
      }
      return !alike.isEmpty();
    }
    complete = true;
    return true;
  }

  /**
   * Starts afresh from the versions that are left, which is how dropped ones lose their entries.
   */
  private void rebuild(Copy rows, ReentrantLock applying) {
    long floor = rows.historyFloor();
    List<Segment> old;
    long last;
    // Between two applies, the segments hold nothing of a delta that the scan would not see.
    applying.lock();
    try {
      old = contents.segments;
      last = rows.applied();
    } finally {
      applying.unlock();
    }
    List<Segment> built = gather(rows, 0, last);
    replace(old, built);
    builtEntries = built.stream().mapToLong(Segment::entries).sum();
    builtFloor = floor;
  }

  private long entries() {
    return contents.segments.stream().mapToLong(Segment::entries).sum();
  }

  /** The entries of the versions that began after one delta and up to another. */
  private List<Segment> gather(Copy rows, long after, long last) {
    List<Scan.Bound> begun = List.of(new Scan.LongBound(ColumnIds.SYS_FROM, after + 1, last));
    long first = Math.min(rows.historyFloor(), last);
    Scan scan = new Scan(first, last, false, key.storedIds(schema), KeyRange.ALL, begun, false);
    List<Segment> written = new ArrayList<>();
    Gatherer gatherer = new Gatherer(written::add, files.memory.sortBytes);
    try (BatchCursor versions = rows.scan(scan)) {
      versions.forEachBorrowed(gatherer::add);
      gatherer.flush();
      return written;
    } catch (RuntimeException e) {
      written.forEach(files::discard);
      throw e;
    }
  }

  /** The smallest segments that are enough and of like size; or none. */
  private static List<Segment> alike(List<Segment> all) {
    List<Segment> bySize = all.stream().sorted(Comparator.comparingLong(Segment::entries)).toList();
    for (int from = 0; from + FAN_IN <= bySize.size(); from++) {
      long limit = SPREAD * (bySize.get(from).entries() + SMALL_ENTRIES);
      long total = 0;
      int to = from;
      while (to < Math.min(bySize.size(), from + 4 * FAN_IN)
          && bySize.get(to).entries() <= limit
          && total + bySize.get(to).entries() <= MOST_MERGED_ENTRIES) {
        total += bySize.get(to++).entries();
      }
      if (to - from >= FAN_IN) {
        return bySize.subList(from, to);
      }
    }
    return List.of();
  }

  /** No checkpoint will name it again. Lookups that are running get no answer from it. */
  void discard() {
    complete = false;
    replace(contents.segments, List.of());
    Locks.holding(changing, () -> count(0));
  }

  void close() {
    contents.segments.forEach(Segment::close);
    Locks.holding(changing, () -> count(0));
  }
}
