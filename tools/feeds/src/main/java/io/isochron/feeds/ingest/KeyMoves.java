package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import io.isochron.feeds.ingest.DeltaWriter.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Writes the lines of a table whose changes of key have to be updates. As deletes they would set
 * off actions on rows for which the source sends no event. An update also takes along the values
 * that a create lacks.
 */
final class KeyMoves implements LineWriter {
  private final DeltaWriter writer;
  private final MoveOrder order;
  private final int mostRecords;

  KeyMoves(DeltaWriter writer, int mostRecords, long mostBytes) {
    this.writer = writer;
    this.mostRecords = mostRecords;
    order = new MoveOrder(mostBytes);
  }

  @Override
  public Outcome write(List<Line> more, long readUpToNanos) throws SQLException {
    return write(more, added -> readUpToNanos - added > DeleteSearch.LATENESS.toNanos());
  }

  @Override
  public Outcome writeLast(List<Line> more) throws SQLException {
    return write(more, _ -> true);
  }

  private Outcome write(List<Line> more, LongPredicate isOverdue) throws SQLException {
    order.add(more, System.nanoTime());
    List<Line> ready = order.take(isOverdue);
    // A batch may have one more line for each partition, which only passes offsets.
    int most = Math.max(mostRecords, more.size());
    for (int from = 0; from < ready.size(); from += most) {
      Outcome outcome =
          writer.write(ready.subList(from, from + Math.min(most, ready.size() - from)));
      if (!(outcome instanceof Outcome.Saved)) {
        return outcome;
      }
    }
    return new Outcome.Saved();
  }

  @Override
  public boolean hasWrittenAll() {
    return order.isEmpty();
  }

  /** Whether a delete's actions reach further than the rows that refer to the table's key. */
  static boolean areNeededIn(WireConnection connection, String sqlName) throws SQLException {
    // A gateway of format 3 does not tell, so there any action that the user can see counts.
    boolean tells =
        connection.describe("SELECT * FROM pg_catalog.isochron_relations").stream()
            .anyMatch(it -> it.name().equals("deletes_reach_far"));
    String found =
        tells
            ? "pg_catalog.isochron_relations WHERE deletes_reach_far AND oid"
            : "pg_constraint WHERE confdeltype IN ('c', 'n', 'd') AND confrelid";
    return !connection
        .run("SELECT 1 FROM %s = %s::regclass".formatted(found, Sql.literal(sqlName)))
        .isEmpty();
  }

  /**
   * One delta's lines, with each move on its delete, and ahead of the upserts of other rows. Those
   * can then share a statement. They need to, since a source cascades only at the end of its own
   * statement, and so sends rows that refer to a former key before it mends them.
   */
  static List<Line> movesFirst(List<Line> lines) {
    List<Line> sorted = new ArrayList<>();
    List<Line> upserts = new ArrayList<>();
    Set<Long> upserted = new HashSet<>();
    // How many of the upserts came before the first move among them, and where that is.
    int passed = 0;
    int firstMove = -1;
    Set<Line> early = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Line line : lines) {
      if (!line.hasRow() || early.contains(line)) {
        continue;
      }
      KeyChange.Move move = line.keyChange() instanceof KeyChange.Move it ? it : null;
      boolean deletes = line.effect() == Line.Effect.DELETE;
      if (move != null && passed > 0 && follows(move, upserted)) {
        // They go back to their places, so that the creates can go on waiting for their mends.
        sorted.addAll(firstMove, upserts.subList(0, passed));
        upserts.subList(0, passed).clear();
        passed = 0;
        upserted.clear();
        upserts.forEach(it -> upserted.add(it.rowHash()));
      }
      if (move == null ? deletes : follows(move, upserted)) {
        sorted.addAll(upserts);
        upserts.clear();
        upserted.clear();
        passed = 0;
        firstMove = -1;
      }
      if (move != null) {
        if (firstMove < 0) {
          passed = upserts.size();
          firstMove = sorted.size();
        }
        sorted.add(move.delete().as(move, null));
        early.add(move.delete());
      } else if (deletes) {
        sorted.add(line);
      }
      if (!deletes) {
        upserts.add(move == null ? line : move.create());
        upserted.add(line.rowHash());
      }
    }
    sorted.addAll(upserts);
    return sorted;
  }

  private static boolean follows(KeyChange.Move move, Set<Long> upserted) {
    return Stream.of(move.delete().rowHash(), move.create().rowHash(), Line.ANY_KEY)
        .anyMatch(upserted::contains);
  }

  /** Cuts lines so that no part has both a move and a row's delete. */
  static List<List<Line>> apartFromDeletes(List<Line> lines) {
    List<List<Line>> parts = new ArrayList<>();
    int from = 0;
    boolean hasMove = false;
    boolean hasDelete = false;
    for (int at = 0; at < lines.size(); at++) {
      Line line = lines.get(at);
      boolean moves = line.keyChange() instanceof KeyChange.Move;
      boolean deletes = line.keyChange() == null && line.effect() == Line.Effect.DELETE;
      if (moves && hasDelete || deletes && hasMove) {
        parts.add(lines.subList(from, at));
        from = at;
        hasMove = false;
        hasDelete = false;
      }
      hasMove |= moves;
      hasDelete |= deletes;
    }
    parts.add(lines.subList(from, lines.size()));
    return parts;
  }

  /** What a move's update sets. */
  enum Setting {
    /** The create's other values may hold only together with later lines. */
    KEY,
    /** All that the create has, for where a constraint ties the key to another column. */
    ROW
  }

  /** Gives a row its new key, unless another has that. The move's delete then finds no row. */
  static String update(TargetTable table, KeyChange.Move move, Setting setting) {
    String key = Sql.identifiers(table.key());
    String columns = key;
    String values = move.newKey();
    if (setting == Setting.ROW) {
      String listed = move.create().columns();
      List<String> literals = CsvFields.literals(move.create().csv());
      columns = listed.substring(0, listed.length() - LineBuilder.OPERATION.length());
      values = "(" + String.join(", ", literals.subList(0, literals.size() - 1)) + ")";
    }
    return "UPDATE %s SET (%s) = ROW%s WHERE (%s) = %s AND NOT EXISTS (SELECT 1%s)"
        .formatted(
            table.sqlName(),
            columns,
            values,
            key,
            move.key(),
            table.rowsOf(List.of(move.newKey())));
  }
}
