package io.isochron.gateway.constraint;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.Query;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.read.OverlaidTable;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.ReadSet;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads tables as constraints see them: at the latest delta that the gateway knows, under the
 * write's finished statements, and whatever the user's rights. Make one after taking the locks that
 * it rests on. One thread at a time; it blocks.
 */
public final class LatestRows implements AutoCloseable {
  /** More values than this are found sooner by one scan than by a lookup for each. */
  private static final int MOST_LOOKUPS = 512;

  private static final int LOOKUPS_AT_ONCE = 16;
  private static final String VALUES = "values";
  private static final String ROWS = "rows";

  /**
   * Distinct rows of values. The first columns are looked for, and any others only come along.
   *
   * @param areOfChildren whether they are looked for in a parent, whose types say how they compare
   */
  public record Values(List<DataType> types, Rows rows, boolean areOfChildren) {
    public Values(List<DataType> types, Rows rows) {
      this(types, rows, false);
    }

    public static Values of(ValueSet set) {
      return new Values(set.types(), set.rows());
    }

    private Values slice(int from, int to) {
      return new Values(types, rows.slice(from, to), areOfChildren);
    }

    private Expr equalTo(List<Expr> held, List<Expr> own) {
      return areOfChildren ? equal(own, held) : equal(held, own);
    }

    private Plan plan() {
      return new Plan.SystemView(VALUES, types);
    }
  }

  private final SessionState session;
  private final CatalogView view;
  private final Map<Integer, StagedRows> staged = new HashMap<>();

  public LatestRows(SessionState session) {
    this(session, session.definitions().over(session.transaction().stateForChecks()));
  }

  LatestRows(SessionState session, CatalogView view) {
    this.session = session;
    this.view = view;
  }

  public CatalogState state() {
    return view.state();
  }

  public Table table(int id) {
    return requireNonNull(view.state().tables().get(id));
  }

  public static Plan scan(Table table, List<Column> columns) {
    return new Plan.TableScan(reference(table), columns.stream().map(ScanColumn::of).toList());
  }

  /** A committed delta's rows, which no change of the write shows in. */
  public static Plan scanAt(Table table, long delta, List<Column> columns) {
    List<Expr> at = List.of(Expr.Literal.of(DataType.BIGINT, delta));
    return new Plan.TableScan(
        new TableRef(
            table.id(), table.name(), table.schemaAt(delta), TableRef.Period.AS_OF_DELTA, at),
        columns.stream().map(ScanColumn::of).toList());
  }

  private static TableRef reference(Table table) {
    return TableRef.current(table.id(), table.name(), table.schema());
  }

  public TableAccess committed(Table table) {
    long delta = view.committed().lastDelta();
    return at(view.readableAt(table, delta), delta);
  }

  private TableAccess at(Table table, long delta) {
    ReadOptions anyEngine = new ReadOptions(null, session.settings().maxWait());
    return new TableAccess(session, table, delta, delta, anyEngine).readBy(ReadSet.Reader.CHECK);
  }

  /** Null if the write has not changed the table. */
  @Nullable StagedRows staged(Table table) {
    return session.transaction().hasChanged(table.id(), session.settings(), view.committed())
        ? staged.computeIfAbsent(table.id(), _ -> session.stagedRows(table))
        : null;
  }

  private OpenTable overlaid(Table table) {
    return overlaid(table, ReadSet.Reader.CHECK);
  }

  private OpenTable overlaid(Table table, ReadSet.Reader reader) {
    StagedRows changes = staged(table);
    TableAccess committed = committed(table).readBy(reader);
    return changes == null ? committed : new OverlaidTable(committed, changes);
  }

  public RowCursor run(Plan plan) {
    return run(plan, Map.of(), this::overlaid);
  }

  private RowCursor run(
      Plan plan, Map<String, Supplier<RowCursor>> views, Function<Table, OpenTable> tables) {
    return run(Query.prepare(plan), Parameters.NONE, views, tables);
  }

  private RowCursor run(
      Query query,
      Parameters parameters,
      Map<String, Supplier<RowCursor>> views,
      Function<Table, OpenTable> tables) {
    return query.run(
        new GivenRows(session, parameters, views) {
          @Override
          public OpenTable open(TableRef reference, long[] arguments) {
            Table table = table(reference.id());
            return reference.period() == TableRef.Period.AS_OF_DELTA && view.stored(table) != null
                ? at(table, arguments[0])
                : tables.apply(table);
          }
        });
  }

  /** A plan's first row, or null. */
  public @Nullable Rows first(Plan plan) {
    Plan limited = new Plan.Limit(plan, null, Expr.Literal.of(DataType.BIGINT, 1));
    Rows rows = Expressions.gather(plan.types(), run(limited)::drain);
    return rows.count() == 0 ? null : rows;
  }

