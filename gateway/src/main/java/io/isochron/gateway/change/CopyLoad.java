package io.isochron.gateway.change;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.ShardedBatch;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Spares;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.formats.CopyOptions;
import io.isochron.formats.CopyReader;
import io.isochron.formats.CopyRows;
import io.isochron.formats.CopySplitter;
import io.isochron.formats.Segment;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.pgwire.CopyInput;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One COPY FROM STDIN. The connection's thread cuts the stream into segments, the WRITE pool parses
 * several at once, and they reach the write in the order in which they came.
 */
public final class CopyLoad {
  private static final String OP_COLUMN = "sys_op";

  /** The segments that may be on their way at once, which bounds a stream's memory. */
  private static final int WINDOW = 8;

  private final SessionState session;
  private final TableWriter writer;
  private final ChangeLayout layout;
  private final CopyReader reader;
  private final int width;
  private final Spares<CopyRows> spares = new Spares<>(WINDOW * CopySplitter.SEGMENT_BYTES);

  /** The position of {@code sys_op} among the columns, or -1. */
  private final int opColumn;

  private final Deque<CompletableFuture<Done>> inFlight = new ArrayDeque<>();
  private CompletableFuture<Done> newest = completedFuture(Done.DONE);

  /** Rises before and after each piece of input, so it is even while the client is awaited. */
  private final AtomicLong turns = new AtomicLong();

  private CopyLoad(
      SessionState session, TableWriter writer, List<String> given, CopyOptions options) {
    this.session = session;
    this.writer = writer;
    Table table = writer.table();
    List<String> names =
        given.isEmpty() ? table.schema().columns().stream().map(Column::name).toList() : given;
    width = names.size();
    opColumn = names.indexOf(OP_COLUMN);
    List<Column> columns = columns(table, names);
    layout = new ChangeLayout(table, columns);
    List<DataType> types = new ArrayList<>(columns.stream().map(Column::type).toList());
    if (opColumn >= 0) {
      types.add(opColumn, DataType.INTEGER);
    }
    reader = new CopyReader(options, table.name(), names, types, session.settings().zone());
  }

  /** Opens the stream before the client is told to send, which is what orders repeated keys. */
  public static Result start(SessionState session, Statement.CopyIn statement) {
    Transaction.requireWritable(session.settings());
    CopyOptions options = CopyOptions.of(statement.options());
    TableWriter writer = new TableWriter(session, statement.table(), session.fresh());
    try {
      CopyLoad load = new CopyLoad(session, writer, statement.columns(), options);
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
    try {
      session.cancellation().onCancel(input::abort);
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
              splitter.feed(bytes);
              turns.incrementAndGet();
            });
        session.watchdog().stopIdling();
        splitter.finish();
      } finally {
        // Whatever went wrong here, an error in an earlier line is the one to report.
        Futures.join(newest);
      }
      long rows = writer.finish();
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
    Futures.onFailure(newest, _ -> input.abort(SqlState.CANCELLED.error("the COPY has failed")));
  }

  /** Returns what passes the segment's rows on to the write. */
  private Runnable parse(Segment segment) {
    CopyRows rows = reader.parse(segment, spares.take());
    List<Vector> columns = new ArrayList<>(List.of(rows.columns()));
    LongVector ops =
        opColumn < 0
            ? LongVector.filled(ColumnIds.UPSERT, rows.rows())
            : ops((LongVector) columns.remove(opColumn), rows);
    Batch changes = layout.arrange(columns.toArray(Vector[]::new), ops, rows::locate);
    if (layout.isPartial()) {
      return () -> writer.upsert(changes, layout, rows::locate);
    }
    ShardedBatch sharded = session.cluster().writes().shard(changes);
    spares.give(rows, segment.byteSize());
    return () -> writer.upsert(sharded);
  }

  private static LongVector ops(LongVector given, CopyRows rows) {
    for (int row = 0; row < given.size(); row++) {
      if (given.get(row) != ColumnIds.UPSERT && given.get(row) != ColumnIds.DELETE) {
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
