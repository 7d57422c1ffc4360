package io.isochron.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Writes down the table {@code t} at each delta when it first sees it, and holds the cluster to
 * that.
 */
final class Auditor {
  private final SqlClient sql;
  private final NavigableMap<Long, List<String>> seen = new TreeMap<>();
  private final Sessions sessions;

  /** For each delta, its changes since some earlier one. */
  private final Map<Long, Changes> changes = new TreeMap<>();

  private int checked;
  private int checkedCold;
  private int refused;

  private record Changes(long after, List<String> rows) {}

  Auditor(SqlClient sql, Sessions sessions) {
    this.sql = sql;
    this.sessions = sessions;
  }

  int checkedCold() {
    return checkedCold;
  }

  int checked() {
    return checked;
  }

  int refused() {
    return refused;
  }

  List<Long> deltas() {
    return List.copyOf(seen.keySet());
  }

  /** Reads the latest delta, and returns its number. */
  long noteLatest() {
    long delta = Long.parseLong(sql.run("SELECT read_delta()").getFirst());
    note(delta);
    return delta;
  }

  void note(long delta) {
    List<String> rows = sql.run("SELECT * " + from(delta) + " ORDER BY k");
    assertThat(rows).as("delta %d", delta).isEqualTo(seen.computeIfAbsent(delta, _ -> rows));
    List<Long> earlier = List.copyOf(seen.subMap(Math.min(delta, oldestDelta()), delta).keySet());
    if (!earlier.isEmpty() && !changes.containsKey(delta)) {
      noteChanges(
          sessions.any(earlier.subList(Math.max(0, earlier.size() - 5), earlier.size())), delta);
    }
  }

  private void noteChanges(long after, long delta) {
    List<String> rows = sql.run(changes(after, delta));
    String alterations =
        "SELECT 1 FROM sys.deltas WHERE row_count = 0 AND delta > %d AND delta <= %d"
            .formatted(after, delta);
    if (sql.run(alterations).isEmpty()) {
      assertThat(rows.stream().map(row -> row.endsWith("\t1") ? keyOf(row) : row))
          .as("the changes from %d to %d", after, delta)
          .containsExactlyInAnyOrderElementsOf(difference(seen.get(after), seen.get(delta)));
    }
    changes.put(delta, new Changes(after, rows));
  }

  /** Each new row with the code of an upsert, and the key of each that is gone. */
  private static List<String> difference(List<String> before, List<String> after) {
    List<String> keys = after.stream().map(Auditor::keyOf).toList();
    return Stream.concat(
            after.stream().filter(row -> !before.contains(row)).map(row -> row + "\t0"),
            before.stream().map(Auditor::keyOf).filter(key -> !keys.contains(key)))
        .toList();
  }

  private static String keyOf(String row) {
    return row.substring(0, row.indexOf('\t'));
  }

  private static String changes(long after, long delta) {
    return "SELECT * FROM changes('t', %d, %d) ORDER BY k".formatted(after, delta);
  }

  /** Requires a delta to have only put one value at the end of every row. */
  void requireNewColumn(long delta, String value) {
    assertThat(seen.get(delta))
        .as("the rows after delta %d added a column", delta)
        .isEqualTo(seen.get(delta - 1).stream().map(row -> row + "\t" + value).toList());
  }

  /** Requires two deltas to have the same keys and values, in the columns that never change. */
  void requireSameRows(long delta, long other) {
    assertThat(fixedColumns(delta))
        .as("delta %d against %d", delta, other)
        .isEqualTo(fixedColumns(other));
  }

  private List<String> fixedColumns(long delta) {
    return seen.get(delta).stream()
        .map(row -> String.join(" ", Arrays.copyOf(row.split("\t", -1), 2)))
        .toList();
  }

  /**
   * Checks a delta on every engine, and on one of them a key and its changes; or else that it is
   * rightly refused.
   */
  void check(long delta, String key) {
    long oldest = oldestDelta();
    long needed = delta;
    try {
      List<String> rows = seen.get(delta);
      String wanted = "\t%d\t%d\t%s\tt".formatted(delta, rows.size(), checksum(rows));
      List<String> engines = sql.run("CHECK TABLE t AS OF DELTA " + delta);
      assertThat(engines)
          .as("each engine's checksum at delta %d", delta)
          .hasSizeGreaterThan(1)
          .allSatisfy(engine -> assertThat(engine).endsWith(wanted));
      String onOne = "SET engine = '" + keyOf(sessions.any(engines)) + "'; ";
      assertThat(sql.run(onOne + "SELECT * " + from(delta) + " WHERE k = '" + key + "'"))
          .as("%skey %s at delta %d", onOne, key, delta)
          .isEqualTo(rows.stream().filter(row -> keyOf(row).equals(key)).toList());
      assertThat(delta).as("a delta that was answered").isGreaterThanOrEqualTo(oldest);
      checked++;
      checkedCold += sql.run("SELECT 1 FROM sys.tables WHERE oldest_hot_delta > " + delta).size();
      Changes noted = changes.get(delta);
      if (noted != null) {
        needed = noted.after;
        assertThat(sql.run(onOne + changes(needed, delta)))
            .as("%sthe changes from %d to %d", onOne, needed, delta)
            .isEqualTo(noted.rows);
        assertThat(needed).as("a delta that changes began at").isGreaterThanOrEqualTo(oldest);
      }
    } catch (IsochronException e) {
      if (e.state() != SqlState.HISTORY_GONE) {
        throw e;
      }
      assertThat(needed).as(e.getMessage()).isLessThan(oldestDelta());
      refused++;
    }
  }

  /** No tag may lie before it. */
  private long oldestDelta() {
    assertThat(sql.run("SELECT name FROM sys.tags, sys.tables WHERE delta < oldest_delta"))
        .as("tags on truncated deltas")
        .isEmpty();
    return Long.parseLong(sql.run("SELECT oldest_delta FROM sys.tables").getFirst());
  }

  private static String from(long delta) {
    return "FROM t FOR SYSTEM_TIME AS OF DELTA " + delta;
  }

  /** As {@code docs/checksum.md} defines it. */
  private static String checksum(List<String> rows) {
    try {
      BigInteger sum = BigInteger.ZERO;
      for (String row : rows) {
        sum =
            sum.add(
                new BigInteger(
                    1, MessageDigest.getInstance("SHA-256").digest(row.getBytes(UTF_8)), 0, 16));
      }
      return "%032x".formatted(sum.mod(BigInteger.TWO.pow(128)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
