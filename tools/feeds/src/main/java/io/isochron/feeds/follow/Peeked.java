package io.isochron.feeds.follow;

import static java.util.Objects.requireNonNull;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of PEEK CONSUMER.
 *
 * @param deltas those that concern the consumer, in order
 * @param through the last delta that was looked at
 * @param isLatest whether there was none after that
 * @param isFinished whether all the consumer's tables are dropped by then
 */
record Peeked(List<Delta> deltas, long through, boolean isLatest, boolean isFinished) {
  private static final int WIDTH = 9;

  /** What a delta did to one table. */
  sealed interface Action {
    /** Changed rows only. */
    record Write(TableShape table) implements Action {}

    /** Made it; or else this is the first that the consumer hears of it. */
    record Begin(TableShape table) implements Action {}

    record Alter(TableShape old, TableShape table) implements Action {}

    record Rebuild(TableShape old, TableShape table) implements Action {}

    record Drop(TableShape old) implements Action {}

    /** Ended a gap in the numbers. */
    record Recovery() implements Action {}
  }

  /** {@code label} is empty for none. */
  record Delta(
      long number,
      long previous,
      String committedAt,
      String label,
      long mostRows,
      List<Action> actions) {}

  static Peeked read(GatewayLink link, String consumer, long after) throws SQLException {
    List<String> cells =
        link.run("PEEK CONSUMER " + Sql.identifier(consumer) + " AFTER DELTA " + after);
    Map<String, TableShape> shapes = new HashMap<>();
    List<Delta> deltas = new ArrayList<>();
    int last = cells.size() - WIDTH;
    for (int at = 0; at < last; at += WIDTH) {
      List<String> row = cells.subList(at, at + WIDTH);
      long number = Long.parseLong(row.get(0));
      if (deltas.isEmpty() || deltas.getLast().number != number) {
        long mostRows = row.get(5).isEmpty() ? Integer.MAX_VALUE : Long.parseLong(row.get(5));
        deltas.add(
            new Delta(
                number,
                Long.parseLong(row.get(2)),
                row.get(3),
                row.get(4),
                mostRows,
                new ArrayList<>()));
      }
      if (!row.get(8).isEmpty()) {
        shapes.put(row.get(6), TableShape.parse(row.get(8)));
      }
      deltas.getLast().actions.add(action(row.get(1), row.get(7), shapes.get(row.get(6))));
    }
    String end = cells.get(last + 1);
    return new Peeked(
        deltas, Long.parseLong(cells.get(last)), end.equals("latest"), end.equals("finished"));
  }

  private static Action action(String word, String old, @Nullable TableShape table) {
    return switch (word) {
      case "write" -> new Action.Write(requireNonNull(table));
      case "create", "snapshot" -> new Action.Begin(requireNonNull(table));
      case "alter" -> new Action.Alter(TableShape.parse(old), requireNonNull(table));
      case "rebuild" -> new Action.Rebuild(TableShape.parse(old), requireNonNull(table));
      case "drop" -> new Action.Drop(TableShape.parse(old));
      case "recovery" -> new Action.Recovery();
      default ->
          throw SqlState.NOT_SUPPORTED.error(
              "the cluster reports a change, \"%s\", that needs a later release of follow"
                  .formatted(word));
    };
  }
}
