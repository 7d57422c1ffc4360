package io.isochron.testkit.contention;

import io.isochron.testkit.reshaping.Link;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tables of very few rows, and what {@link Contender}s were told of their changes to them. Every
 * change marks its row with a number of its own, and counts up from the 0 of an insert. So the
 * tables' history shows any lost update, and any moment at which a constraint did not hold.
 * Thread-safe.
 */
public final class Contest {
  static final int PARENTS = 3;

  /** In place of a delta, for a change that was saved at one that its client did not learn. */
  static final long SOME_DELTA = 0;

  private record Version(
      long key, long count, long mark, long code, long parent, long from, long to) {
    static Version of(String line) {
      long[] values = Stream.of(line.split("\t", -1)).mapToLong(Long::parseLong).toArray();
      return new Version(
          values[0], values[1], values[2], values[3], values[4], values[5], values[6]);
    }

    boolean isAliveAt(long delta) {
      return from <= delta && delta < to;
    }
  }

  private final AtomicLong marks = new AtomicLong();
  private final Map<Long, Long> saved = new ConcurrentHashMap<>();
  private final Set<Long> unsaved = ConcurrentHashMap.newKeySet();

  /** May be repeated. */
  public static void prepare(Link link) {
    link.run(
        """
        CREATE TABLE IF NOT EXISTS contest_parents (k BIGINT PRIMARY KEY, n BIGINT, mark BIGINT);
        CREATE TABLE IF NOT EXISTS contest_items (
          k BIGINT PRIMARY KEY, n BIGINT, mark BIGINT, code BIGINT UNIQUE,
          parent BIGINT REFERENCES contest_parents ON DELETE CASCADE) WITH (shards = 4);
        CREATE INDEX IF NOT EXISTS contest_children ON contest_items (parent);
        CREATE TABLE IF NOT EXISTS contest_notes (id BIGSERIAL PRIMARY KEY, mark BIGINT)""");
  }

  long nextMark() {
    return marks.incrementAndGet();
  }

  void noteSaved(long mark, long delta) {
    saved.put(mark, delta);
  }

  void noteUnsaved(long mark) {
    unsaved.add(mark);
  }

  public int savedChanges() {
    return saved.size();
  }

  /** How many deltas have shared their entry of the log with an earlier one. */
  public static long sharedEntries(Link link) {
    return Long.parseLong(
        link.run("SELECT count(*) - count(DISTINCT write_id) FROM sys.deltas").getFirst());
  }

  /** Throws if the history is wrong. No contender may be running. */
  public void audit(Link link) {
    link.run("BEGIN");
    List<Version> parents = history(link, "k, n, mark, 0, 0", "contest_parents");
    List<Version> items = history(link, "k, n, mark, code, parent", "contest_items");
    List<Version> notes = history(link, "id, 0, mark, 0, 0", "contest_notes");
    link.run("ROLLBACK");
    Map<Long, Long> deltas = new TreeMap<>();
    for (List<Version> versions : List.of(parents, items, notes)) {
      requireCounted(versions);
      versions.forEach(it -> require(deltas.put(it.mark, it.from) == null, "saved twice", it));
    }
    saved.forEach(
        (mark, delta) ->
            require(
                deltas.containsKey(mark) && (delta == SOME_DELTA || delta.equals(deltas.get(mark))),
                "not saved as acknowledged",
                "mark %d at delta %d".formatted(mark, delta)));
    unsaved.forEach(mark -> require(!deltas.containsKey(mark), "saved though refused", mark));
    forNeighbours(
        items, Version::code, (one, next) -> require(one.to <= next.from, "a code twice", next));
    for (Version item : items) {
      List<Version> own = parents.stream().filter(it -> it.key == item.parent).toList();
      LongStream.concat(LongStream.of(item.from), own.stream().mapToLong(Version::to))
          .filter(item::isAliveAt)
          .forEach(
              delta ->
                  require(own.stream().anyMatch(it -> it.isAliveAt(delta)), "an orphan", item));
    }
  }

  private static List<Version> history(Link link, String columns, String table) {
    return link
        .run(
            "SELECT %s, sys_from, coalesce(sys_to, %d) FROM %s FOR SYSTEM_TIME ALL ORDER BY sys_from"
                .formatted(columns, Long.MAX_VALUE, table))
        .stream()
        .map(Version::of)
        .toList();
  }

  private static void requireCounted(List<Version> versions) {
    forNeighbours(
        versions,
        Version::key,
        (one, next) ->
            require(
                next.count == (one.to == next.from ? one.count + 1 : 0),
                "a lost update",
                List.of(one, next)));
  }

  /** Gives each version with the next that has the same value. They are in the order of deltas. */
  private static void forNeighbours(
      List<Version> versions, Function<Version, Long> value, BiConsumer<Version, Version> check) {
    Map<Long, Version> last = new TreeMap<>();
    for (Version next : versions) {
      Version one = last.put(value.apply(next), next);
      if (one != null) {
        check.accept(one, next);
      }
    }
  }

  private static void require(boolean holds, String otherwise, Object what) {
    if (!holds) {
      throw new AssertionError(otherwise + ": " + what);
    }
  }
}
