package io.isochron.engine.columns;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.FileView;
import io.isochron.core.packed.KeysInFile;
import io.isochron.core.run.YieldPoint;
import io.isochron.engine.files.FileSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of keys in a large run that has no key twice, for two cache misses each. It is a
 * file of {@link LocatorLines}, which no manifest names and which is made again after a restart.
 * Thread-safe. See journal/stamps-at-three-billion-rows.md.
 */
final class Locator {
  /** A place is a chunk of a group above a row of that chunk. */
  static final int ROW_BITS = 12;

  static final int GROUP_CHUNKS = 1 << Short.SIZE - ROW_BITS;

  /** What a search here costs, in bytes of keys that could be read and matched instead. */
  static final int SEARCH_BYTES = 64;

  /** What building costs for each row, in the same. */
  static final int BUILD_BYTES = 32;

  /** About what it keeps on the heap for a chunk. */
  static final int CHUNK_BYTES = 160;

  private static final int PAGE_BYTES = 4 << 10;

  /** So many lines are asked of memory before the first is looked at. */
  private static final int AT_ONCE = 256;

  /** The lines of some neighbouring chunks, and what the keys of each take. */
  private record Group(long start, int homes, long keyBytes) {}

  /** One searcher's working room. */
  static final class Room {
    private final long[] positions = new long[AT_ONCE];
    private final int[] placed = new int[AT_ONCE];

    /** In a loop so short that the processor has many cache misses under way at once. */
    private void touch(FileView file, int count) {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += file.word(positions[i]);
      }
      touched = sum;
    }

