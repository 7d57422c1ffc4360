package io.isochron.gateway.change;

import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Scan;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.constraint.Checks;
import io.isochron.gateway.read.Cells;
import io.isochron.gateway.read.OldValues;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PastEvents;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.nodeapi.HistoryHolds;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** RESTORE TABLE and REVERT DELTA: ordinary writes, whose changes come from history. They block. */
public final class Undo {
  public static final List<ResultColumn> SKIPPED_COLUMNS =
      List.of(
          new ResultColumn("table_name", DataType.TEXT),
          new ResultColumn("skipped_key", DataType.TEXT),
          new ResultColumn("changed_by", DataType.BIGINT));

  /** One shard's share of the work, and the columns in which its rows are compared. */
  private record Part(
      TableAccess history, int shard, long through, List<Column> shared, NewerColumns newer) {
    Inverse open() {
      Schema today = history.table().schema();
      int[] values =
          shared.stream().filter(it -> !today.isKey(it)).mapToInt(Column::id).sorted().toArray();
      int[] ids =
          ColumnIds.union(
              ColumnIds.union(values, newer.ids()),
              ColumnIds.SYS_FROM,
              ColumnIds.KEY,
              ColumnIds.SYS_TO);
      Scan changed =
          new Scan(history.first(), history.last(), true, ids, KeyRange.ALL, List.of(), true);
      return new Inverse(history.rows(shard, changed), history.first(), through, values, newer);
    }
  }

  private final SessionState session;
  private final Snapshot snapshot;
  private final CatalogState state;
  private final Deque<Part> withSkippedKeys = new ArrayDeque<>();

  private Undo(SessionState session) {
    Transaction.requireWritable(session.settings());
    this.session = session;
    snapshot = new Snapshot(session, Parameters.NONE);
    state = snapshot.state();
  }

  public static Result restore(SessionState session, Statement.Restore statement) {
    Transaction.requireWritable(session.settings());
    var _ = Changes.take(session, statement.table());
    Undo undo = new Undo(session);
    long delta = undo.snapshot.deltaOf(statement.delta());
    Table table = ReadRules.toDefine(session, undo.state, statement.table());
    undo.requireRights(table);
    LogicalTable whole = LogicalTable.of(undo.state, table);
    Table past =
        whole
            .at(delta)
            .orElseThrow(
                () ->
                    SqlState.UNDEFINED_TABLE.error(
                        "the table that is now called \"%s\" did not exist at delta %d; copy the rows of any that had its name with INSERT ... SELECT"
                            .formatted(table.name(), delta)));
    past.requireRetained(delta);
    if (statement.delta() instanceof Operand.Tag(String tag)
        && !undo.state.tag(tag).tables().contains(past.id())) {
      throw SqlState.INVALID_PARAMETER.error(
          "tag \"%s\" is not for table \"%s\"; see sys.tags, or restore TO DELTA"
              .formatted(tag, table.name()));
    }
    try (var _ =
        session
            .cluster()
            .reads()
            .holdHistory(whole.generations().stream().dropWhile(it -> it.id() != past.id()))) {
      OldRows old = new OldRows(whole, delta);
      EarlierRestores earlier = new EarlierRestores(new PastEvents(session, undo.state), old);
      long rows =
          past.id() == table.id()
              ? undo.stage(table, delta, Long.MAX_VALUE, earlier)
              : undo.stageAcross(old, earlier);
      undo.finish(EarlierRestores.event(table.name(), delta));
      if (table.schema().columns().stream()
          .anyMatch(it -> OldValues.counterpart(it, old.schema()).isEmpty())) {
        session.transaction().overlay().owe(table.id(), EarlierRestores.sequel(table.name()));
      }
      return new Result.Completed("RESTORE " + rows);
    }
  }

  /** Stages every change first. The result then lists the keys that were skipped. */
  public static Result revert(SessionState session, Statement.Revert statement) {
    Undo undo = new Undo(session);
    long delta = statement.delta();
    DeltaRecord write = undo.revertible(delta);
    List<Table> tables = undo.changedBy(write);
    HistoryHolds.Held history = session.cluster().reads().holdHistory(tables.stream());
    try {
      session.transaction().lock(tables.stream().map(Table::id).toList(), session.settings());
      tables.forEach(table -> undo.stageRevert(table, write));
      undo.finish(
          AuditEvent.of(
              "revert_delta",
              tables.stream().map(Table::name).collect(Collectors.joining(",")),
              "delta " + delta));
    } catch (RuntimeException e) {
      history.close();
      throw e;
    }
    return Queries.result(session, SKIPPED_COLUMNS, undo.new SkippedKeys(history));
  }

  private void finish(AuditEvent action) {
    Checks.afterStatement(session);
    session.transaction().describe(action, session.settings());
  }

