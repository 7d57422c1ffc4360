package io.isochron.torture.history;

import io.isochron.torture.history.Event.Outcome;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which writes committed: sys.deltas, held against what each try was told. */
final class Ledger {
  /**
   * A label that committed.
   *
   * @param tries those that may have been the one, of which there is one if any was acknowledged
   */
  record Commit(long delta, List<Event.Write> tries) {
    Event.Write first() {
      return tries.getFirst();
    }
  }

  private final Verdict verdict;
  private final Map<String, Long> deltas = new HashMap<>();
  private final NavigableMap<Long, Commit> commits = new TreeMap<>();
  private long last;

  Ledger(
      List<Event.Delta> rows,
      List<Event.Recovery> recoveries,
      List<Event.Write> writes,
      List<Event.Absent> absent,
      Verdict verdict) {
    this.verdict = verdict;
    enter(rows, recoveries.stream().collect(Collectors.toMap(it -> it.kept(), it -> it.next())));
    writes.stream().collect(Collectors.groupingBy(Event.Write::label)).forEach(this::settle);
    for (Event.Absent probe : absent) {
      verdict.count("labels found absent");
      Commit commit = commits.get(deltas.getOrDefault(probe.label(), Event.NONE));
      if (commit != null && commit.tries().getLast().commit().began() < probe.time()) {
        verdict.violate(Rule.REFUSED_IS_NOT_SAVED, probe + ", yet it committed");
      }
    }
  }

  /** In order of delta. */
  Collection<Commit> commits() {
    return commits.values();
  }

  long last() {
    return last;
  }

  private void enter(List<Event.Delta> rows, Map<Long, Long> jumps) {
    Event.Delta before = null;
    for (Event.Delta row : rows) {
      if (before != null
          && (row.number() != jumps.getOrDefault(before.number(), before.number() + 1)
              || !row.committedAt().isAfter(before.committedAt()))) {
        verdict.violate(Rule.DELTAS_ARE_IN_SEQUENCE, row + " follows " + before);
      }
      if (!row.label().isEmpty() && deltas.put(row.label(), row.number()) != null) {
        verdict.violate(Rule.LABEL_COMMITS_ONCE, row + " repeats a label");
      }
      before = row;
      last = row.number();
    }
  }

  private void settle(String label, List<Event.Write> tries) {
    tries.forEach(
        each ->
            verdict.count(
                "writes " + each.outcome().name().toLowerCase(Locale.ROOT).replace('_', ' ')));
    List<Event.Write> acknowledged = having(Outcome.COMMITTED, tries);
    Long delta = deltas.get(label);
    if (acknowledged.size() > 1) {
      verdict.violate(Rule.LABEL_COMMITS_ONCE, label + " was acknowledged more than once");
    }
    for (Event.Write write : acknowledged) {
      if (delta == null || (write.delta() != Event.NONE && write.delta() != delta)) {
        verdict.violate(
            Rule.ACKNOWLEDGED_IS_SAVED,
            "%s got delta %d, but sys.deltas has it at %s"
                .formatted(write.brief(), write.delta(), delta));
      }
    }
    if (delta == null) {
      having(Outcome.DUPLICATE, tries)
          .forEach(
              write ->
                  verdict.violate(
                      Rule.ACKNOWLEDGED_IS_SAVED, write.brief() + " is not in sys.deltas"));
      return;
    }
    List<Event.Write> candidates =
        acknowledged.isEmpty() ? having(Outcome.UNKNOWN, tries) : acknowledged;
    if (candidates.isEmpty()) {
      verdict.violate(Rule.REFUSED_IS_NOT_SAVED, tries.getFirst().brief() + " is delta " + delta);
    } else {
      commits.put(delta, new Commit(delta, candidates));
    }
  }

  private static List<Event.Write> having(Outcome outcome, List<Event.Write> tries) {
    return tries.stream().filter(write -> write.outcome() == outcome).toList();
  }
}
