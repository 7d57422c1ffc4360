package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits lines together with their offsets. One thread at a time. */
final class DeltaWriter {
  private static final int BLOCK_BYTES = 256 << 10;

  /** A delta holds its table for as long as its statements take. */
  private static final int MOST_STATEMENTS = 1000;

  /** How a write ended. Whatever it is, the stored offsets agree with the rows. */
  sealed interface Outcome {
    record Saved() implements Outcome {}

    /**
     * The cluster has other offsets. Another instance or a try whose answer was lost has taken the
     * label, or earlier deltas are lost.
     */
    record Overtaken() implements Outcome {}

    /** The table is not the one that the lines were made for. */
    record TableChanged() implements Outcome {}

    record Refused(BadRecord record) implements Outcome {}
  }

  private final GatewayLink link;
  private final TargetTable table;
  private final Position position;
  private final List<Offsets> offsets;
  private final Consumer<String> progress;

  DeltaWriter(GatewayLink link, TargetTable table, Position position, Consumer<String> progress) {
    this.link = link;
    this.table = table;
    this.position = position;
    this.progress = progress;
    offsets = position.series(Position.Fact.OFFSETS);
  }

  Position position() {
    return position;
  }

  /** For when there is nothing to write, which would show the same. */
  Outcome checkPosition() throws SQLException {
    return link.retrying(position::isStored) ? new Outcome.Saved() : new Outcome.Overtaken();
  }

  /** Stores a fact's number for each partition, where that is news. */
  Outcome store(Position.Fact fact, List<Long> numbers) throws SQLException {
    for (ListIterator<Offsets> series = position.series(fact).listIterator(); series.hasNext(); ) {
      Offsets last = series.next();
      Offsets next =
          last.followedBy(
              numbers.subList(last.firstPartition(), last.firstPartition() + last.next().size()));
      if (!next.next().equals(last.next())) {
        Outcome outcome = commit(next, List.of(), _ -> {});
        if (!(outcome instanceof Outcome.Saved)) {
          return outcome;
        }
        series.set(next);
      }
    }
    return new Outcome.Saved();
  }

