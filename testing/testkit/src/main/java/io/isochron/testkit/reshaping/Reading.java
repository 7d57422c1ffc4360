package io.isochron.testkit.reshaping;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a name gave at a delta.
 *
 * @param refusal its SQLSTATE; empty if it gave rows
 */
record Reading(String name, long delta, List<String> rows, String refusal) {
  private static final String UNDEFINED = "42P01";
  private static final String TRUNCATED = "72000";

  static String query(String source) {
    return "SELECT k, n::bigint FROM %s ORDER BY k".formatted(source);
  }

  static Reading of(Link link, String name, long delta) {
    try {
      return new Reading(
          name, delta, link.run(query(name + " FOR SYSTEM_TIME AS OF DELTA " + delta)), "");
    } catch (Link.Refused e) {
      if (!Set.of(UNDEFINED, TRUNCATED).contains(e.state)) {
        throw e;
      }
      return new Reading(name, delta, List.of(), e.state);
    }
  }

  static void requireRows(List<String> read, Map<Integer, Long> rows, Object where) {
    List<String> expected =
        rows.entrySet().stream().map(it -> it.getKey() + "\t" + it.getValue()).toList();
    Lives.require(read.equals(expected), "the rows are not the model's", where, read, expected);
  }

  /**
   * Holds it against the model of the whole run.
   *
   * @param isLast whether it came after every purge and truncation
   */
  void check(Lives lives, boolean isLast) {
    Life table = lives.named(name, delta).orElse(null);
    if (table == null || isLast && table.isPurged) {
      Lives.require(refusal.equals(UNDEFINED), "a table that is not there answers", this);
    } else if (refusal.equals(UNDEFINED)) {
      Lives.require(
          table.mayBePurged && !lives.isTagged(table, lives.now), "a table is lost", this);
    } else if (refusal.equals(TRUNCATED)) {
      boolean isOld =
          delta < table.floor || table.hasRetention && delta <= lives.now - Steps.RETAINED;
      Lives.require(isOld && !lives.isTagged(table, delta), "retained history is lost", this);
    } else {
      Lives.require(!isLast || delta >= table.floor, "truncated history answers", this);
      requireRows(rows, table.rowsAt(delta), this);
    }
  }
}
