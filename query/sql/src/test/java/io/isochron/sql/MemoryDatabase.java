package io.isochron.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.Query;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.context.Peer;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.context.Slice;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.Scratch;
import io.isochron.executor.exchange.Sizes;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.pgvalues.PgTypes;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableName;
import io.isochron.testkit.postgres.Answer;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The least of a gateway: the planner and the executor over tables in memory. */
final class MemoryDatabase implements Tables, QueryContext {
  /** A generated statement can rightly ask for billions of rows. */
  private static final int MOST_ROWS = 1_000_000;

  private final AtomicLong checksLeft = new AtomicLong(Long.MAX_VALUE);

  /** So small that a few rows take every path that is meant for millions. */
  private static final Sizes TINY = new Sizes(300, 3);

  private static final Scheduler SCHEDULER =
      new SystemScheduler(4, Throwable::printStackTrace).forRequests();
  private static final Disk DISK =
      new LocalDisk(Path.of("target", "scratch-" + UUID.randomUUID()), UUID.randomUUID());
  private static final Scratch SCRATCH = new Scratch(DISK);

  /** How queries are run. */
  enum Mode {
    USUAL(4, 1 << 30),
    SPLIT_ON_ONE_THREAD(1, 1 << 30),
    SPLIT_ON_THREADS(4, 1 << 30),
    SPILLED(3, 0),
    SLICED(2, 1 << 30);

    private final int threads;
    private final long bufferBytes;

    Mode(int threads, long bufferBytes) {
      this.threads = threads;
      this.bufferBytes = bufferBytes;
    }
  }

  private Mode mode = Mode.USUAL;

  /** Decides, from a statement's text, how many peers come, and when, and which of them fail. */
  private Random fate = new Random(0);

  private List<Peer> peers = List.of();
  private boolean isPeer;
  int slicesStarted;
  private final Map<String, MemoryTable> tables = new HashMap<>();
  private final List<Vector> parameters = new ArrayList<>();
  private int nextId;
  private long delta;

  /** Runs statements, and gives the last one's answer. Each change takes the next delta. */
  Answer run(String sql, String... values) {
    Answer answer = Answer.of(List.of(), List.of());
    for (Statement statement : Statements.parse(sql)) {
      if (statement instanceof Statement.CreateTable create) {
        tables.put(create.table().name(), new MemoryTable(++nextId, create));
      } else {
        answer =
            run(Planner.plan((Statement.Plannable) statement, List.of(), timeZone(), this), values);
      }
    }
    return answer;
  }

  /** As {@link #run}, with an error as an answer. */
  Answer attempt(String sql, String... values) {
    try {
      return run(sql, values);
    } catch (IsochronException e) {
      return Answer.failure(e.state().code());
    }
  }

  /** As {@link #attempt}, in another mode. */
  Answer attempt(Mode other, String sql) {
    mode = other;
    fate = new Random(sql.hashCode());
    try {
      return attempt(sql);
    } finally {
      mode = Mode.USUAL;
      peers = List.of();
      assertThat(DISK.list()).as("scratch files left by %s", sql).isEmpty();
    }
  }

  /** The lines of EXPLAIN ANALYZE. */
  List<String> analyze(Mode other, String sql) {
    mode = other;
    try {
      return Query.prepare(((Planned.Select) plan(sql)).plan()).analyze(this, () -> 0);
    } finally {
      mode = Mode.USUAL;
    }
  }

  Planned plan(String sql, DataType... declared) {
    return Planner.plan(
        (Statement.Plannable) Statements.parse(sql).getFirst(),
        Arrays.asList(declared),
        timeZone(),
        this);
  }

  Answer run(Planned planned, String... values) {
    parameters.clear();
    for (int i = 0; i < values.length; i++) {
      parameters.add(parse(planned.parameterTypes().get(i), values[i]));
    }
    if (planned instanceof Planned.Select select) {
      List<DataType> types = select.plan().types();
      List<String> columns =
          IntStream.range(0, types.size())
              .mapToObj(i -> select.names().get(i) + " " + PgTypes.name(types.get(i)))
              .toList();
      return Answer.of(columns, lines(select.plan()));
    }
    Planned.Change change = (Planned.Change) planned;
    assertThat(change.plan().types())
        .isEqualTo(change.columns().stream().map(Column::type).toList());
    List<Rows> rows = rows(change.plan());
    boolean delete = change.verb() == Statement.Verb.DELETE;
    delta++;
    rows.forEach(row -> table(change.table().name()).write(change.columns(), row, delete, delta));
    return Answer.of(List.of(), List.of(Integer.toString(rows.size())));
  }

  MemoryTable table(String name) {
    return tables.get(name);
  }

