package io.isochron.testkit.reshaping;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/**
 * One client, which seals tags while it changes a table of its own in every way, and keeps their
 * receipts. Whatever happens to the cluster, each must stay as it is, and verify.
 */
public final class Notary {
  /** What faults can cause, and what a statement that is drawn blindly can run into. */
  private static final Set<String> EXPECTED =
      Set.of(
          Link.Refused.LOST,
          "0A000",
          "22023",
          "2BP01",
          "40001",
          "40003",
          "42P01",
          "55000",
          "55P03",
          "58030",
          "72000");

  private static final int KEYS = 40;

  /** Its tags stay for ever, and each verification reads all before it. */
  private static final int MOST_TAGS = 12;

  private final Link link;
  private final RandomGenerator random;
  private final String prefix;
  private final Map<String, String> receipts = new ConcurrentSkipListMap<>();
  private final List<Long> deltas = new ArrayList<>();
  private int names;

  /** It has never asked for history from this delta on to go. */
  private long kept;

  public Notary(Link link, RandomGenerator random, int number) {
    this.link = link;
    this.random = random;
    prefix = "notary" + number + "x";
  }

  public int receipts() {
    return receipts.size();
  }

  /** Throws {@link IllegalStateException} if it sees a promise broken. */
  public void turn() {
    try {
      List<String> tables =
          link.run(
              "SELECT table_name FROM information_schema.tables WHERE table_name LIKE '%s%%'"
                  .formatted(prefix));
      if (tables.isEmpty()) {
        link.run(
            "CREATE TABLE IF NOT EXISTS %s (k INT PRIMARY KEY, n BIGINT, note TEXT) WITH (shards = 2)"
                .formatted(prefix));
      } else {
        deltas.add(Long.valueOf(link.run("SELECT read_delta()").getFirst()));
        step(tables.getFirst());
      }
    } catch (Link.Refused e) {
      if (!EXPECTED.contains(e.state) && !e.state.equals("42P07")) {
        throw new IllegalStateException(e.getMessage(), e);
      }
      link.disconnect();
    }
    link.rest(Duration.ofMillis(random.nextInt(200)));
  }

  private void step(String table) {
    long past = deltas.get(deltas.size() - 1 - random.nextInt(Math.min(deltas.size(), 12)));
    int key = random.nextInt(KEYS);
    switch (random.nextInt(16)) {
      case 0, 1 -> seal(table, past);
      case 2, 3 -> verifyOne();
      case 4, 5 -> link.run("ALTER TABLE %s %s".formatted(table, alteration()));
      case 6 -> link.run("ALTER TABLE %s %s".formatted(table, ofHistory(past)));
      case 7 -> link.run("RESTORE TABLE %s TO DELTA %d".formatted(table, past));
      case 8, 9 -> link.run("DELETE FROM %s WHERE k %% 7 = %d".formatted(table, key % 7));
      default ->
          link.run(
              "UPSERT INTO %s (k, n, note) SELECT g, %d, 'note ' || g FROM generate_series(%d, %d) g"
                  .formatted(table, random.nextInt(3), key, key + random.nextInt(10)));
    }
  }

  private String alteration() {
    return switch (random.nextInt(7)) {
      case 0 -> "ADD COLUMN IF NOT EXISTS more INT DEFAULT " + random.nextInt(9);
      case 1 -> "DROP COLUMN IF EXISTS more";
      case 2 -> "ALTER n TYPE " + (random.nextBoolean() ? "BIGINT" : "NUMERIC(30,1)");
      case 3 -> "ALTER k TYPE " + (random.nextBoolean() ? "BIGINT" : "INT");
      case 4 -> "SET (shards = %d)".formatted(1 << random.nextInt(3));
      case 5 -> "ALTER n SET DEFAULT " + random.nextInt(9);
      default -> "RENAME TO " + prefix + names++;
    };
  }

  private String ofHistory(long past) {
    return switch (random.nextInt(4)) {
      case 0 -> {
        kept = Math.max(kept, past);
        yield "TRUNCATE HISTORY BEFORE DELTA " + past;
      }
      case 1 -> {
        kept = Long.MAX_VALUE;
        yield "SET (retain_history = '%d deltas', keep_between_tags = false)"
            .formatted(Steps.RETAINED);
      }
      default -> "ARCHIVE HISTORY BEFORE DELTA " + past;
    };
  }

  private void seal(String table, long past) {
    if (receipts.size() < MOST_TAGS) {
      String tag = prefix + "tag" + names++;
      String create =
          "CREATE TAG %s %s FOR TABLE %s SEALED"
              .formatted(tag, random.nextInt(3) == 0 ? "AS OF DELTA " + past : "", table);
      link.run(random.nextBoolean() ? create : "BEGIN; " + create + "; COMMIT");
      receipts.put(tag, digestOf(link, tag));
    }
  }

  private static String digestOf(Link link, String tag) {
    List<String> rows = link.run("SELECT digest FROM sys.tags WHERE name = '%s'".formatted(tag));
    Lives.require(rows.size() == 1, "a sealed tag is gone", tag);
    return rows.getFirst();
  }

  private void verifyOne() {
    if (!receipts.isEmpty()) {
      verify(link, List.copyOf(receipts.keySet()).get(random.nextInt(receipts.size())));
    }
  }

  /** Checks every receipt. It can be repeated after a {@link Link.Refused}. */
  public void audit(Link through) {
    receipts.keySet().forEach(tag -> verify(through, tag));
  }

  private void verify(Link through, String tag) {
    String receipt = requireNonNull(receipts.get(tag));
    Lives.require(digestOf(through, tag).equals(receipt), "a receipt has changed", tag);
    String verify = "VERIFY TAG %s DIGEST '%s' FROM DELTA " + kept;
    Lives.require(isRefused(through, "DROP TAG " + tag, "42501"), "a sealed tag was dropped", tag);
    Lives.require(
        isRefused(through, verify.formatted(tag, new StringBuilder(receipt).reverse()), "XX001"),
        "a wrong receipt verifies",
        tag);
    try {
      Lives.require(
          through.run(verify.formatted(tag, receipt)).size() == 1, "no table was verified", tag);
    } catch (Link.Refused e) {
      String message = String.valueOf(e.getMessage());
      Lives.require(
          !e.state.equals("XX001") && !message.contains("only in part"),
          "a receipt does not verify",
          message);
      throw e;
    }
  }

  private static boolean isRefused(Link link, String sql, String state) {
    try {
      link.run(sql);
      return false;
    } catch (Link.Refused e) {
      if (!e.state.equals(state)) {
        throw e;
      }
      return true;
    }
  }
}
