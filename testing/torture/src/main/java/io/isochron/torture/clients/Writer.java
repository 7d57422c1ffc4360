package io.isochron.torture.clients;

import io.isochron.client.Sql;
import io.isochron.core.batch.Batch;
import io.isochron.torture.clients.Attempt.Ending;
import io.isochron.torture.clients.Step.Way;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.Event.Outcome;
import io.isochron.torture.history.Query;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes of every kind, which compete with other writers' for the same few tables. */
final class Writer extends Client {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);
  private static final int MOST_ROWS = 2000;
  private static final int MOST_TRIES = 20;

  private final Connections firstStreams = own(new Connections(trial, MAX_WAIT));
  private final Connections secondStreams = own(new Connections(trial, MAX_WAIT));

  Writer(Trial trial, SplittableRandom random, int number) {
    super(trial, random, number, MAX_WAIT, Duration.ofMillis(40));
  }

  @Override
  void turn() throws SQLException {
    if (trial.writersRest) {
      return;
    }
    List<String> tables =
        Stream.generate(() -> trial.table(random))
            .limit(1 + Trial.skewed(random, 3))
            .distinct()
            .toList();
    // Once others may have joined, a change that depends on existing rows is refused with 0A000.
    List<Step> steps =
        tables.stream()
            .flatMap(table -> steps(table).stream())
            .sorted(Comparator.comparing(step -> step.way() == Way.JOINED_COPIES))
            .flatMap(this::withDeletes)
            .toList();
    Attempt.Body body = attempt -> send(attempt, steps);
    switch (random.nextInt(13)) {
      case 0, 1 -> alone(step(random.nextBoolean() ? Way.UPSERT : Way.COPY, tables.getFirst(), 20));
      case 5, 6 -> alone(Step.random(trial, random, Way.UPDATE_BY_KEY, tables.getFirst(), 1));
      case 7 -> alone(Step.random(trial, random, Way.DELETE, tables.getFirst(), 1));
      case 2, 3 -> readThenWrite(tables, body);
      case 4 ->
          newAttempt(trial.newLabel())
              .run(body, random.nextBoolean() ? Ending.ROLLBACK : Ending.HANG_UP);
      default -> retry(attempt -> attempt.run(body, commit()));
    }
  }

  /** Only without a label does a statement open and commit its write in one entry. */
  private void alone(Step step) throws SQLException {
    if (random.nextBoolean()) {
      newAttempt(trial.newLabel()).runUnlabelled(step);
    } else {
      retry(attempt -> attempt.runAlone(step));
    }
  }

  /** A DELETE after joined streams has to read the stage for its count. */
  private Stream<Step> withDeletes(Step step) {
    return step.way() == Way.JOINED_COPIES && random.nextBoolean()
        ? Stream.of(step, step(Way.DELETE, step.table(), 3))
        : Stream.of(step);
  }

  /** What to do to one table. It always changes the table. */
  private List<Step> steps(String table) {
    Step upsert = step(Way.UPSERT, table, 8);
    // A COPY that leaves out a spare column depends on existing rows, and so cannot be joined.
    Way wide = table.equals(trial.alteredTable()) ? Way.COPY : Way.JOINED_COPIES;
    return switch (random.nextInt(8)) {
      case 0, 1 -> List.of(step(Way.COPY, table, MOST_ROWS));
      case 2 -> List.of(upsert, step(wide, table, MOST_ROWS));
      case 3 -> List.of(step(Way.COPY, table, 100), step(Way.DELETE, table, 2), upsert);
      case 4 -> List.of(step(Way.UPDATE, table, 1), upsert);
      case 5 -> List.of(step(Way.COPY_OF_VALUES, table, 100));
      default -> List.of(upsert);
    };
  }

  /** A second large COPY of some columns sends all that came before it to the nodes. */
  private List<Step> undone(String table) {
    Step whole = step(Way.COPY, table, 100);
    if (random.nextBoolean()) {
      return List.of(whole, step(Way.UPDATE, table, 1));
    }
    Step large = Step.random(trial, random, Way.COPY_OF_VALUES, table, Batch.ROWS + 1);
    return List.of(whole, large, large);
  }

  private Step step(Way way, String table, int most) {
    int least = way == Way.JOINED_COPIES ? 2 : 1;
    return Step.random(trial, random, way, table, least + Trial.skewed(random, most));
  }

  private void send(Attempt attempt, List<Step> steps) throws SQLException {
    boolean shared = false;
    for (Step step : steps) {
      if (step.way() != Way.JOINED_COPIES) {
        attempt.send(step);
        if (!shared && random.nextInt(6) == 0) {
          String table = random.nextInt(4) == 0 ? trial.table(random) : step.table();
          attempt.sendAndUndo(undone(table), random.nextBoolean());
        }
        continue;
      }
      shared = true;
      try {
        attempt.sendJoined(
            step, firstStreams.near(random.nextInt(1 << 10)), secondStreams.near(number + 1));
      } catch (SQLException e) {
        firstStreams.close();
        secondStreams.close();
        throw e;
      }
    }
  }

  private Ending commit() {
    return random.nextInt(8) == 0 ? Ending.COMMIT_AND_HANG_UP : Ending.COMMIT;
  }

  private Attempt newAttempt(String label) throws SQLException {
    return new Attempt(trial, connection(), label);
  }

  /**
   * Repeats a write under its label while its outcome is in doubt, and now and then for no cause.
   */
  private void retry(Function<Attempt, Event.Write> write) throws SQLException {
    String label = trial.newLabel();
    boolean inDoubt = false;
    for (int tries = 0; tries < MOST_TRIES && !isStopping(); tries++) {
      Outcome outcome = write.apply(newAttempt(label)).outcome();
      inDoubt = outcome == Outcome.UNKNOWN || (inDoubt && outcome == Outcome.NOT_SAVED);
      if (inDoubt) {
        backOff();
      } else if (random.nextInt(10) > 0) {
        return;
      }
    }
  }

  /** A second try would read something else, so a doubt is settled by looking for the label. */
  private void readThenWrite(List<String> tables, Attempt.Body changes) throws SQLException {
    String label = trial.newLabel();
    Attempt.Body body =
        attempt -> {
          for (String table : tables) {
            attempt.read(table, new Query.Point(Trial.key(random)));
            attempt.read(table, new Query.Totals());
          }
          changes.run(attempt);
        };
    if (newAttempt(label).run(body, commit()).outcome() == Outcome.UNKNOWN
        && !isIn("sys.writes", label)
        && !isIn("sys.deltas", label)) {
      trial.history.add(new Event.Absent(label, trial.history.now()));
    }
  }

  private boolean isIn(String view, String label) throws SQLException {
    Connection connection = connection();
    return !Sql.column(
            connection, "SELECT label FROM " + view + " WHERE label = " + Sql.literal(label))
        .isEmpty();
  }
}