  Outcome write(List<Line> lines) throws SQLException {
    for (List<Line> turn : SeriesOrder.turns(lines, offsets.size(), table)) {
      Outcome outcome = write(Offsets.seriesOf(turn.getFirst()), turn);
      if (!(outcome instanceof Outcome.Saved)) {
        return outcome;
      }
    }
    return new Outcome.Saved();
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
      Outcome outcome = commit(next, runs, progress);
      if (outcome instanceof Outcome.Saved) {
        offsets.set(series, next);
      }
      if (!(outcome instanceof Outcome.Refused) || lines.size() == 1) {
        return outcome;
      }
    } catch (ServerError e) {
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
    }
    return writeInHalves(series, lines);
  }

  private Outcome writeInHalves(int series, List<Line> lines) throws SQLException {
    Outcome first = write(series, lines.subList(0, lines.size() / 2));
    return first instanceof Outcome.Saved
        ? write(series, lines.subList(lines.size() / 2, lines.size()))
        : first;
  }

  private Outcome commit(Offsets next, List<List<Line>> runs, Consumer<String> told)
      throws SQLException {
    try {
      return link.retrying(connection -> commit(connection, next, runs, told));
    } catch (ServerError e) {
      if (ServerError.is(e, SqlState.UNIQUE_VIOLATION)
          && !link.retrying(it -> Offsets.ofLabel(it, "delta", next.label())).isEmpty()) {
        return new Outcome.Overtaken();
      }
      throw e;
    }
  }

  private Outcome commit(
      WireConnection connection, Offsets next, List<List<Line>> runs, Consumer<String> told)
      throws SQLException {
    connection.run(
        "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '1min'; SET LOCAL idle_in_transaction_session_timeout = '20s'; SET LOCAL own_changes = 'visible'; SET LOCAL label = %s; SET LOCAL fingerprint = %s; LOCK TABLE %s"
            .formatted(
                Sql.literal(next.label()), Sql.literal(next.fingerprint()), table.sqlName()));
    if (!table.isCurrent(connection)) {
      connection.run("ROLLBACK");
      return new Outcome.TableChanged();
    }
    if (!position.isStored(connection)) {
      connection.run("ROLLBACK");
      return new Outcome.Overtaken();
    }
    for (List<Line> run : runs) {
      BadRecord bad = unfitAmong(connection, run);
      if (bad != null) {
        connection.run("ROLLBACK");
        return new Outcome.Refused(bad);
      }
      copy(connection, run);
    }
    if (runs.isEmpty()) {
      connection.run("SELECT write_id()"); // This makes a delta though there is no row.
    }
    String delta = connection.run("COMMIT; SELECT last_commit_delta()").getFirst();
    told.accept("delta %s: %d records".formatted(delta, runs.stream().mapToInt(List::size).sum()));
    return new Outcome.Saved();
  }

  /** Null if the table's rows are as the lines assume. Of several lines, it may name another. */
  private @Nullable BadRecord unfitAmong(WireConnection connection, List<Line> run)
      throws SQLException {
    Line first = run.getFirst();
    if (first.beginsAnotherSnapshot() && !table.isSurelyEmpty(connection)) {
      return BadRecord.unfit(
          first,
          "it begins another snapshot of the source, whose rows a table with no primary key would then have twice; TRUNCATE the table, and run ingest again as a user who may read it");
    }
    if (run.stream()
        .allMatch(
            it ->
                it.doubtfulKey() == null
                    && it.unlogged() == null
                    && !UnknownRows.needsRow(it)
                    && NullArrays.of(it).doubted().isEmpty())) {
      return null;
    }
    if (!table.isReadable(connection)) {
      // An update can lack its row only after a gap in the offsets, which stops it by itself.
      return run.stream()
          .filter(
              it ->
                  it.doubtfulKey() != null
                      || UnknownRows.needsRow(it)
                      || NullArrays.of(it).needsCheck()
                      || it.unlogged() != null
                          && (it.keyChange() != null || !it.unlogged().nulls().isEmpty()))
          .findFirst()
          .map(
              it ->
                  BadRecord.unfit(
                      it,
                      "it has to be compared with the table's rows, so grant this user SELECT"
                          + otherWayOut(it)))
          .orElse(null);
    }
    for (Line line : run) {
      DoubtfulKey key = line.doubtfulKey();
      if (key != null && key.isAnotherRows(connection, table)) {
        return BadRecord.unfit(line, DoubtfulKey.REFUSAL);
      }
    }
    if (NullArrays.replaceAny(connection, table, run)) {
      return BadRecord.unfit(first, NullArrays.REFUSAL);
    }
    List<Line> partial = run.stream().filter(it -> it.unlogged() != null).toList();
    if (!hasRowsOf(connection, partial)) {
      return BadRecord.unfit(
          partial.getFirst(), requireNonNull(partial.getFirst().unlogged()).refusal());
    }
    return UnknownRows.areAmong(connection, table, run)
        ? BadRecord.unfit(first, UnknownRows.REFUSAL)
        : null;
  }

  /** For a line that cannot be compared. */
  private static String otherWayOut(Line line) {
    boolean hasOldRow = line.event() != null && line.event().before() != 0;
    return UnknownRows.needsRow(line) || hasOldRow && NullArrays.of(line).needsCheck()
        ? ", or " + UnknownRows.WAY_OUT
        : "";
  }

  private boolean hasRowsOf(WireConnection connection, List<Line> partial) throws SQLException {
    Map<String, List<String>> byCondition =
        partial.stream()
            .map(it -> requireNonNull(it.unlogged()))
            .collect(
                Collectors.groupingBy(
                    Unlogged::condition, Collectors.mapping(Unlogged::key, Collectors.toList())));
    for (var alike : byCondition.entrySet()) {
      Stream<String> all = alike.getValue().stream().distinct();
      for (List<String> keys :
          all.gather(Gatherers.windowFixed(TargetTable.KEYS_A_QUERY)).toList()) {
        if (table.count(connection, keys, alike.getKey()) < keys.size()) {
          return false;
        }
      }
    }
    return true;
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
