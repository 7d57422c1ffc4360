package io.isochron.testkit.engine;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks a copy random questions, and checks its answers. One thread at a time. */
record Reader(Workload workload, SplittableRandom random) {
  /** A delta in a range, often at or next to one that changed the table. */
  long delta(long first, long last) {
    List<Long> choices = new ArrayList<>(List.of(last, random.nextLong(first, last + 1)));
    for (long delta = last; delta > first && choices.size() < 60; ) {
      delta = workload.lastChange(delta);
      choices.add(Math.max(first, delta));
      choices.add(Math.max(first, --delta));
    }
    return choices.get(random.nextInt(1 + random.nextInt(choices.size())));
  }

  /** Checks one lookup and one scan, at deltas in a range. */
  void checkSome(Copy copy, long floor, long last) {
    checkLookup(copy, delta(floor, last), random.nextInt(40));
    long end = delta(floor, last);
    // A read that also draws on the cold store begins below the floor.
    long start = random.nextBoolean() ? end : delta(random.nextInt(4) == 0 ? 0 : floor, end);
    check(copy, scan(start, end), floor);
  }

  /** Checks every version, and the rows at the last delta. */
  void checkAll(Copy copy, long floor, long last) {
    check(copy, Scan.history(floor, last, workload.valueIds()), floor);
    check(copy, Scan.at(last, ColumnIds.union(workload.valueIds(), ColumnIds.KEY)), floor);
    checkLookup(copy, last, 100);
    checkLookup(copy, delta(floor, last), 100);
  }

  void checkLookup(Copy copy, long delta, int keys) {
    workload
        .model()
        .checkLookup(
            copy, delta, Stream.generate(() -> workload.anyKey(random)).limit(keys).toList());
  }

  void check(Copy copy, Scan scan, long floor) {
    try (BatchCursor cursor = copy.scan(scan)) {
      workload.model().checkScan(scan, floor, Cells.drain(cursor));
    }
  }

  Scan scan(long first, long last) {
    int[] all = Scan.history(first, last, workload.valueIds()).columns();
    int tenths = random.nextInt(14);
    int[] columns = IntStream.of(all).filter(_ -> random.nextInt(10) < tenths).toArray();
    boolean changedOnly = random.nextInt(first == last ? 20 : 3) == 0;
    return new Scan(first, last, changedOnly, columns, range(), bounds(last), random.nextBoolean());
  }

  private KeyRange range() {
    byte[] one = keyOrPrefix();
    byte[] other = keyOrPrefix();
    return switch (random.nextInt(7)) {
      case 0 -> KeyRange.startingWith(one);
      case 1 -> new KeyRange(one, null);
      case 2 -> KeyRange.ALL.after(one);
      case 3 ->
          Arrays.compareUnsigned(one, other) < 0
              ? new KeyRange(one, other)
              : new KeyRange(other, one);
      default -> KeyRange.ALL;
    };
  }

  private byte[] keyOrPrefix() {
    byte[] key = Version.bytes(workload.anyKey(random));
    return random.nextBoolean()
        ? key
        : Arrays.copyOf(key, Math.max(0, key.length - random.nextInt(6)));
  }

  /** Bounds whose ends are values that the table holds, where being off by one would show. */
  private List<Scan.Bound> bounds(long delta) {
    int[] ids = workload.valueIds();
    List<Scan.Bound> bounds = new ArrayList<>();
    while (ids.length > 0 && random.nextInt(3) == 0) {
      int id = ids[random.nextInt(ids.length)];
      Object one = value(id, delta);
      Object other = random.nextBoolean() ? one : value(id, delta);
      if (ColumnIds.holdsBytes(id)) {
        List<String> ends =
            Stream.of(one, other).map(it -> it == null ? "" : (String) it).sorted().toList();
        byte[] max = random.nextInt(4) == 0 ? null : Version.bytes(ends.getLast());
        bounds.add(new Scan.BytesBound(id, Version.bytes(ends.getFirst()), max));
      } else {
        long low = one instanceof Long number ? number : Long.MIN_VALUE;
        long high = other instanceof Long number ? number : Long.MAX_VALUE;
        bounds.add(new Scan.LongBound(id, Math.min(low, high), Math.max(low, high)));
      }
    }
    if (random.nextInt(5) == 0) {
      long end = delta(0, delta);
      int id = random.nextBoolean() ? ColumnIds.SYS_FROM : ColumnIds.SYS_TO;
      bounds.add(new Scan.LongBound(id, delta(0, end), end));
    }
    return bounds;
  }

  private @Nullable Object value(int id, long delta) {
    KeyRange key = KeyRange.startingWith(Version.bytes(workload.anyKey(random)));
    List<Version> versions = workload.model().scan(Scan.history(0, delta).within(key));
    return versions.isEmpty() ? null : versions.getLast().values().get(id);
  }
}
