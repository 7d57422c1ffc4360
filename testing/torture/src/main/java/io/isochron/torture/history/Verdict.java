package io.isochron.torture.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What the checker found, and how much it had to go on. */
public final class Verdict {
  private static final int EXAMPLES = 3;
  private static final int EXAMPLE_CHARS = 1500;

  private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);
  private final Map<Rule, Long> violations = new EnumMap<>(Rule.class);
  private final Map<String, Long> counts = new TreeMap<>();

  void violate(Rule rule, String evidence) {
    if (violations.merge(rule, 1L, Long::sum) <= EXAMPLES) {
      examples
          .computeIfAbsent(rule, _ -> new ArrayList<>())
          .add(evidence.substring(0, Math.min(evidence.length(), EXAMPLE_CHARS)));
    }
  }

  void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  public Set<Rule> broken() {
    return Collections.unmodifiableSet(violations.keySet());
  }

  /** How many of each kind of thing were checked. */
  public Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  /** A line for each of the first violations, and for each count that is below its minimum. */
  public List<String> problems(Map<String, Integer> minimums) {
    List<String> problems = new ArrayList<>();
    examples.forEach(
        (rule, some) ->
            some.forEach(
                one ->
                    problems.add("%s (%d in all): %s".formatted(rule, violations.get(rule), one))));
    minimums.forEach(
        (what, least) -> {
          long count = counts.getOrDefault(what, 0L);
          if (count < least) {
            problems.add(
                "too little was checked: %d %s, of %d needed".formatted(count, what, least));
          }
        });
    return problems;
  }
}
