package io.isochron.torture.clients;

import io.isochron.client.Sql;
import io.isochron.torture.history.Change;
import io.isochron.torture.history.Event.Outcome;
import io.isochron.torture.history.Row;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/** Adds a spare column to a table, renames it, drops it, and begins again. */
final class Designer extends Client {
  /** A table may have had 1,600 columns, counting dropped ones. */
  private static final int MOST_COLUMNS = 1500;

  private final Deque<Change> plan = new ArrayDeque<>();
  private int planned;

  Designer(Trial trial, SplittableRandom random) {
    super(trial, random, 2, Duration.ofSeconds(3), Duration.ofMillis(500));
  }

  @Override
  void turn() throws SQLException {
    if (plan.isEmpty() && planned++ < MOST_COLUMNS) {
      String table = trial.alteredTable();
      String name = "spare_" + trial.newValue();
      String value = planned % 3 == 0 ? Row.NULL : name;
      String type = value.equals(Row.NULL) ? " TEXT" : " TEXT DEFAULT " + Sql.literal(value);
      plan.add(new Change.Alter(table, "ADD COLUMN " + name + type, 1, value));
      plan.add(new Change.Alter(table, "RENAME COLUMN " + name + " TO old_" + name, 0, value));
      plan.add(new Change.Alter(table, "DROP COLUMN old_" + name, -1, value));
    }
    if (plan.isEmpty()) {
      return;
    }
    Step step = new Step(Step.Way.ALTER, List.of(plan.getFirst()));
    Outcome outcome = new Attempt(trial, connection(), trial.newLabel()).runAlone(step).outcome();
    if (outcome == Outcome.COMMITTED) {
      plan.removeFirst();
    } else if (outcome == Outcome.UNKNOWN) {
      // The column's name is now in doubt, so it is left alone. The ledger tells the checker.
      plan.clear();
    }
  }
}