  /** Those of some values that no row of a table has in some columns, which identify its rows. */
  public Values missing(Table table, List<Integer> ids, Values wanted) {
    Values values = new Values(wanted.types, wanted.rows, true);
    List<Column> columns = Expressions.columns(table.schema(), ids);
    Map<String, Supplier<RowCursor>> views = new HashMap<>(given(values));
    Plan present = scan(table, columns);
    if (!isKey(table, ids)) {
      present = new Plan.SystemView(ROWS, present.types());
      Rows found =
          Expressions.gather(present.types(), sink -> matching(table, columns, ids, values, sink));
      views.put(ROWS, () -> RowCursor.of(found));
    }
    List<Expr> held =
        ExprTrees.map(
            ExprTrees.columns(present.types()), it -> ExprTrees.shift(it, values.types.size()));
    Plan plan =
        new Plan.Join(
            Plan.JoinKind.ANTI,
            values.plan(),
            present,
            values.equalTo(held, ExprTrees.columns(values.types)));
    RowCursor absent = run(plan, views, it -> overlaid(it, ReadSet.Reader.CHECK_OF_PRESENCE));
    return new Values(values.types, Expressions.gather(values.types, absent::drain));
  }

  /**
   * Gives the rows that have one of some values in the columns of some ids: the wanted columns,
   * which include those, and then the value.
   */
  public void matching(
      Table table, List<Column> wanted, List<Integer> ids, Values values, Consumer<Rows> sink) {
    matchingUnchanged(table, wanted, ids, values, sink);
    matchingChanged(table, wanted, ids, values, sink);
  }

  /** As {@link #matching}, among the rows that the write has changed. */
  void matchingChanged(
      Table table, List<Column> wanted, List<Integer> ids, Values values, Consumer<Rows> sink) {
    StagedRows changes = values.rows.count() == 0 ? null : staged(table);
    if (changes != null) {
      Plan rows = new Plan.SystemView(ROWS, Expressions.types(wanted));
      Map<String, Supplier<RowCursor>> views = new HashMap<>(given(values));
      views.put(ROWS, () -> upserts(table, changes, wanted));
      run(join(rows, Expressions.inputs(ids, wanted), values), views, this::committed).drain(sink);
    }
  }

  /** As {@link #matching}, among the rows that the write has not changed. */
  public void matchingUnchanged(
      Table table, List<Column> wanted, List<Integer> ids, Values values, Consumer<Rows> sink) {
    List<ScanColumn> columns = new ArrayList<>(wanted.stream().map(ScanColumn::of).toList());
    columns.add(ScanColumn.Hidden.KEY);
    int[] withoutKey =
        IntStream.range(0, columns.size() + values.types.size())
            .filter(it -> it != wanted.size())
            .toArray();
    Consumer<Rows> unchanged =
        rows -> {
          Selection kept = new Selection(rows.count());
          StagedRows changes = staged(table);
          if (changes != null) {
            var found = changes.find((BytesVector) rows.column(wanted.size()));
            kept = kept.keep(row -> found.get(row) == null);
          }
          if (kept.size() > 0) {
            sink.accept(kept.of(rows.pick(withoutKey)));
          }
        };
    matchingCommitted(table, columns, Expressions.inputs(ids, wanted), ids, values, unchanged);
  }

  /** Whether a committed row has one of some values, whatever the write has done to it. */
  boolean hasCommitted(Table table, List<Integer> ids, Values values) {
    List<Column> columns = Expressions.columns(table.schema(), ids);
    AtomicBoolean found = new AtomicBoolean();
    matchingCommitted(
        table,
        columns.stream().map(ScanColumn::of).toList(),
        Expressions.inputs(ids, columns),
        ids,
        values,
        rows -> found.compareAndSet(false, rows.count() > 0));
    return found.get();
  }

  private void matchingCommitted(
      Table table,
      List<ScanColumn> columns,
      List<Expr> held,
      List<Integer> ids,
      Values values,
      Consumer<Rows> sink) {
    int count = values.rows.count();
    if (count == 0) {
      return;
    }
    Plan.TableScan scan = new Plan.TableScan(reference(table), columns);
    IndexedValues index = IndexedValues.of(committed(table), scan, ids, values);
    int done =
        index != null
            ? lookUp(index, scan, held, values, sink)
            : count > MOST_LOOKUPS ? 0 : lookUp(scan, held, values, sink);
    if (done < count) {
      Values rest = values.slice(done, count);
      run(join(scan, held, rest), given(rest), this::committed).drain(sink);
    }
  }

  /** Finds the rows of many values at a time by an index. Returns for how many it could. */
  private int lookUp(
      IndexedValues index, Plan scan, List<Expr> held, Values values, Consumer<Rows> sink) {
    int count = values.rows.count();
    for (int done = 0; done < count; done += IndexedValues.AT_ONCE) {
      Values some = values.slice(done, Math.min(count, done + IndexedValues.AT_ONCE));
      Rows found = index.candidates(some.rows);
      if (found == null) {
        return done;
      }
      if (found.count() > 0) {
        Map<String, Supplier<RowCursor>> views = new HashMap<>(given(some));
        views.put(ROWS, () -> RowCursor.of(found));
        Plan rows = new Plan.SystemView(ROWS, scan.types());
        run(join(rows, held, some), views, this::committed).drain(sink);
      }
    }
    return count;
  }

