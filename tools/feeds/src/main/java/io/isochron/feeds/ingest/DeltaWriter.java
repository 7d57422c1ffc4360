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
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.function.Consumer;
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
  private final Ingest.Format format;
  private final Position position;
  private final List<Offsets> offsets;
  private final Consumer<String> progress;

  DeltaWriter(
      GatewayLink link,
      TargetTable table,
      Ingest.Format format,
      Position position,
      Consumer<String> progress) {
    this.link = link;
    this.table = table;
    this.format = format;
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
        Outcome outcome = commit(next, List.of(), KeyMoves.Setting.KEY, _ -> {});
        if (!(outcome instanceof Outcome.Saved)) {
          return outcome;
        }
        series.set(next);
      }
    }
    return new Outcome.Saved();
  }

  Outcome write(List<Line> lines) throws SQLException {
    for (List<Line> turn :
        SeriesOrder.turns(lines, offsets.size(), !table.key().isEmpty(), table.movesKeys())) {
      for (List<Line> part : parts(turn)) {
        Outcome outcome = write(Offsets.seriesOf(part.getFirst()), part);
        if (!(outcome instanceof Outcome.Saved)) {
          return outcome;
        }
      }
    }
    return new Outcome.Saved();
  }

  /** {@link CascadedKeys} tells by its delta whether a child's row was moved or deleted. */
  private List<List<Line>> parts(List<Line> lines) throws SQLException {
    List<List<Line>> parts = KeyMoves.apartFromDeletes(lines);
    return parts.size() > 1 && link.retrying(it -> CascadedKeys.comeFrom(it, table.sqlName()))
        ? parts
        : List.of(lines);
  }

  private Outcome write(int series, List<Line> lines) throws SQLException {
    return write(series, lines, KeyMoves.Setting.KEY);
  }

  /** Not every refusal names a line, so refused lines are written in halves until one is left. */
  private Outcome write(int series, List<Line> lines, KeyMoves.Setting setting)
      throws SQLException {
    if (lines.isEmpty()) {
      return new Outcome.Saved();
    }
    Offsets next = offsets.get(series).after(lines);
    List<List<Line>> runs = runs(table.movesKeys() ? KeyMoves.movesFirst(lines) : lines);
    if (runs.size() > MOST_STATEMENTS) {
      return writeInHalves(series, lines);
    }
    try {
      Outcome outcome = commit(next, runs, setting, progress);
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
        if (line.keyChange() instanceof KeyChange.Move && setting == KeyMoves.Setting.KEY) {
          return write(series, lines, KeyMoves.Setting.ROW);
        }
        String column = e.column().isEmpty() ? "" : "column \"" + e.column() + "\": ";
        return new Outcome.Refused(
            new BadRecord(line.partition(), line.offset(), state, column + Sql.message(e)));
      }
    }
    return writeInHalves(series, lines);
  }

  /** The delete of a change of key begins a run, so that its update can come before it. */
  private List<List<Line>> runs(List<Line> lines) {
    List<List<Line>> runs = new ArrayList<>();
    for (int from = 0, at = 1; at <= lines.size(); at++) {
      if (at == lines.size() || isMoved(lines.get(at))) {
        runs.addAll(table.ties().runs(lines.subList(from, at)));
        from = at;
      }
    }
    return runs;
  }

  private boolean isMoved(Line line) {
    return table.movesKeys() && line.keyChange() != null && line.effect() == Line.Effect.DELETE;
  }

  private Outcome writeInHalves(int series, List<Line> lines) throws SQLException {
    Outcome first = write(series, lines.subList(0, lines.size() / 2));
    return first instanceof Outcome.Saved
        ? write(series, lines.subList(lines.size() / 2, lines.size()))
        : first;
  }

  private Outcome commit(
      Offsets next, List<List<Line>> runs, KeyMoves.Setting setting, Consumer<String> told)
      throws SQLException {
    try {
      return link.retrying(connection -> commit(connection, next, runs, setting, told));
    } catch (ServerError e) {
      if (ServerError.is(e, SqlState.UNIQUE_VIOLATION)
          && !link.retrying(it -> Offsets.ofLabel(it, "delta", next.label())).isEmpty()) {
        return new Outcome.Overtaken();
      }
      throw e;
    }
  }

  private Outcome commit(
      WireConnection connection,
      Offsets next,
      List<List<Line>> runs,
      KeyMoves.Setting setting,
      Consumer<String> told)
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
    if (format == Ingest.Format.DEBEZIUM
        && CascadedKeys.areMissedBy(
            connection, table, runs.stream().flatMap(List::stream).toList())) {
      connection.run("ROLLBACK");
      return new Outcome.Refused(unfit(runs.getFirst().getFirst(), CascadedKeys.REFUSAL));
    }
    for (List<Line> run : runs) {
      if (run.getFirst().keyChange() instanceof KeyChange.Move move) {
        connection.run(KeyMoves.update(table, move, setting));
      }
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
    if (first.keyChange() instanceof KeyChange.Move move) {
      Unlogged lacking = move.create().unlogged();
      if (lacking != null && position.doubts(move.delete())) {
        return unfit(move.create(), lacking.refusal(Unlogged.COMPACTED));
      }
    }
    if (isMoved(first) && table.has(connection, requireNonNull(first.keyChange()).key())) {
      return unfit(
          first,
          "it changes a row's key, but its create is not at hand or the new key is taken, and a delete would set off ON DELETE; give the row its new key yourself, or if a row has that already, point the referring rows at it and delete the old one");
    }
    if (run.stream().allMatch(it -> it.doubtfulKey() == null && it.unlogged() == null)) {
      return null;
    }
    if (!table.isReadable(connection)) {
      // An update can lack its row only after a gap in the offsets, which stops it by itself.
      return run.stream()
          .filter(it -> it.doubtfulKey() != null || it.unlogged() != null && it.keyChange() != null)
          .findFirst()
          .map(
              it ->
                  unfit(
                      it, "it has to be compared with the table's rows, so grant this user SELECT"))
          .orElse(null);
    }
    for (Line line : run) {
      DoubtfulKey key = line.doubtfulKey();
      if (key != null && key.isAnotherRows(connection, table)) {
        return unfit(line, DoubtfulKey.REFUSAL);
      }
    }
    List<Line> partial = run.stream().filter(it -> it.unlogged() != null).toList();
    return hasRowsOf(connection, partial)
        ? null
        : unfit(
            partial.getFirst(),
            requireNonNull(partial.getFirst().unlogged()).refusal("the table does not have them"));
  }

  private static BadRecord unfit(Line line, String cause) {
    return new BadRecord(line.partition(), line.offset(), SqlState.NOT_SUPPORTED.code(), cause);
  }

  private boolean hasRowsOf(WireConnection connection, List<Line> partial) throws SQLException {
    Stream<String> all = partial.stream().map(it -> requireNonNull(it.unlogged()).key()).distinct();
    for (List<String> keys : all.gather(Gatherers.windowFixed(TargetTable.KEYS_A_QUERY)).toList()) {
      if (Long.parseLong(connection.run("SELECT count(*)" + table.rowsOf(keys)).getFirst())
          < keys.size()) {
        return false;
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
