package io.isochron.torture.clients;

import io.isochron.torture.clients.Attempt.Ending;
import io.isochron.torture.clients.Step.Way;
import io.isochron.torture.history.Change;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.Event.Outcome;
import io.isochron.torture.history.Row;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Replaces a table by a new one, in a transaction that also loads, alters and indexes it. It
 * repeats each until it has committed. Whatever a failed try left behind, or a committed one
 * lacked, would give the next statement an error that no fault may cause.
 */
final class Migrator extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);
  private static final int MOST_ROWS = 20_000;
  private static final List<Ending> ENDINGS = List.of(Ending.values());

  private final Connections firstStreams = own(new Connections(trial, MAX_WAIT));
  private final Connections secondStreams = own(new Connections(trial, MAX_WAIT));
  private final List<Step> plan = new ArrayList<>();
  private String label = "";
  private int committed;

  Migrator(Trial trial, SplittableRandom random, int number) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(400));
  }

  private String table(int generation) {
    return trial.prefix() + "_m" + number + "_" + generation;
  }

  @Override
  void turn() throws SQLException {
    if (plan.isEmpty()) {
      plan();
    }
    Ending ending =
        random.nextBoolean() ? Ending.COMMIT : ENDINGS.get(random.nextInt(ENDINGS.size()));
    Outcome outcome = new Attempt(trial, connection(), label).run(this::send, ending).outcome();
    if (outcome == Outcome.COMMITTED || outcome == Outcome.DUPLICATE) {
      plan.clear();
      var _ = Reading.on(trial, connection(), "auto").check(table(++committed), Event.NONE);
    }
  }

  private void plan() {
    String table = table(committed + 1);
    label = trial.newLabel();
    plan.add(define(table, "CREATE TABLE %s (" + Row.COLUMNS + ")"));
    plan.add(rows(Way.COPY, table));
    plan.add(define(table, "SAVEPOINT s", "ALTER TABLE %s DROP v", "ROLLBACK TO s", "RELEASE s"));
    plan.add(rows(Way.COPY_OF_VALUES, table));
    if (random.nextBoolean()) {
      plan.add(rows(Way.JOINED_COPIES, table));
    }
    Change.Alter add = new Change.Alter(table, "ADD COLUMN spare TEXT DEFAULT 'x'", 1, "x");
    plan.add(new Step(Way.ALTER, List.of(add)));
    plan.add(Step.random(trial, random, Way.UPSERT, table, 5));
    plan.add(define(table, "CREATE INDEX %1$s_v ON %1$s (v)"));
    if (committed > 0) {
      plan.add(define(table, "DROP TABLE " + table(committed) + " PURGE"));
    }
  }

  private Step rows(Way way, String table) {
    return Step.random(trial, random, way, table, 2 + Trial.skewed(random, MOST_ROWS));
  }

  private static Step define(String table, String... statements) {
    return new Step(
        Way.ALTER,
        Stream.of(statements)
            .<Change>map(it -> new Change.Define(table, it.formatted(table)))
            .toList());
  }

  private void send(Attempt attempt) throws SQLException {
    for (Step step : plan) {
      if (step.way() != Way.JOINED_COPIES) {
        attempt.send(step);
        continue;
      }
      try {
        attempt.sendJoined(step, firstStreams.near(number), secondStreams.near(number + 1));
      } catch (SQLException e) {
        firstStreams.close();
        secondStreams.close();
        throw e;
      }
    }
  }
}