  /**
   * Finds the rows of one value after another by a key or an index. Returns for how many it could.
   */
  private int lookUp(Plan scan, List<Expr> held, Values values, Consumer<Rows> sink) {
    List<Expr> parameters =
        IntStream.range(0, values.types.size())
            .<Expr>mapToObj(i -> new Expr.Parameter(i, values.types.get(i)))
            .toList();
    List<Expr> columns =
        Stream.concat(ExprTrees.columns(scan.types()).stream(), parameters.stream()).toList();
    Query query =
        Query.prepare(
            new Plan.Project(new Plan.Filter(scan, values.equalTo(held, parameters)), columns));
    int count = values.rows.count();
    for (int done = 0; done < count; done += LOOKUPS_AT_ONCE) {
      Queue<Rows> found = new ConcurrentLinkedQueue<>();
      AtomicBoolean needsScan = new AtomicBoolean();
      Futures.inParallel(
          session.cluster().scheduler(),
          IntStream.range(done, Math.min(count, done + LOOKUPS_AT_ONCE)).boxed().toList(),
          LOOKUPS_AT_ONCE,
          row -> {
            Parameters value =
                new Parameters(values.types, values.rows.slice(row, row + 1).columns());
            run(query, value, Map.of(), table -> new Unscanned(committed(table), needsScan))
                .drain(found::add);
          });
      if (needsScan.get()) {
        return done;
      }
      found.forEach(sink);
    }
    return count;
  }

  /** A table that gives no rows to a scan, and only notes that one was needed. */
  private record Unscanned(TableAccess table, AtomicBoolean needsScan) implements OpenTable {
    @Override
    public long first() {
      return table.first();
    }

    @Override
    public long last() {
      return table.last();
    }

    @Override
    public List<StoredRow> lookup(BytesVector keys) {
      return table.lookup(keys);
    }

    @Override
    public Optional<List<KeyedRow>> fewRows(FewRows wanted) {
      return table.fewRows(wanted);
    }

    @Override
    public PageCursor scan(int shard, Scan scan, byte[] program) {
      needsScan.set(true);
      return table.run(program, BatchCursor.of(List.of()));
    }
  }

  /** All of a write's changes to a table, with KEY, OP and some columns. */
  static BatchCursor changes(Table table, StagedRows staged, Collection<Column> columns) {
    int[] ids =
        columns.stream()
            .filter(it -> !table.schema().isKey(it))
            .mapToInt(Column::id)
            .distinct()
            .sorted()
            .toArray();
    return BatchCursor.chain(
        IntStream.range(0, table.shards().size())
            .filter(shard -> staged.mayTouch(shard, KeyRange.ALL))
            .<Supplier<BatchCursor>>mapToObj(
                shard -> () -> staged.changes(shard, KeyRange.ALL, ids))
            .toList());
  }

  private static RowCursor upserts(Table table, StagedRows staged, List<Column> columns) {
    BatchCursor batches = changes(table, staged, columns).map(RowWatch::upserts);
    RowCursor rows =
        () -> {
          Batch batch = batches.next();
          return batch == null ? null : Expressions.rowsOf(batch, table.schema(), columns);
        };
    return rows.onClose(batches::close);
  }

  private static boolean isKey(Table table, List<Integer> ids) {
    return Set.copyOf(ids).equals(Set.copyOf(table.schema().keyIds()));
  }

  private static Map<String, Supplier<RowCursor>> given(Values values) {
    return Map.of(VALUES, () -> RowCursor.of(values.rows));
  }

  private static Plan join(Plan rows, List<Expr> held, Values values) {
    List<Expr> wanted =
        ExprTrees.map(
            ExprTrees.columns(values.types), it -> ExprTrees.shift(it, rows.types().size()));
    return new Plan.Join(Plan.JoinKind.INNER, rows, values.plan(), values.equalTo(held, wanted));
  }

  /** Whether each of a child's values equals its parent's. The longer list's rest is ignored. */
  static Expr equal(List<Expr> child, List<Expr> parent) {
    return Exprs.and(
        IntStream.range(0, Math.min(child.size(), parent.size()))
            .mapToObj(
                i ->
                    Exprs.compare(
                        Comparison.EQUAL,
                        comparedAs(child.get(i), parent.get(i).type()),
                        parent.get(i)))
            .toList());
  }

  /** An exact number is rounded for a REAL parent. Trailing blanks count unless that is a CHAR. */
  private static Expr comparedAs(Expr value, DataType parent) {
    if (parent.equals(DataType.REAL) && value.type().kind() != DataType.Kind.DOUBLE) {
      return Exprs.coerce(value, parent);
    }
    boolean isPadded = parent.kind() == DataType.Kind.CHAR;
    return isPadded == (value.type().kind() == DataType.Kind.CHAR)
        ? value
        : Exprs.coerce(value, isPadded ? DataType.BPCHAR : DataType.TEXT);
  }

  @Override
  public void close() {
    staged.values().forEach(StagedRows::close);
  }
}
