package io.isochron.testkit.reshaping;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** What a name gave as its versions up to a delta, and as its changes since an earlier one. */
record PastReading(String name, long after, long through, Answer versions, Answer changes) {
  private static final String REFUSED = "0A000";
  private static final String UNDEFINED = "42P01";
  private static final String TRUNCATED = "72000";

  /** Also what a tagged delta below the floor gets, when it is asked for all versions. */
  private static final String NO_RANGE = "22023";

  /** The refusal is an SQLSTATE, or empty if there are rows. */
  record Answer(List<String> rows, String refusal) {
    static Answer to(Link link, String query) {
      try {
        return new Answer(link.run(query), "");
      } catch (Link.Refused e) {
        if (!Set.of(REFUSED, UNDEFINED, TRUNCATED, NO_RANGE).contains(e.state)) {
          throw e;
        }
        return new Answer(List.of(), e.state);
      }
    }
  }

  private record Version(int key, long value, long from, long to) {
    static Version of(String row) {
      String[] values = row.split("\t", -1);
      return new Version(
          Integer.parseInt(values[0]),
          Long.parseLong(values[1]),
          Long.parseLong(values[2]),
          Long.parseLong(values[3]));
    }
  }

  static PastReading of(Link link, String name, long after, long through) {
    Answer changes =
        Answer.to(
            link,
            "SELECT k, coalesce(n::bigint, 0), coalesce(sys_old_n::bigint, 0), sys_op FROM changes('%s', %d, %d) ORDER BY k"
                .formatted(name, after, through));
    link.run("SET delta = " + through);
    Answer versions;
    try {
      versions =
          Answer.to(
              link,
              "SELECT k, n::bigint, sys_from, coalesce(sys_to, %d) FROM %s FOR SYSTEM_TIME ALL"
                  .formatted(through + 1, name));
      link.run("RESET delta");
    } catch (Link.Refused e) {
      link.disconnect();
      throw e;
    }
    return new PastReading(name, after, through, versions, changes);
  }

  /** Holds it against the model of the whole run, at the deltas of that run's transactions. */
  void check(Lives lives, Set<Long> deltas) {
    Life table = lives.named(name, through).orElse(null);
    if (table == null) {
      Lives.require(versions.refusal.equals(UNDEFINED), "a table that is not there answers", this);
      return;
    }
    long retained = Math.max(table.floor, table.hasRetention ? lives.now - Steps.RETAINED + 1 : 0);
    if (versions.refusal.isEmpty()) {
      checkVersions(table, retained, deltas);
    } else {
      requireCause(versions, table, 0, retained > table.names.firstKey(), false);
    }
    if (changes.refusal.isEmpty()) {
      Lives.require(changes.rows.equals(changesOf(table)), "the changes are not the model's", this);
    } else {
      boolean wasAnother = table.nameAt(after).isEmpty() && mayHaveBeenTaken(lives);
      requireCause(changes, table, after, retained > after, wasAnother);
    }
  }

  private boolean mayHaveBeenTaken(Lives lives) {
    return lives.named(name, after).isPresent();
  }

  private void requireCause(
      Answer answer, Life table, long since, boolean mayBeTruncated, boolean wasAnother) {
    Lives.require(
        switch (answer.refusal) {
          case REFUSED -> !table.conversions.subSet(since, false, through, true).isEmpty();
          case UNDEFINED -> table.mayBePurged || wasAnother;
          default -> mayBeTruncated;
        },
        "history is refused for no reason",
        this);
  }

  private void checkVersions(Life table, long retained, Set<Long> deltas) {
    List<Version> all = versions.rows.stream().map(Version::of).toList();
    for (long delta : deltas) {
      if (retained <= delta && delta <= through) {
        Map<Integer, Long> rows = new TreeMap<>();
        for (Version it : all) {
          if (it.from <= delta && delta < it.to) {
            Lives.require(rows.put(it.key, it.value) == null, "two versions overlap", delta, this);
          }
        }
        Lives.require(
            rows.equals(table.rowsAt(delta)), "a version is missing or wrong", delta, this);
      }
    }
    for (Version it : all) {
      Lives.require(
          it.from <= retained || table.isWrittenBy(it.from),
          "a version is put down to a delta that wrote no row",
          it,
          this);
    }
  }

  private List<String> changesOf(Life table) {
    List<String> rows = new ArrayList<>();
    for (int key = 0; key < Lives.KEYS; key++) {
      Long old = table.rowsAt(after).get(key);
      Long now = table.rowsAt(through).get(key);
      if (!Objects.equals(old, now)) {
        rows.add(
            "%d\t%d\t%d\t%d"
                .formatted(key, now == null ? 0 : now, old == null ? 0 : old, now == null ? 1 : 0));
      }
    }
    return rows;
  }
}
