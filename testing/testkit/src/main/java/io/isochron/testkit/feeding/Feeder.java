package io.isochron.testkit.feeding;

import io.isochron.testkit.reshaping.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A client that feeds a table with {@code newer_by}, in every way of upserting, and notes each
 * write in a second table. It reads some shared writes before their commit, gives some up, and
 * moves some to another gateway. A model that makes the changes one by one says what it must find.
 */
public final class Feeder {
  private static final Set<String> OF_FAULTS =
      Set.of(Link.Refused.LOST, "55000", "55P03", "40001", "40003", "57P01", "57P03");
  private static final int KEYS = 40;
  private static final long DEFAULT_NOTE = 7;

  /** A time of 0 is NULL. The write is the last that changed it. */
  private record Row(long time, long value, long note, long write) {}

  private record Model(Map<Long, Row> rows, long writes) {
    Model next() {
      return new Model(new TreeMap<>(rows), writes + 1);
    }
  }

  private final Link owner;
  private final Link heir;
  private final Link sender;
  private final SplittableRandom random;
  private final String table;
  private final AtomicInteger commits = new AtomicInteger();
  private Model saved = new Model(Map.of(), 0);

  /** The same if the commit in doubt has been saved. */
  private Model pending = saved;

  private boolean isSure;
  private long leftOut;

  /** Takes three links, which should lead to different gateways. */
  public Feeder(IntFunction<Link> links, SplittableRandom random, int number) {
    owner = links.apply(0);
    heir = links.apply(1);
    sender = links.apply(2);
    this.random = random;
    table = "feed_" + number;
  }

  public int commits() {
    return commits.get();
  }

  public void turn() {
    try {
      if (!isSure) {
        audit(owner);
      }
      pending = saved.next();
      leftOut = 0;
      owner.run(named("BEGIN; LOCK TABLE #, #_writes"));
      if (random.nextInt(3) == 0) {
        writeAlone();
      } else {
        writeInParts();
      }
    } catch (Link.Refused e) {
      if (!OF_FAULTS.contains(e.state)) {
        throw new AssertionError(e.getMessage(), e);
      }
      List.of(owner, heir, sender).forEach(Link::disconnect);
      owner.rest(Duration.ofMillis(random.nextInt(100)));
    }
  }

