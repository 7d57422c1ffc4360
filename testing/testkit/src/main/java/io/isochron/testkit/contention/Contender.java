package io.isochron.testkit.contention;

import io.isochron.testkit.reshaping.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A client of a {@link Contest}. Most of its changes are statements on their own, and some are
 * batches or short transactions.
 */
public final class Contender {
  private static final Set<String> OF_FAULTS = Set.of("55000", "55P03", "40001", "57P01", "57P03");
  private static final Set<String> IN_DOUBT = Set.of(Link.Refused.LOST, "40003");
  private static final String DUPLICATE = "23505";
  private static final String ORPHAN = "23503";
  private static final int KEYS = 12;
  private static final int CODES = 8;

  /**
   * A statement that returns a row if it writes one.
   *
   * @param errors those that it may get whatever the faults
   */
  private record Change(String sql, Set<String> errors) {
    static Change of(String sql, String... errors) {
      return new Change(sql + " RETURNING mark", Set.of(errors));
    }
  }

  private final Contest contest;
  private final Link link;
  private final SplittableRandom random;

  public Contender(Contest contest, Link link, SplittableRandom random) {
    this.contest = contest;
    this.link = link;
    this.random = random;
  }

  /** One transaction. Throws if an answer is wrong. */
  public void turn() {
    switch (random.nextInt(30)) {
      case 0 -> sendBatch();
      case 1 -> send(true);
      default -> send(false);
    }
  }

  /** A statement that competes with none. Many such at once make commits share entries. */
  public void addNote() {
    long mark = contest.nextMark();
    send(
        Change.of("INSERT INTO contest_notes VALUES (%d, %d)".formatted(-mark, mark)), mark, false);
  }

  private void send(boolean inBlock) {
    long mark = contest.nextMark();
    send(anyChange(mark), mark, inBlock);
  }

  private void send(Change change, long mark, boolean inBlock) {
    boolean isSaved;
    try {
      if (inBlock) {
        link.run("BEGIN");
      }
      isSaved = link.run(change.sql).contains(Long.toString(mark));
      if (inBlock) {
        link.run("COMMIT");
      }
    } catch (Link.Refused e) {
      failed(e, change.errors, List.of(mark));
      if (inBlock) {
        link.disconnect();
      }
      return;
    }
    if (isSaved) {
      contest.noteSaved(mark, lastDelta());
    } else {
      contest.noteUnsaved(mark);
    }
  }

  private long lastDelta() {
    try {
      return Long.parseLong(link.run("SELECT last_commit_delta()").getFirst());
    } catch (Link.Refused e) {
      failed(e, Set.of(), List.of());
      return Contest.SOME_DELTA;
    }
  }

  private Change anyChange(long mark) {
    int key = random.nextInt(KEYS);
    int code = random.nextInt(CODES);
    int parent = random.nextInt(Contest.PARENTS);
    String insert =
        "INSERT INTO contest_items AS i VALUES (%d, 0, %d, %d, %d)"
            .formatted(key, mark, code, parent);
    String counting = "SET n = i.n + 1, mark = " + mark;
    String update = "UPDATE contest_items i " + counting;
    return switch (random.nextInt(16)) {
      case 0, 1 -> Change.of(insert, DUPLICATE, ORPHAN);
      case 2, 3 -> Change.of(insert + " ON CONFLICT DO NOTHING", ORPHAN);
      case 4 -> Change.of(insert + " ON CONFLICT (k) DO UPDATE " + counting, DUPLICATE, ORPHAN);
      case 5 -> Change.of(insert + " ON CONFLICT (code) DO UPDATE " + counting, DUPLICATE, ORPHAN);
      case 6 -> Change.of(update + " WHERE code = " + code);
      case 7 -> Change.of(update + ", code = %d WHERE k = %d".formatted(code, key), DUPLICATE);
      case 8 -> Change.of(update + ", parent = %d WHERE k = %d".formatted(parent, key), ORPHAN);
      case 9, 10 -> Change.of("DELETE FROM contest_items WHERE k = " + key);
      case 11 -> Change.of("DELETE FROM contest_parents WHERE k = " + parent);
      case 12 -> Change.of("INSERT INTO contest_notes (mark) VALUES (%d)".formatted(mark));
      default ->
          Change.of(
              "INSERT INTO contest_parents AS i VALUES (%d, 0, %d) ON CONFLICT (k) DO UPDATE %s"
                  .formatted(parent, mark, counting));
    };
  }

  private void sendBatch() {
    List<List<Long>> runs = new ArrayList<>();
    for (long key = random.nextInt(KEYS - 1); key < KEYS; key++) {
      runs.add(List.of(contest.nextMark(), key));
    }
    List<Long> marks = runs.stream().map(List::getFirst).toList();
    try {
      link.run("BEGIN");
      List<Integer> counts =
          link.batch("UPDATE contest_items SET n = n + 1, mark = ? WHERE k = ?", runs);
      link.run("COMMIT");
      for (int run = 0; run < marks.size(); run++) {
        if (counts.get(run) > 0) {
          contest.noteSaved(marks.get(run), Contest.SOME_DELTA);
        } else {
          contest.noteUnsaved(marks.get(run));
        }
      }
    } catch (Link.Refused e) {
      failed(e, Set.of(), marks);
      link.disconnect();
    }
  }

  private void failed(Link.Refused e, Set<String> errors, List<Long> marks) {
    if (!IN_DOUBT.contains(e.state)) {
      marks.forEach(contest::noteUnsaved);
    }
    if (errors.contains(e.state)) {
      return;
    } else if (!OF_FAULTS.contains(e.state) && !IN_DOUBT.contains(e.state)) {
      throw new AssertionError(e.getMessage(), e);
    }
    link.disconnect();
    link.rest(Duration.ofMillis(random.nextInt(20)));
  }
}