    /** What has been read ahead, so that the compiler keeps those reads. */
    @SuppressWarnings("UnusedVariable")
    private long touched;
  }

  final long number;
  private final List<Group> groups;
  private final @Nullable KeysInFile[] chunks;
  private final FileView lines;
  private final FileView keys;
  private final Deque<Runnable> closers;

  private Locator(
      long number,
      List<Group> groups,
      @Nullable KeysInFile[] chunks,
      FileView lines,
      FileView keys,
      Deque<Runnable> closers) {
    this.number = number;
    this.groups = groups;
    this.chunks = chunks;
    this.lines = lines;
    this.keys = keys;
    this.closers = closers;
  }

  /** Reads all the keys of a run that is in this file. */
  static Locator build(Run run, BlockReader runFile, FileSet<?> files) {
    List<Group> groups = new ArrayList<>();
    @Nullable KeysInFile[] chunks = new KeysInFile[run.chunks().size()];
    long number = files.write(out -> write(run, out, groups, chunks));
    Deque<Runnable> closers = new ArrayDeque<>();
    try {
      BlockReader file = files.open(number);
      closers.push(file::close);
      // Until then they may be held in memory, where they cannot be mapped.
      file.sync();
      runFile.sync();
      FileView lines = file.view();
      closers.push(lines::close);
      FileView keys = runFile.view();
      closers.push(keys::close);
      Locator locator = new Locator(number, groups, chunks, lines, keys, closers);
      locator.reading(() -> locator.touchPages(run));
      return locator;
    } catch (RuntimeException e) {
      closers.forEach(Runnable::run);
      files.retire(number);
      throw e;
    }
  }

  private static void write(
      Run run, BlockWriter out, List<Group> groups, @Nullable KeysInFile[] chunks) {
    LocatorLines table = new LocatorLines();
    ColumnChunk chunk = null;
    for (int first = 0, prefetched = 0; first < chunks.length; first += GROUP_CHUNKS) {
      int end = Math.min(chunks.length, first + GROUP_CHUNKS);
      int rows = run.chunks().subList(first, end).stream().mapToInt(ChunkSummary::rows).sum();
      table.begin(rows);
      long keyBytes = 0;
      for (int index = first; index < end; index++) {
        prefetched = index < prefetched ? prefetched : run.prefetchKeys(index);
        chunk = run.chunk(index, chunk);
        chunks[index] = chunk.keysInFile();
        keyBytes += chunk.keyBytes();
        add(chunk.keys(), index - first << ROW_BITS, table);
      }
      long payload = out.size() + Integer.BYTES;
      int padding = (int) -payload & LocatorLines.LINE_BYTES - 1;
      out.append(table.finish(padding, payload + padding));
      groups.add(new Group(payload + padding, LocatorLines.homes(rows), keyBytes / (end - first)));
      YieldPoint.pass();
    }
    out.flush();
  }

  private static void add(BytesVector keys, int firstPlace, LocatorLines table) {
    for (int row = 0; row < keys.size(); row++) {
      table.add(keys.hash(row), firstPlace + row);
    }
  }

  /** Takes the faults of the new mappings, which would cost an apply more than its searches. */
  private void touchPages(Run run) {
    Room room = new Room();
    for (Group group : groups) {
      touch(lines, group.start, group.start + (long) LocatorLines.LINE_BYTES * group.homes, room);
      YieldPoint.pass();
    }
    for (int index = 0; index < chunks.length; index++) {
      KeysInFile chunk = chunks[index];
      if (chunk != null) {
        touch(keys, chunk.position(0), chunk.position(run.chunks().get(index).rows()), room);
      }
      YieldPoint.pass();
    }
  }

  private static void touch(FileView file, long from, long to, Room room) {
    for (long at = from; at < to; ) {
      int count = 0;
      for (; at < to && count < AT_ONCE; at += PAGE_BYTES) {
        room.positions[count++] = at;
      }
      room.touch(file, count);
    }
  }

  /** Whether so many keys are sooner found here than by reading some of a group's chunks. */
  boolean suits(int group, int chunkCount, int count) {
    return (long) SEARCH_BYTES * count <= groups.get(group).keyBytes * chunkCount;
  }

  /**
   * For the keys {@code listed[from]} up to {@code listed[to]}, writes to the same index of {@code
   * places} each one's place in a group, {@link LocatorLines#ABSENT}, or {@link
   * LocatorLines#UNKNOWN} if only a checked read can tell.
   */
  void find(
      int group,
      BytesVector sought,
      long[] hashes,
      int[] listed,
      int from,
      int to,
      int[] places,
      Room room) {
    reading(
        () -> {
          for (int first = from; first < to; first += AT_ONCE) {
            int end = Math.min(to, first + AT_ONCE);
            int count = suggest(groups.get(group), hashes, listed, first, end, places, room);
            confirm(group * GROUP_CHUNKS, sought, listed, count, places, room);
          }
        });
  }

  private void reading(Runnable reads) {
    lines.reading(() -> keys.reading(reads));
  }

  /** Lists in the room the indexes that got a place, and counts them. */
  private int suggest(
      Group group, long[] hashes, int[] listed, int from, int to, int[] places, Room room) {
    long[] positions = room.positions;
    for (int i = from; i < to; i++) {
      positions[i - from] = LocatorLines.home(group.start, group.homes, hashes[listed[i]]);
    }
    room.touch(lines, to - from);
    int count = 0;
    for (int i = from; i < to; i++) {
      places[i] = LocatorLines.find(lines, positions[i - from], hashes[listed[i]]);
      room.placed[count] = i;
      count += ~places[i] >>> 31;
    }
    return count;
  }

  /** One absent key in 6,500 meets another's tag. */
  private void confirm(
      int firstChunk, BytesVector sought, int[] listed, int count, int[] places, Room room) {
    for (int n = 0; n < count; n++) {
      int place = places[room.placed[n]];
      KeysInFile chunk = chunk(firstChunk, place);
      room.positions[n] = chunk == null ? 0 : chunk.position(row(place));
    }
    room.touch(keys, count);
    for (int n = 0; n < count; n++) {
      int i = room.placed[n];
      KeysInFile chunk = chunk(firstChunk, places[i]);
      if (chunk == null || !chunk.holds(keys, row(places[i]), sought, listed[i])) {
        places[i] = LocatorLines.UNKNOWN;
      }
    }
  }

  /** A damaged place may be of no chunk. */
  private @Nullable KeysInFile chunk(int first, int place) {
    int index = first + (place >>> ROW_BITS);
    return index < chunks.length ? chunks[index] : null;
  }

  static int row(int place) {
    return place & (1 << ROW_BITS) - 1;
  }

  long memoryBytes() {
    return (long) CHUNK_BYTES * chunks.length;
  }

  void close() {
    closers.forEach(Runnable::run);
  }
}
