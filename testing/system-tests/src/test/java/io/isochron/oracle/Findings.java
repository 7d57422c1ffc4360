package io.isochron.oracle;

import io.isochron.testkit.postgres.Answer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a comparison with PostgreSQL has seen so far. Thread-safe. */
public final class Findings {
  /** How a statement ended. */
  public enum Outcome {
    ROWS,
    NO_ROWS,
    /** Both gave an error. */
    ERROR,
    /** One of the two does not support the statement or its size, so nothing was compared. */
    REFUSED,
    DIFFERENT
  }

  private static final int MOST_SHOWN = 50;

  private final Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
  private final List<String> differences = new ArrayList<>();

  /** Compares two answers, and tells whether they leave the two databases alike. */
  synchronized boolean compare(Answer expected, List<Answer> actual, String context) {
    Outcome outcome = expected.rows().isEmpty() ? Outcome.NO_ROWS : Outcome.ROWS;
    outcome = expected.state().isEmpty() ? outcome : Outcome.ERROR;
    for (Answer answer : actual) {
      if (expected.state().equals("0A000") || answer.state().equals("0A000")) {
        outcome = Outcome.REFUSED;
        System.out.printf(
            "refused by %s: %s%n", expected.state().isEmpty() ? "us" : "PostgreSQL", context);
        break;
      } else if (!agree(expected, answer)) {
        outcome = Outcome.DIFFERENT;
        if (differences.size() < MOST_SHOWN) {
          differences.add(
              "%s%n  PostgreSQL: %s%n  answer %d of %d: %s"
                  .formatted(
                      context,
                      surplus(expected, answer),
                      actual.indexOf(answer) + 1,
                      actual.size(),
                      surplus(answer, expected)));
          System.out.println(differences.getLast());
        }
        break;
      }
    }
    counts.merge(outcome, 1, Integer::sum);
    return outcome != Outcome.DIFFERENT && outcome != Outcome.REFUSED;
  }

  /** Counts a query that one side rightly gave up, for the memory or the time that it needs. */
  synchronized void noteTooLarge(String side, String context) {
    System.out.println("too large for " + side + ": " + context);
    counts.merge(Outcome.REFUSED, 1, Integer::sum);
  }

  /**
   * Of several bad rows, either database may meet any first. Any other error that both give is the
   * generator's mistake, and must not pass for agreement.
   */
  private static boolean agree(Answer expected, Answer actual) {
    return expected.state().isEmpty()
        ? expected.equals(actual)
        : Stream.of(expected, actual).allMatch(it -> it.state().matches("2[123]..."));
  }

  /** What one answer has that the other lacks. */
  private static Answer surplus(Answer one, Answer other) {
    List<String> rows = new ArrayList<>(one.rows());
    other.rows().forEach(rows::remove);
    List<String> columns = one.columns().equals(other.columns()) ? List.of() : one.columns();
    return new Answer(columns, rows.stream().limit(3).toList(), one.state());
  }

  public synchronized List<String> differences() {
    return List.copyOf(differences);
  }

  /** The part of all statements that ended so. */
  public synchronized double share(Outcome outcome) {
    return counts.getOrDefault(outcome, 0)
        / (double) counts.values().stream().mapToInt(it -> it).sum();
  }

  @Override
  public synchronized String toString() {
    return counts.toString();
  }
}