  List<String> lines(Plan plan) {
    List<DataType> types = plan.types();
    return rows(plan).stream()
        .map(
            row ->
                IntStream.range(0, types.size())
                    .mapToObj(i -> print(types.get(i), row.column(i)))
                    .collect(Collectors.joining("|")))
        .toList();
  }

  private List<Rows> rows(Plan plan) {
    List<Rows> all = new ArrayList<>();
    Query.prepare(plan)
        .run(this)
        .drain(
            rows -> {
              if (all.size() > MOST_ROWS) {
                throw SqlState.OUT_OF_MEMORY.error("the answer is too long for a test to keep");
              }
              IntStream.range(0, rows.count()).forEach(i -> all.add(rows.slice(i, i + 1)));
            });
    return all;
  }

  static Vector parse(DataType type, String text) {
    Vector vector = type.newVector(1);
    if (text == null) {
      vector.appendNull();
    } else {
      byte[] bytes = text.getBytes(UTF_8);
      ValueFormats.text(type, ZoneOffset.UTC).parse(bytes, 0, bytes.length, vector);
    }
    return vector;
  }

  private static String print(DataType type, Vector value) {
    if (value.isNull(0)) {
      return "null";
    }
    ByteSink out = new ByteSink();
    ValueFormats.text(type, ZoneOffset.UTC).write(value, 0, out);
    return new String(out.toArray(), UTF_8);
  }

  @Override
  public Relation resolve(Reference reference) {
    if (reference.ofType()) {
      throw SqlState.UNDEFINED_OBJECT.error("type " + reference.name() + " does not exist");
    }
    if (reference.name().equals(new TableName("sys", "deltas"))) {
      return new SystemView(
          "sys.deltas", List.of(new Column(0, "delta", DataType.BIGINT, true, null)));
    }
    MemoryTable table = tables.get(reference.name().toString());
    if (table == null) {
      throw SqlState.UNDEFINED_TABLE.error("relation " + reference.name() + " does not exist");
    }
    return table.stored;
  }

  @Override
  public OpenTable open(TableRef ref, long[] arguments) {
    long last = arguments.length == 0 ? delta : arguments[arguments.length - 1];
    long first =
        ref.period() == TableRef.Period.HISTORY ? 0 : arguments.length == 2 ? arguments[0] : last;
    return table(ref.name()).open(first, last);
  }

  @Override
  public RowCursor systemView(String name) {
    return RowCursor.of(new Rows(1, LongVector.filled(delta, 1)));
  }

  @Override
  public Vector call(Expr.SessionCall function, Rows arguments) {
    Vector values = function.type().newVector(arguments.count());
    Vector value =
        function.type().holdsBytes()
            ? parse(function.type(), "text")
            : LongVector.filled(function.type().equals(DataType.BOOLEAN) ? 1 : delta, 1);
    IntStream.range(0, arguments.count()).forEach(_ -> values.append(value, 0));
    return values;
  }

  @Override
  public Vector parameter(int index) {
    return parameters.get(index);
  }

  @Override
  public ZoneId timeZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public void checkCancelled() {
    if (checksLeft.decrementAndGet() < 0) {
      throw SqlState.CANCELLED.error("cancelled");
    }
  }

  void cancelAfter(long checks) {
    checksLeft.set(checks);
  }

  @Override
  public Resources newResources() {
    return new ReportPool(
            SCHEDULER, SCRATCH, mode == Mode.USUAL ? Sizes.STANDARD : TINY, mode.threads, 1)
        .lease();
  }

  @Override
  public List<Peer> peers() {
    if (mode == Mode.SLICED && peers.isEmpty() && fate.nextInt(3) == 0) {
      peers = Collections.nCopies(1 + fate.nextInt(4), new OwnPeer());
    }
    return isPeer ? List.of() : peers;
  }

  private final class OwnPeer implements Peer {
    @Override
    public String name() {
      return "itself";
    }

    @Override
    public RowCursor start(Slice slice) {
      slicesStarted++;
      Codec<Slice> codec = Codec.of(Slice.class);
      RowCursor rows = Query.prepare(codec.decode(codec.encode(slice))).run(MemoryDatabase.this);
      RowCursor mortal =
          () -> {
            if (fate.nextInt(10) == 0) {
              throw SqlState.NODE_UNREACHABLE.error("the peer has died");
            }
            isPeer = true;
            try {
              return rows.next();
            } finally {
              isPeer = false;
            }
          };
      return mortal.onClose(rows::close);
    }
  }

  @Override
  public long bufferLimit() {
    return mode.bufferBytes;
  }

  @Override
  public long memoryLimit() {
    return 1 << 30;
  }
}
