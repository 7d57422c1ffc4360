package io.isochron.testkit.batching;

import io.isochron.testkit.reshaping.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * A client whose transactions are batches on tables that all its like share. It has rows of its
 * own, and knows what each run must give. After a commit of unknown outcome, they must be those of
 * before or after it. Some batches fail in the middle, and the transaction goes on.
 */
public final class Batcher {
  private static final Set<String> OF_FAULTS =
      Set.of(Link.Refused.LOST, "55000", "55P03", "40001", "40003", "57P01", "57P03");
  private static final int KEYS = 300;
  private static final int PARENTS = 5;

  private final Link link;
  private final SplittableRandom random;
  private final long number;
  private final AtomicInteger commits = new AtomicInteger();

  /** For each of its items, the count. An item's unique code is its key, negated. */
  private Map<Long, Long> saved = new TreeMap<>();

  /** The same if the commit in doubt has been saved. */
  private Map<Long, Long> pending = saved;

  private boolean isSure = true;
  private long notes;
  private long pendingNotes;

  public Batcher(Link link, SplittableRandom random, int number) {
    this.link = link;
    this.random = random;
    this.number = number;
  }

  /** May be repeated. */
  public static void prepare(Link link) {
    link.run(
        """
        CREATE TABLE IF NOT EXISTS batch_parents (k BIGINT PRIMARY KEY);
        CREATE TABLE IF NOT EXISTS batch_items (
          k BIGINT PRIMARY KEY, code BIGINT UNIQUE, parent BIGINT REFERENCES batch_parents, n BIGINT);
        CREATE TABLE IF NOT EXISTS batch_notes (id BIGSERIAL PRIMARY KEY, client BIGINT, place BIGINT);
        UPSERT INTO batch_parents SELECT g FROM generate_series(0, %d) g"""
            .formatted(PARENTS - 1));
  }

  public int commits() {
    return commits.get();
  }

  /** One transaction. Throws if an answer is wrong. */
  public void turn() {
    try {
      if (!isSure) {
        audit(link);
      }
      pending = new TreeMap<>(saved);
      pendingNotes = notes;
      link.run("BEGIN; LOCK TABLE batch_items, batch_notes");
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        sendBatch();
      }
      isSure = false;
      link.run("COMMIT");
      saved = pending;
      notes = pendingNotes;
      commits.incrementAndGet();
      isSure = random.nextInt(4) > 0;
    } catch (Link.Refused e) {
      if (!OF_FAULTS.contains(e.state)) {
        throw new AssertionError(e.getMessage(), e);
      }
      link.disconnect();
      link.rest(Duration.ofMillis(random.nextInt(100)));
    }
  }

  private long anyKey() {
    return number * KEYS + random.nextInt(KEYS) + 1;
  }

  private void sendBatch() {
    int kind = random.nextInt(7);
    String sql =
        switch (kind) {
          case 0 -> "INSERT INTO batch_items VALUES (?, ?, ?, 1) ON CONFLICT DO NOTHING";
          case 1 ->
              "INSERT INTO batch_items AS i VALUES (?, ?, ?, 1) ON CONFLICT (k) DO UPDATE SET n = i.n + 1";
          case 2 -> "UPSERT INTO batch_items VALUES (?, ?, ?, 0)";
          case 3 -> "UPDATE batch_items SET n = n + 1 WHERE k = ?";
          case 4 -> "DELETE FROM batch_items WHERE k = ?";
          case 5 -> "INSERT INTO batch_notes (client, place) VALUES (?, ?)";
          default -> "";
        };
    if (sql.isEmpty()) {
      failInTheMiddle();
      return;
    }
    List<List<Long>> runs = new ArrayList<>();
    List<Integer> counts = new ArrayList<>();
    for (int left = random.nextInt(2, 80); left > 0; left--) {
      long key = anyKey();
      runs.add(kind < 3 ? item(key) : kind < 5 ? List.of(key) : List.of(number, pendingNotes++));
      boolean counted =
          switch (kind) {
            case 0 -> pending.putIfAbsent(key, 1L) == null;
            case 1 -> pending.merge(key, 1L, Long::sum) > 0;
            case 2 -> pending.compute(key, (_, _) -> 0L) == 0;
            case 3 -> pending.computeIfPresent(key, (_, n) -> n + 1) != null;
            case 4 -> pending.remove(key) != null;
            default -> true;
          };
      counts.add(counted ? 1 : 0);
    }
    require(sql + runs, link.batch(sql, runs), counts);
  }

  private static List<Long> item(long key) {
    return List.of(key, -key, key % PARENTS);
  }

  /** One run repeats a key or a code, or has no parent, and a later one has another fault. */
  private void failInTheMiddle() {
    List<List<Long>> runs = new ArrayList<>();
    for (long key = number * KEYS + 1; key <= (number + 1) * KEYS && runs.size() < 30; key++) {
      if (!pending.containsKey(key)) {
        runs.add(item(key));
      }
    }
    if (runs.isEmpty()) {
      return;
    }
    long first = runs.getFirst().getFirst();
    List<Long> repeat = random.nextBoolean() ? List.of(first, 1L, 0L) : List.of(0L, -first, 0L);
    List<Long> orphan = List.of(-1L, 2L, (long) PARENTS);
    boolean repeatsFirst = random.nextBoolean();
    runs.add(random.nextInt(1, runs.size() + 1), repeatsFirst ? repeat : orphan);
    runs.add(repeatsFirst ? orphan : repeat);
    link.run("SAVEPOINT s");
    String state = "success";
    try {
      var _ = link.batch("INSERT INTO batch_items VALUES (?, ?, ?, 1)", runs);
    } catch (Link.Refused e) {
      if (OF_FAULTS.contains(e.state)) {
        throw e;
      }
      state = e.state;
    }
    require("the failing batch " + runs, state, repeatsFirst ? "23505" : "23503");
    link.run("ROLLBACK TO s");
  }

  /** Checks its rows, once it has the tables and so no earlier commit can still come. */
  public void audit(Link through) {
    through.run("BEGIN; LOCK TABLE batch_items, batch_notes");
    Map<Long, Long> found = new TreeMap<>();
    for (String line :
        through.run(
            "SELECT k, n, code FROM batch_items WHERE k > %d AND k <= %d"
                .formatted(number * KEYS, (number + 1) * KEYS))) {
      String[] values = line.split("\t", -1);
      found.put(Long.valueOf(values[0]), Long.valueOf(values[1]));
      require("a code", values[2], "-" + values[0]);
    }
    List<String> places =
        through.run(
            "SELECT place FROM batch_notes WHERE client = %d ORDER BY id".formatted(number));
    require(
        "rows of failed batches", through.run("SELECT k FROM batch_items WHERE k <= 0"), List.of());
    through.run("ROLLBACK");
    if (!isSure && found.equals(pending) && places.size() == pendingNotes) {
      saved = pending;
      notes = pendingNotes;
    }
    require("the items", found, saved);
    require("the notes", places, LongStream.range(0, notes).mapToObj(String::valueOf).toList());
    isSure = true;
  }

  private void require(String what, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new AssertionError(
          "client %d, %s: expected %s, but got %s".formatted(number, what, expected, actual));
    }
  }
}
