package io.isochron.gateway.change;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.ShardedBatch;
import io.isochron.coordinator.write.Writes;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.BufferPool;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyReader;
import io.isochron.pgvalues.CopyRows;
import io.isochron.pgvalues.CopySplitter;
import io.isochron.pgvalues.Segment;
import io.isochron.pgwire.CopyInput;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One COPY FROM STDIN. The connection's thread cuts the stream into segments, the WRITE pool parses
 * several at once, and they reach the write in the order in which they came.
 */
public final class CopyLoad {
  private static final String OP_COLUMN = "sys_op";

  /** The segments that may be on their way at once, which bounds a stream's memory. */
  private static final int WINDOW = 8;

  /** Vectors that wait to be used again, by any stream. */
  private static final BufferPool<CopyRows> SPARES =
      new BufferPool<>(Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64));

  /** A smaller segment would waste their room. */
  private static final int LEAST_POOLED_BYTES = 64 << 10;

  /** Counted for the bytes that wait in the connection, which lie outside the heap. */
  private static final long INPUT_BYTES = 2 << 20;

  /** A COPY this small is parsed on its own thread, and not in the pool behind large ones. */
  private static final int FEW_BYTES = 512 << 10;

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(5);

  private final SessionState session;
  private final Hold buffers;

  private long received;
  private boolean isWhole;
  private final TableWriter writer;
  private final ChangeLayout layout;
  private final CopyReader reader;
  private final int width;
  private final @Nullable CopyFilter filter;
  private final CopyOptions options;
  private long skipped;

  /** Whether a check uses a sequence, and whether it or the defaults then see each other's rows. */
  private final boolean checksUseSequences;

  private final boolean takesTurns;

  /** The position of {@code sys_op} among the columns, or -1. */
  private final int opColumn;

  /** For a user without UPDATE, a key that has a row is an error, as it is in PostgreSQL. */
  private final boolean onlyInserts;

  private final Deque<CompletableFuture<Done>> inFlight = new ArrayDeque<>();
  private CompletableFuture<Done> newest = completedFuture(Done.DONE);

  /** Rises before and after each piece of input, so it is even while the client is awaited. */
  private final AtomicLong turns = new AtomicLong();

  private CopyLoad(
      SessionState session,
      TableWriter writer,
      Statement.CopyIn statement,
      CopyOptions options,
      Rights rights) {
    List<String> given = statement.columns();
    this.session = session;
    this.writer = writer;
    buffers = session.memory().hold("a COPY");

    Table table = writer.table();
    List<String> names =
        given.isEmpty()
            ? table.schema().visibleColumns().stream().map(Column::name).toList()
            : given;
    width = names.size();
    opColumn = names.indexOf(OP_COLUMN);
    rights.require(Right.INSERT, table);
    if (opColumn >= 0) {
      rights.require(Right.UPDATE, table);
      rights.require(Right.DELETE, table);
    }
    onlyInserts = !rights.has(Right.UPDATE, Securable.table(table.id()));
    List<Column> columns = columns(table, names);
    layout = writer.layout(columns);
    writer.mayRepeatKeys();
    if (opColumn >= 0) {
      writer.mayMixDeletes();
      if (layout.generatesKeys()) {
        throw SqlState.INVALID_PARAMETER.error(
            "a COPY with sys_op must name every column of the key");
      }
    }
    List<DataType> types = new ArrayList<>(columns.stream().map(Column::type).toList());
    if (opColumn >= 0) {
      types.add(opColumn, DataType.INTEGER);
    }
    Map<String, Vector> defaults = new HashMap<>();
    for (Column column : columns) {
      if (statement.options().containsKey("default")
          && (column.defaultValue() != null
              || table.schema().defaults().containsKey(column.id()))) {
        Expr value = layout.defaultExpression(column);
        if (!ColumnDefaults.isConstant(value)) {
          throw SqlState.NOT_SUPPORTED.error(
              "COPY's option DEFAULT is not supported for a column whose default is computed; leave the column out");
        }
        defaults.put(column.name(), Expressions.compute(session, value, 1));
      }
    }
    reader =
        new CopyReader(
            options, statement.table().name(), names, types, defaults, session.settings().zone());
    this.options = options;
    filter =
        statement.where() == null
            ? null
            : new CopyFilter(session, statement.where(), statement.table().name(), names, types);
    List<SequenceCall> ofChecks = layout.sequenceCalls(false);
    checksUseSequences = !ofChecks.isEmpty();
    takesTurns = checksUseSequences && Expressions.shareNumbers(session, ofChecks);
    if (takesTurns) {
      writer.takeTurns();
    }
    if (filter != null) {
      requireApart(filter.sequenceCalls());
    }
  }

  /** A row's defaults are computed only once it has met the condition. */
  private void requireApart(List<SequenceCall> ofFilter) {
    List<SequenceCall> ofRows = ofFilter.isEmpty() ? List.of() : layout.sequenceCalls(true);
    if (!ofRows.isEmpty()
        && Expressions.shareNumbers(
            session, Stream.concat(ofFilter.stream(), ofRows.stream()).toList())) {
      throw SqlState.NOT_SUPPORTED.error(
          "COPY's WHERE cannot share a sequence's current number with a default or a check");
    }
  }

  /** Opens the stream before the client is told to send, which is what orders repeated keys. */
  public static Result start(SessionState session, Statement.CopyIn statement) {
    Transaction.requireWritable(session.settings());
    CopyOptions options = CopyOptions.of(statement.options());
    CatalogState locked = Changes.take(session, statement.table());
    TableWriter writer = new TableWriter(session, statement.table(), locked);
    try {
      CopyLoad load = new CopyLoad(session, writer, statement, options, session.rights(locked));
      return new Result.CopyIn(options.isBinary(), load.width, writer.order(), load::load);
    } catch (IsochronException e) {
      writer.fail();
      throw e;
    }
  }

  private static List<Column> columns(Table table, List<String> names) {
    Set<String> seen = new HashSet<>();
    List<Column> columns = new ArrayList<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw SqlState.DUPLICATE_COLUMN.error("column \"" + name + "\" specified more than once");
      }
      if (!name.equals(OP_COLUMN)) {
        columns.add(table.column(name));
      }
    }
    return columns;
  }

  private long load(CopyInput input) {
    try (buffers) {
      session.cancellation().onCancel(input::abort);
      session.transaction().progress().reads(() -> turns.get() % 2 == 0 && !isWhole);
      Writes writes = session.cluster().writes();
      if (writes.isAcrossMachines()) {
        input.paceBy(writes::received);
      }
      session
          .watchdog()
          .startIdling(
              session.settings().idleTimeout(),
              () -> turns.get() % 2 == 0 ? turns.get() : new Object());
      CopySplitter splitter = reader.splitter(segment -> submit(segment, input));
      try {
        input.forEach(
            bytes -> {
              turns.incrementAndGet();
              received += bytes.remaining();
              splitter.feed(bytes);
              buffers.set(splitter.capacity() + Math.min(received, INPUT_BYTES));
              turns.incrementAndGet();
            });
        session.watchdog().stopIdling();
        isWhole = true;
        splitter.finish();
      } finally {
        // Whatever went wrong here, an error in an earlier line is the one to report.
        Futures.join(newest);
      }
      long rows = writer.finish();
      if (skipped > 0) {
        input.warn(
            SqlState.INVALID_TEXT.error(
                (skipped == 1 ? "1 row was" : skipped + " rows were")
                    + " skipped due to data type incompatibility"));
      }
      session.awaitClient();
      return rows;
    } finally {
      writer.fail();
    }
  }

  private void submit(Segment segment, CopyInput input) {
    if (inFlight.size() == WINDOW) {
      Futures.join(inFlight.remove());
    }
    Runnable repay = borrow(segment.footprint(width));
    if (isWhole && received <= FEW_BYTES && inFlight.isEmpty()) {
      try {
        parse(segment).run();
      } finally {
        repay.run();
      }
      return;
    }

    Scheduler scheduler = session.cluster().scheduler();
    CompletableFuture<Runnable> parsing =
        scheduler.compute(Scheduler.Pool.WRITE, () -> parse(segment));
    CompletableFuture<Done> previous = newest;
    newest =
        scheduler.spawn(
            () -> {
              Futures.join(previous);
              Futures.join(parsing).run();
              return Done.DONE;
            });
    inFlight.add(newest);
    Futures.always(newest, repay);
    Futures.onFailure(newest, _ -> input.abort(SqlState.CANCELLED.error("the COPY has failed")));
  }

  /** Holds up the client until a segment fits: first for this stream's own, then for others'. */
  private Runnable borrow(long bytes) {
    Scheduler scheduler = session.cluster().scheduler();
    Deadline deadline = scheduler.deadline(LONGEST_WAIT);
    while (true) {
      Runnable repay = session.memory().borrow(bytes, inFlight.isEmpty());
      if (repay != null) {
        return repay;
      }
      session.cancellation().check();
      if (!inFlight.isEmpty()) {
        Futures.join(inFlight.remove());
        deadline = scheduler.deadline(LONGEST_WAIT);
      } else if (deadline.hasPassed() || buffers.isHopeless(bytes)) {
        throw buffers.refusal(bytes);
      } else {
        scheduler.sleep(PAUSE);
      }
    }
  }

  /** Returns what passes the segment's rows on to the write. */
  private Runnable parse(Segment segment) {
    CopyRows rows =
        reader.parse(segment, segment.byteSize() < LEAST_POOLED_BYTES ? null : SPARES.take());
    int bad = rows.skipped();
    int bytes = segment.byteSize();
    CopyFilter where = filter;
    // A condition may ask the session, so it is tested in the stream's order. Keys are drawn in it
    // too.
    Runnable send =
        where == null && !layout.generatesKeys() && !checksUseSequences
            ? arrange(rows, bytes)
            : () -> sendInOrder(where == null ? rows : where.apply(rows), bytes);
    return () -> {
      skipped += bad;
      options.requireFewSkipped(skipped);
      send.run();
    };
  }

  private void sendInOrder(CopyRows rows, int bytes) {
    if (!takesTurns) {
      arrange(rows, bytes).run();
      return;
    }
    for (int row = 0; row < rows.rows(); row++) {
      session.cancellation().check();
      arrange(rows.select(new int[] {row}), 0).run();
    }
  }

  private Runnable arrange(CopyRows rows, int bytes) {
    if (rows.rows() == 0) {
      return () -> {};
    }
    List<Vector> columns = new ArrayList<>(List.of(rows.columns()));
    LongVector ops =
        opColumn < 0
            ? LongVector.filled(ColumnIds.UPSERT, rows.rows())
            : ops((LongVector) columns.remove(opColumn), rows);
    Batch changes = layout.arrange(columns.toArray(Vector[]::new), ops, rows::locate);
    if (onlyInserts) {
      return () -> writer.insert(changes, layout, rows::locate);
    }
    if (layout.isPartial() || layout.generatesKeys() || writer.mayBeLate(layout)) {
      return () -> writer.upsertUnlessLate(changes, layout, rows::locate);
    }
    writer.check(changes, rows::locate);
    ShardedBatch sharded = session.cluster().writes().shard(writer.table(), changes);
    if (bytes >= LEAST_POOLED_BYTES && !writer.mayKeepRows()) {
      SPARES.give(rows, rows.capacityBytes());
    }
    return () -> writer.upsert(changes, sharded);
  }

  private static LongVector ops(LongVector given, CopyRows rows) {
    for (int row = 0; row < given.size(); row++) {
      if (Long.compareUnsigned(given.get(row), ColumnIds.DELETE) > 0) {
        throw rows.locate(
            SqlState.INVALID_PARAMETER.error(
                "sys_op must be 0 or empty to upsert and 1 to delete, not " + given.get(row)),
            row,
            OP_COLUMN);
      }
    }
    // A NULL reads as 0, which is UPSERT; a new vector over the same values forgets that it was
    // one.
    return new LongVector(given.values(), given.size());
  }
}