  private DeltaRecord revertible(long delta) {
    snapshot.committed().requireCommitted(delta);
    if (delta == 0) {
      throw SqlState.INVALID_PARAMETER.error("delta 0 is no write; the first is 1");
    }
    Cluster cluster = session.cluster();
    DeltaRecord write =
        cluster.catalog().deltas(delta - 1, 1, cluster.deadline(session.settings())).getFirst();
    if (!session.rights(state).sees(write)) {
      throw SqlState.NOT_PERMITTED.error(
          "permission denied for delta %d; reverting it needs the rights SELECT and WRITE on each of its tables"
              .formatted(delta));
    }
    if (DeltaRecord.RECOVER.equals(write.kind())) {
      throw SqlState.NOT_SUPPORTED.error(
          "delta %d is a recovery of the catalog, and what that lost cannot be brought back"
              .formatted(delta));
    }
    if (write.rowCount() == 0 && !write.tables().isEmpty()) {
      throw SqlState.NOT_SUPPORTED.error(
          "delta %d created, altered or dropped \"%s\"; only changes to rows can be reverted"
              .formatted(delta, write.tables().getFirst()));
    }
    return write;
  }

  private List<Table> changedBy(DeltaRecord write) {
    long delta = write.delta();
    // A delta that also defined tables may have dropped some, and created those that it filled.
    List<Table> tables =
        write.tables().stream()
            .filter(name -> !Namespace.isTemporary(name) && !wasDroppedBy(name, write))
            .map(name -> stillLiving(name, delta))
            .toList();
    tables.forEach(table -> table.requireEveryDeltaFrom(state.gaps().before(delta, 1)));
    return tables;
  }

  private boolean wasDroppedBy(String name, DeltaRecord write) {
    long delta = write.delta();
    return state.table(name, delta).isEmpty()
        && state
            .table(name, state.gaps().before(delta, 1))
            .map(it -> it.droppedAt() == delta)
            .orElseGet(() -> new Takeovers(session, state, write).eventsFree(name));
  }

  private void requireRights(Table table) {
    snapshot.requireReadable(table);
    for (Right right : List.of(Right.INSERT, Right.UPDATE, Right.DELETE)) {
      session.rights(state).require(right, table);
    }
  }

  private Table stillLiving(String name, long delta) {
    Table table = ReadRules.table(state, name, delta);
    requireRights(table);
    if (LogicalTable.of(state, table).wasRebuiltBy(delta)) {
      throw SqlState.UNDEFINED_TABLE.error(
          "delta %d rebuilt \"%s\", so it cannot be reverted; RESTORE the table to the delta before it"
              .formatted(delta, name));
    }
    if (table.droppedAt() != 0) {
      throw SqlState.UNDEFINED_TABLE.error(
          "the table \"%s\" of delta %d was dropped or rebuilt by delta %d; copy its rows into a new one"
              .formatted(name, delta, table.droppedAt()));
    }
    return table;
  }

  /**
   * Undoes a table's deltas after one and up to another, and returns how many rows that changes.
   */
  private long stage(
      Table table, long after, long through, Supplier<List<EarlierRestores.Restore>> earlier) {
    return write(table, writer -> stage(writer, after, through, earlier));
  }

  /** The rows that a table's name had before the delta must be its own, or they would be lost. */
  private void stageRevert(Table table, DeltaRecord write) {
    long before = state.gaps().before(write.delta(), 1);
    if (stage(table, before, write.delta(), List::of) == 0) {
      return;
    }
    Takeovers takeovers = new Takeovers(session, state, write);
    Optional<Column> column = takeovers.columnOf(table);
    if (column.isPresent()) {
      throw SqlState.NOT_SUPPORTED.error(
          "delta %d gave \"%s\" the column \"%s\" and dropped another, so reverting it would leave the values of neither; write the earlier rows with UPSERT ... SELECT ... FOR SYSTEM_TIME AS OF DELTA %d"
              .formatted(write.delta(), table.name(), column.get().name(), before));
    } else if (takeovers.include(table)) {
      throw SqlState.UNDEFINED_TABLE.error(
          "delta %d put another table in the place of \"%s\", so it cannot be reverted; copy the earlier rows with INSERT ... SELECT ... FOR SYSTEM_TIME AS OF DELTA %d"
              .formatted(write.delta(), table.nameAt(write.delta()), before));
    }
  }

  private long stageAcross(OldRows old, EarlierRestores earlier) {
    return write(
        old.whole().latest(),
        writer -> {
          writer.requireUnchanged();
          new RebuiltRestore(session, writer, old, earlier).stage();
        });
  }

