package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Commits lines together with their offsets. One thread at a time. */
final class DeltaWriter {
  private static final int BLOCK_BYTES = 256 << 10;

  /** A delta holds its table for as long as its statements take. */
  private static final int MOST_STATEMENTS = 1000;

  /** How a write ended. Whatever it is, the stored offsets agree with the rows. */
  sealed interface Outcome {
    record Saved() implements Outcome {}

    /** The label was taken: by another instance, or by a try whose answer was lost. */
    record Overtaken() implements Outcome {}

    /** The table is not the one that the lines were made for. */
    record TableChanged() implements Outcome {}

    record Refused(BadRecord record) implements Outcome {}
  }

  private final GatewayLink link;
  private final TargetTable table;
  private final List<Offsets> offsets;
  private final Consumer<String> progress;

  DeltaWriter(
      GatewayLink link, TargetTable table, List<Offsets> offsets, Consumer<String> progress) {
    this.link = link;
    this.table = table;
    this.offsets = new ArrayList<>(offsets);
    this.progress = progress;
  }

  /**
   * A row that changes its key takes along the values that its create lacks. So a delta ends before
   * its delete, and the create's partition waits for that.
   */
  Outcome write(List<Line> lines) throws SQLException {
    Map<String, String> lacking = new HashMap<>();
    for (Line line : lines) {
      if (line.keyChange() instanceof KeyChange.To to) {
        lacking.put(to.id(), Sql.identifiers(to.lacking()));
      }
    }
    return lacking.isEmpty() ? writeWhole(lines) : writeCompleting(lines, lacking);
  }