  private void writeAlone() {
    owner.run(noteOfWrite());
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      owner.run(anyChange(false));
    }
    commit(owner);
  }

  private void writeInParts() {
    String write = owner.run("SELECT write_id()").getFirst();
    List<String> parts = new ArrayList<>(List.of(noteOfWrite()));
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      parts.add(anyChange(true));
    }
    List<Integer> order = new ArrayList<>(IntStream.range(0, parts.size()).boxed().toList());
    Collections.shuffle(order, random);
    for (int part : order) {
      sender.run("SET write_part = %d; SET write = '%s'".formatted(part, write));
      sender.run(parts.get(part));
    }
    sender.run("RESET write; RESET write_part");
    if (random.nextBoolean()) {
      inspect(owner);
    }
    switch (random.nextInt(5)) {
      case 0 -> {
        owner.run("ROLLBACK");
        pending = saved;
        isSure = false;
      }
      case 1 -> {
        heir.run("BEGIN; SELECT resume_write(" + write + ")");
        owner.disconnect();
        if (random.nextBoolean()) {
          inspect(heir);
        }
        commit(heir);
      }
      default -> commit(owner);
    }
  }

  private void inspect(Link holder) {
    holder.run("SELECT prepare_write()");
    String query = named("SELECT k, coalesce(at, 0), v, note FROM # ORDER BY k");
    require("the prepared rows", holder.run(query), lines(pending, false));
    require("another's rows", sender.run(query), lines(saved, false));
  }

  private void commit(Link holder) {
    isSure = false;
    holder.run("COMMIT");
    saved = pending;
    commits.incrementAndGet();
    isSure = random.nextBoolean();
    require(
        "left_out",
        holder.run(
            "SELECT left_out FROM sys.recent_deltas WHERE delta = last_commit_delta() UNION SELECT "
                + leftOut),
        List.of(Long.toString(leftOut)));
  }

  private String noteOfWrite() {
    return named("UPSERT INTO #_writes VALUES (" + pending.writes + ")");
  }

  /** Makes the change in the model, and returns its statement. */
  private String anyChange(boolean isShared) {
    int kind = random.nextInt(isShared ? 5 : 8);
    List<Long> keys = random.longs(random.nextInt(1, 25), 0, KEYS).boxed().toList();
    keys = kind < 5 ? keys : keys.stream().distinct().toList();
    if (kind == 0) {
      List<Long> some = keys.subList(0, Math.min(4, keys.size()));
      some.forEach(pending.rows::remove);
      return named(
          some.stream()
              .map(String::valueOf)
              .collect(Collectors.joining(", ", "DELETE FROM # WHERE k IN (", ")")));
    }
    StringJoiner rows = new StringJoiner(", ");
    for (long key : keys) {
      rows.add(upsert(key, kind));
    }
    return named(
        switch (kind) {
          case 1 -> "UPSERT INTO # (k, at, v) VALUES " + rows;
          case 2 -> "UPSERT INTO # (k, v) VALUES " + rows;
          case 5 ->
              "INSERT INTO # VALUES "
                  + rows
                  + " ON CONFLICT (k) DO UPDATE SET at = excluded.at, v = excluded.v, note = excluded.note";
          case 6 ->
              "MERGE INTO # t USING (VALUES "
                  + rows
                  + ") s (k, at, v, note) ON t.k = s.k WHEN MATCHED THEN UPDATE SET at = s.at, v = s.v, note = s.note WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.at, s.v, s.note)";
          default -> "UPSERT INTO # VALUES " + rows;
        });
  }

  /** Times rise with the writes, but many rows come late. */
  private String upsert(long key, int kind) {
    Row old = pending.rows.getOrDefault(key, new Row(0, 0, DEFAULT_NOTE, 0));
    long time =
        kind == 2 ? old.time : random.nextInt(12) == 0 ? 0 : pending.writes + random.nextInt(12);
    long value = random.nextInt(1_000_000);
    long note = kind <= 2 ? old.note : random.nextInt(1_000_000);
    if (time < old.time) {
      leftOut++;
    } else {
      pending.rows.put(key, new Row(time, value, note, pending.writes));
    }
    String at = time == 0 ? "NULL::BIGINT" : Long.toString(time);
    return switch (kind) {
      case 1 -> "(%d, %s, %d)".formatted(key, at, value);
      case 2 -> "(%d, %d)".formatted(key, value);
      default -> "(%d, %s, %d, %d)".formatted(key, at, value, note);
    };
  }

  /**
   * Settles a commit in doubt, and checks each engine's rows and the deltas that they came with.
   */
  public void audit(Link link) {
    if (saved.writes == 0) {
      link.run(
          named(
              "CREATE TABLE IF NOT EXISTS # (k BIGINT PRIMARY KEY, at BIGINT, v BIGINT, note BIGINT DEFAULT "
                  + DEFAULT_NOTE
                  + ") WITH (newer_by = 'at', shards = 8)"));
      link.run(
          named("CREATE TABLE IF NOT EXISTS #_writes (n BIGINT PRIMARY KEY) WITH (shards = 1)"));
    }
    link.run(named("BEGIN; LOCK TABLE #, #_writes"));
    long writes = Long.parseLong(link.run(named("SELECT count(*) FROM #_writes")).getFirst());
    saved = writes == pending.writes ? pending : saved;
    pending = saved;
    require("the writes", writes, saved.writes);
    String query =
        named(
            "SELECT k, coalesce(at, 0), v, note, coalesce(n, -1) FROM # t LEFT JOIN #_writes w ON w.sys_from = t.sys_from ORDER BY k");
    require("the rows", link.run(query), lines(saved, true));
    for (long key = random.nextInt(8); key < KEYS; key += 8) {
      Row row = saved.rows.get(key);
      require(
          "the row " + key,
          link.run(named("SELECT v FROM # WHERE k = " + key)),
          row == null ? List.of() : List.of(Long.toString(row.value)));
    }
    link.run("ROLLBACK");
    isSure = true;
  }

  /** For when every node is up. */
  public void auditEngines(Link link) {
    audit(link);
    List<String> sums = link.run(named("CHECK TABLE #"));
    require(
        "the engines' checksums " + sums,
        sums.stream().map(it -> it.substring(it.indexOf('\t'))).distinct().count(),
        1L);
  }

  private static List<String> lines(Model model, boolean withWrites) {
    return model.rows.entrySet().stream()
        .map(
            it ->
                "%d\t%d\t%d\t%d%s"
                    .formatted(
                        it.getKey(),
                        it.getValue().time,
                        it.getValue().value,
                        it.getValue().note,
                        withWrites ? "\t" + it.getValue().write : ""))
        .toList();
  }

  private String named(String sql) {
    return sql.replace("#", table);
  }

  private <T> void require(String what, T found, T expected) {
    if (!found.equals(expected)) {
      throw new AssertionError("%s of %s: %s, and not %s".formatted(what, table, found, expected));
    }
  }
}