  private void stage(
      TableWriter writer,
      long after,
      long through,
      Supplier<List<EarlierRestores.Restore>> earlier) {
    TableAccess history = writer.since(after);
    Schema then = history.table().schemaAt(after);
    requireNoneReplaced(history.table(), then, after);
    Schema today = history.table().schema();
    List<Column> shared = sharedColumns(today, then);
    NewerColumns newer = new NewerColumns(session, writer, shared, after, through, earlier);
    ChangeLayout layout = writer.layout(shared);
    for (int shard = 0; shard < history.table().shardCount(); shard++) {
      if (history.table().shards().get(shard).neededFor(through) > after) {
        stage(
            new Part(history, shard, through, shared, newer),
            changes ->
                layout.inPieces(
                    changes,
                    ChangeLayout.Locator.NOWHERE,
                    (piece, _) -> writer.add(layout.asNewRows(layout.requireNotNull(piece)))));
      }
    }
  }

  /** Takes a table, and returns how many rows the changes are to. */
  private long write(Table table, Consumer<TableWriter> changes) {
    // It may have been renamed while this waited for it.
    CatalogState known = session.definitions().known().state();
    Table now = known.tables().get(table.id());
    TableWriter writer =
        now == null || now.droppedAt() != 0 || now.name().equals(table.name())
            ? new TableWriter(session, SearchPath.qualified(state, table.name()), state)
            : new TableWriter(session, SearchPath.qualified(known, now.name()), known);
    try {
      changes.accept(writer);
      // The old rows are to come back as they were, so no foreign key takes its action.
      writer.finishUnchecked().forEach(gone -> gone.leaveAllToCheck(session));
      return writer.rows();
    } finally {
      writer.fail();
    }
  }

  private void stage(Part part, Consumer<Batch> writer) {
    boolean skips = false;
    try (Inverse inverse = part.open()) {
      for (Inverse.Step step = inverse.next(); step != null; step = inverse.next()) {
        snapshot.requireRightsKept();
        if (step.changes().rows() > 0) {
          writer.accept(step.changes());
        }
        skips |= step.skipped().size() > 0;
      }
    }
    if (skips) {
      withSkippedKeys.add(part);
    }
  }

  /** The old rows have no value for a newer column, and its namesake's may not fit it. */
  private static void requireNoneReplaced(Table table, Schema then, long delta) {
    for (Column column : table.schema().columns()) {
      boolean isNewer = then.columns().stream().noneMatch(old -> old.id() == column.id());
      if (isNewer && then.column(column.name()).isPresent()) {
        throw replaced(table, column, delta);
      }
    }
  }

  static IsochronException replaced(Table table, Column column, long delta) {
    return SqlState.NOT_SUPPORTED
        .error(
            "column \"%s\" of \"%s\" has been replaced since delta %d, so its values would be lost"
                .formatted(column.name(), table.name(), delta))
        .with(
            IsochronException.Field.HINT,
            byHand(delta) + " To give the column its default instead, rename it first.");
  }

  /** The hint for an undo that is refused. */
  static String byHand(long delta) {
    return "Write the old rows back with UPSERT INTO ... SELECT ... FOR SYSTEM_TIME AS OF DELTA %d."
        .formatted(delta);
  }

  private static List<Column> sharedColumns(Schema today, Schema then) {
    Set<Integer> ids = then.columns().stream().map(Column::id).collect(Collectors.toSet());
    return today.columns().stream().filter(column -> ids.contains(column.id())).toList();
  }

  /** There may be too many to remember, so it reads the shards that have any once more. */
  private final class SkippedKeys implements RowCursor {
    private final HistoryHolds.Held history;
    private @Nullable Inverse inverse;

    SkippedKeys(HistoryHolds.Held history) {
      this.history = history;
    }

    @Override
    public @Nullable Rows next() {
      while (!withSkippedKeys.isEmpty()) {
        snapshot.requireRightsKept();
        Part part = withSkippedKeys.element();
        inverse = inverse == null ? part.open() : inverse;
        Inverse.Step step = inverse.next();
        if (step == null) {
          closeShard();
          withSkippedKeys.remove();
        } else if (step.skipped().size() > 0) {
          return rows(part.history.table(), step);
        }
      }
      return null;
    }

    private Rows rows(Table table, Inverse.Step step) {
      ChangeLayout layout = new ChangeLayout(table, table.schema().columns());
      return Cells.rows(
          SKIPPED_COLUMNS,
          IntStream.range(0, step.skipped().size())
              .mapToObj(
                  row ->
                      Cells.row(
                          table.name(),
                          layout.describe(step.skipped().get(row), session.settings().zone()),
                          step.skippedFor().get(row)))
              .toList());
    }

    @Override
    public void close() {
      history.close();
      closeShard();
    }

    private void closeShard() {
      if (inverse != null) {
        inverse.close();
        inverse = null;
      }
    }
  }
}