  private Outcome writeCompleting(List<Line> lines, Map<String, String> lacking)
      throws SQLException {
    Map<Integer, Deque<Line>> partitions =
        lines.stream()
            .collect(
                Collectors.groupingBy(Line::partition, Collectors.toCollection(ArrayDeque::new)));
    Map<String, byte[]> found = new HashMap<>();
    List<Line> ready = new ArrayList<>();
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Deque<Line> left : partitions.values()) {
        for (; !left.isEmpty(); left.remove(), moved = true) {
          Line line = left.element();
          KeyChange half = line.keyChange();
          String columns = half == null ? null : lacking.get(half.id());
          if (columns != null && half instanceof KeyChange.From from) {
            Outcome before = writeWhole(ready);
            if (!(before instanceof Outcome.Saved)) {
              return before;
            }
            ready.clear();
            valuesOf(from, columns).ifPresent(it -> found.put(from.id(), it));
          } else if (columns != null && half instanceof KeyChange.To to) {
            byte[] values = found.remove(to.id());
            if (values == null) {
              break;
            }
            line = line.completedBy(columns, values);
          }
          ready.add(line);
        }
      }
    }
    Outcome outcome = writeWhole(ready);
    Line stuck = partitions.values().stream().flatMap(Deque::stream).findFirst().orElse(null);
    return outcome instanceof Outcome.Saved
            && stuck != null
            && stuck.keyChange() instanceof KeyChange.To to
        ? new Outcome.Refused(
            new BadRecord(
                stuck.partition(),
                stuck.offset(),
                SqlState.NOT_SUPPORTED.code(),
                "it makes a row without the large values of %s, which the source logs again only under REPLICA IDENTITY FULL; copy the row yourself"
                    .formatted(Sql.identifiers(to.lacking()))))
        : outcome;
  }

  /** Some columns of a row, as a line of CSV. */
  private Optional<byte[]> valuesOf(KeyChange.From from, String columns) throws SQLException {
    String copy =
        "COPY (SELECT %s FROM %s WHERE %s) TO STDOUT (FORMAT csv)"
            .formatted(columns, table.sqlName(), from.row());
    return link.retrying(
        connection -> {
          ByteSink row = new ByteSink();
          connection.copyOut(
              copy, it -> row.write(it.array(), it.arrayOffset() + it.position(), it.remaining()));
          return Optional.of(row.toArray()).filter(it -> it.length > 0);
        });
  }

  private Outcome writeWhole(List<Line> lines) throws SQLException {
    Outcome outcome = new Outcome.Saved();
    for (int series = 0; series < offsets.size() && outcome instanceof Outcome.Saved; series++) {
      outcome =
          write(
              series,
              offsets.size() == 1
                  ? lines
                  : lines.stream().filter(offsets.get(series)::covers).toList());
    }
    return outcome;
  }

  /** Not every refusal names a line, so refused lines are written in halves until one is left. */
  private Outcome write(int series, List<Line> lines) throws SQLException {
    if (lines.isEmpty()) {
      return new Outcome.Saved();
    }
    Offsets next = offsets.get(series).after(lines);
    List<List<Line>> runs = table.ties().runs(lines);
    if (runs.size() > MOST_STATEMENTS) {
      return writeInHalves(series, lines);
    }
    try {
      Outcome outcome = link.retrying(connection -> commit(connection, next, runs));
      offsets.set(series, next);
      return outcome;
    } catch (ServerError e) {
      if (ServerError.is(e, SqlState.UNIQUE_VIOLATION) && isTaken(next)) {
        return new Outcome.Overtaken();
      }
      String state = String.valueOf(e.getSQLState());
      if (!state.startsWith("22")
          && !state.startsWith("23")
          && !ServerError.is(e, SqlState.LIMIT_EXCEEDED)
          && !ServerError.is(e, SqlState.NOT_SUPPORTED)) {
        throw e;
      }
      if (lines.size() == 1) {
        Line line = lines.getFirst();
        String column = e.column().isEmpty() ? "" : "column \"" + e.column() + "\": ";
        return new Outcome.Refused(
            new BadRecord(line.partition(), line.offset(), state, column + Sql.message(e)));
      }
      return writeInHalves(series, lines);
    }
  }

  private Outcome writeInHalves(int series, List<Line> lines) throws SQLException {
    Outcome first = write(series, lines.subList(0, lines.size() / 2));
    return first instanceof Outcome.Saved
        ? write(series, lines.subList(lines.size() / 2, lines.size()))
        : first;
  }

  private boolean isTaken(Offsets next) throws SQLException {
    return !link.run("SELECT delta FROM sys.deltas WHERE label = " + Sql.literal(next.label()))
        .isEmpty();
  }

  private Outcome commit(WireConnection connection, Offsets next, List<List<Line>> runs)
      throws SQLException {
    connection.run(
        "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '1min'; SET LOCAL idle_in_transaction_session_timeout = '20s'; SET LOCAL label = %s; SET LOCAL fingerprint = %s; LOCK TABLE %s"
            .formatted(
                Sql.literal(next.label()), Sql.literal(next.fingerprint()), table.sqlName()));
    if (!table.isCurrent(connection)) {
      connection.run("ROLLBACK");
      return new Outcome.TableChanged();
    }
    for (List<Line> run : runs) {
      copy(connection, run);
    }
    if (runs.isEmpty()) {
      connection.run("SELECT write_id()"); // This makes a delta though there is no row.
    }
    String delta = connection.run("COMMIT; SELECT last_commit_delta()").getFirst();
    progress.accept(
        "delta %s: %d records".formatted(delta, runs.stream().mapToInt(List::size).sum()));
    return new Outcome.Saved();
  }

  private void copy(WireConnection connection, List<Line> run) throws SQLException {
    connection.beginCopy(
        "COPY %s (%s) FROM STDIN (FORMAT csv, END_MARKER false)"
            .formatted(table.sqlName(), run.getFirst().columns()));
    ByteSink block = new ByteSink();
    for (Line line : run) {
      if (block.size() >= BLOCK_BYTES) {
        connection.copy(ByteBuffer.wrap(block.array(), 0, block.size()));
        block.truncate(0);
      }
      block.write(line.csv());
    }
    connection.copy(ByteBuffer.wrap(block.array(), 0, block.size()));
    connection.endCopy();
  }
}
