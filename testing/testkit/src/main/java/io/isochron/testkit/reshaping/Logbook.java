package io.isochron.testkit.reshaping;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** What all the clients of one run have sent and seen. Thread-safe. */
public final class Logbook {
  /** A statement that succeeded, and that no rollback took back. */
  record Done(Step step, List<String> answer) {
    @Override
    public String toString() {
      return step.sql();
    }
  }

  static final String LABEL = "reshaping ";
  static final String ROLE = "reshaper";

  /** By label, each transaction that may have committed. */
  final Map<String, List<Done>> sent = new ConcurrentHashMap<>();

  final List<String> acknowledged = new CopyOnWriteArrayList<>();
  final List<Reading> readings = new CopyOnWriteArrayList<>();
  final List<PastReading> pastReadings = new CopyOnWriteArrayList<>();

  /** Some of the transactions' deltas, roughly in order. */
  final List<Long> deltas = new CopyOnWriteArrayList<>();

  /** Makes what the clients need. It can be repeated. */
  public static void prepare(Link link) {
    link.run(
        "CREATE SCHEMA IF NOT EXISTS aside; CREATE TABLE IF NOT EXISTS aside.marks "
            + Steps.COLUMNS);
    if (link.run("SELECT 1 FROM sys.users WHERE user_name = '%s'".formatted(ROLE)).isEmpty()) {
      try {
        link.run("CREATE ROLE %s SUPERUSER".formatted(ROLE));
      } catch (Link.Refused e) {
        if (!e.state.equals("42710")) {
          throw e; // Else an earlier try has got there after all.
        }
      }
    }
  }

  /** Whether the transaction of a label runs under another role than its login's. */
  static boolean takesRole(String label) {
    return label.hashCode() % 2 == 0;
  }

  public int commits() {
    return acknowledged.size();
  }

  /** Mostly a recent one; 0 if there is none yet. */
  long anyDelta(RandomGenerator random) {
    int count = deltas.size();
    return count == 0
        ? 0
        : deltas.get(count - 1 - random.nextInt(Math.min(count, random.nextBoolean() ? 3 : 20)));
  }

  /**
   * Once the clients have stopped, replays what has committed, and compares every name at each of
   * those deltas. It can be repeated after a {@link Link.Refused}.
   *
   * @throws IllegalStateException if a promise is broken
   */
  public void audit(Link link) {
    // A write whose client has lost it may still commit, unless it has ended.
    while (!link.run("SELECT 1 FROM sys.writes").isEmpty()) {
      link.rest(Duration.ofMillis(200));
    }
    Map<Long, String> labels = new TreeMap<>();
    for (String row :
        link.run("SELECT delta, label FROM sys.deltas WHERE label LIKE '" + LABEL + "%'")) {
      String[] values = row.split("\t", 2);
      labels.put(Long.valueOf(values[0]), values[1]);
    }
    try {
      Lives.require(labels.values().containsAll(acknowledged), "a commit is lost", acknowledged);
      requireAuthors(link);
      Lives lives = new Lives();
      labels.forEach((delta, label) -> replay(lives, delta, label));
      List<Reading> last =
          labels.keySet().stream()
              .flatMap(delta -> Steps.NAMES.stream().map(name -> Reading.of(link, name, delta)))
              .toList();
      lives.now = Long.parseLong(link.run("SELECT read_delta()").getFirst());
      last.forEach(it -> it.check(lives, true));
      readings.forEach(it -> it.check(lives, false));
      pastReadings.forEach(it -> it.check(lives, labels.keySet()));
      List<Long> all = List.copyOf(labels.keySet());
      for (int nth = all.size() - 1; nth > 0; nth -= 1 + all.size() / 8) {
        for (String name : Steps.NAMES) {
          PastReading.of(link, name, all.get(Math.max(0, nth - 8)), all.get(nth))
              .check(lives, labels.keySet());
        }
      }
      lives.views.forEach((view, table) -> requireKeys(link, view, table.rowsAt(lives.now)));
      for (String listing :
          List.of("sys.tables", "sys.tags", "sys.grants", "pg_views", "pg_constraint")) {
        link.run("TABLE " + listing);
      }
    } catch (IllegalStateException e) {
      throw new IllegalStateException(
          labels.entrySet().stream()
              .map(
                  it ->
                      "%d (%s): %s".formatted(it.getKey(), it.getValue(), sent.get(it.getValue())))
              .collect(Collectors.joining("\n", e.getMessage() + ", after\n", "")),
          e);
    }
  }

  /** Each transaction has given its label as its application's name. */
  private static void requireAuthors(Link link) {
    String login = link.run("SELECT session_user").getFirst();
    for (String query :
        List.of(
            "SELECT label, user_name, login, application_name FROM sys.deltas",
            "SELECT label, e.user_name, e.login, e.application_name FROM sys.deltas JOIN sys.events e ON happened_at = committed_at")) {
      for (String row : link.run(query + " WHERE label LIKE '" + LABEL + "%'")) {
        String label = row.substring(0, row.indexOf('\t'));
        Lives.require(
            row.equals(String.join("\t", label, takesRole(label) ? ROLE : login, login, label)),
            "a delta or an event names the wrong author",
            row);
      }
    }
  }

  private void replay(Lives lives, long delta, String label) {
    Lives.require(sent.containsKey(label), "a transaction committed unasked", label);
    lives.now = delta;
    try {
      sent.getOrDefault(label, List.of()).forEach(it -> it.step.effect().accept(lives, it.answer));
    } catch (IllegalStateException e) {
      throw new IllegalStateException(e.getMessage() + " in delta " + delta, e);
    }
  }

  private static void requireKeys(Link link, String view, Map<Integer, Long> rows) {
    List<String> keys = link.run("SELECT k FROM %s ORDER BY k".formatted(view));
    Lives.require(
        keys.equals(rows.keySet().stream().map(String::valueOf).toList()),
        "a view does not read its table",
        view,
        keys);
  }
}
