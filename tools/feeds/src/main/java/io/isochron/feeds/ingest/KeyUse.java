package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one transaction of the source has given a key. Under a deferrable key there can be
 * several for a while, beside the old row that had it before. The table has the one written last.
 */
final class KeyUse {
  /** The row that had the key before the first create. */
  interface OldRow {
    boolean existed() throws SQLException;

    /** A line that writes it again, in a delete's place. */
    Line restoredBy(Line delete) throws SQLException;
  }

  private final List<Line> rows = new ArrayList<>(1);

  /** Null once it is known that there was none. */
  private @Nullable OldRow old;

  /** Whether an event has named a row that is none of {@link #rows}, and so is the old one. */
  private boolean isOldNamed;

  /** Whether a create has met another's row, which shows that the key is deferrable. */
  private boolean isShared;

  KeyUse(@Nullable OldRow old) {
    this.old = old;
  }

  /** The create, if no event of the key has followed it and there may be an old row. */
  @Nullable Line loneCreate() {
    return old != null
            && !isOldNamed
            && !isShared
            && rows.size() == 1
            && event(rows.getFirst()).kind() == RowEvent.Kind.CREATE
        ? rows.getFirst()
        : null;
  }

  /** Returns what to write in the line's place. */
  Line take(Line line) throws SQLException {
    RowEvent event = event(line);
    int named = rows.size() - 1;
    while (named >= 0 && event.before() != 0 && event(rows.get(named)).after() != event.before()) {
      named--;
    }
    switch (event.kind()) {
      case DELETE -> {
        return delete(line, named);
      }
      case CREATE -> isShared |= !rows.isEmpty() && !isOldNamed;
      default -> {
        if (named >= 0) {
          rows.remove(named);
        } else if (old != null && !isOldNamed) {
          isOldNamed = true;
        } else if (!rows.isEmpty()) {
          rows.removeLast();
        }
      }
    }
    rows.add(line);
    return line;
  }

  /**
   * Most sources log only part of a deleted row, which then equals none that they created. So such
   * a delete is of the old row only if the table did have one.
   */
  private Line delete(Line line, int named) throws SQLException {
    if (!rows.isEmpty() && (isShared || old != null && old.existed())) {
      if (named >= 0) {
        rows.remove(named);
      } else if (isOldNamed) {
        rows.clear();
      } else {
        isOldNamed = true;
      }
      if (!rows.isEmpty()) {
        return line.writing(rows.getLast().columns(), rows.getLast().csv());
      }
      if (!isOldNamed && old != null && old.existed()) {
        return old.restoredBy(line);
      }
    }
    rows.clear();
    old = null;
    isOldNamed = false;
    isShared = false;
    return line;
  }

  /** Whether the source has left some values out of the row that the key has now. */
  boolean lacksValues() {
    return !rows.isEmpty() && rows.getLast().unlogged() != null;
  }

  /** Whether the key is as it was before the transaction's first create. */
  boolean isUndone() {
    return rows.isEmpty() && old != null;
  }

  /** The old row counts unless an event has named it. */
  boolean mayHaveTwoRows() {
    return rows.size() + (old != null && !isOldNamed ? 1 : 0) > 1;
  }

  private static RowEvent event(Line line) {
    return requireNonNull(line.event());
  }
}
