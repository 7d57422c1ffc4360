package io.isochron.executor.scan;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Shards;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Scan;
import io.isochron.executor.context.FewRows;
import io.isochron.executor.context.OpenTable;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.fragment.Layout;
import io.isochron.executor.fragment.Program;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Narrowing;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The way to the rows of one pipeline, with some work done on them. Thread-safe. */
public final class TableRead {
  private static final List<Integer> ALL_SHARDS = IntStream.range(0, Shards.MOST).boxed().toList();

  private static final int SMALL_PROGRAM_BYTES = 16 << 10;
  private static final String COPIES = "the copies of a query";

  /** For each shard: one that is kept for another try, and one on its way. */
  private static final int PROGRAM_COPIES = 2;

  private final Pipeline pipeline;
  private final Work wanted;
  private final TableRef table;
  private final Layout layout;
  private final List<Expr> conditions;

  /** The conditions that read no column. If one does not hold, nothing else is computed. */
  private final List<Expr> gates;

  /** The pipeline's restrictions whose values may fail only for a row that reaches them. */
  private final List<Expr> deferrable;

  private final Work work;
  private final List<Restriction> restrictions = new ArrayList<>();
  private final @Nullable KeyLookup lookup;
  private final Sharding sharding;
  private final int shardColumns;
  private final List<Expr> onShard;
  private final boolean mayFindFew;
  private final int[] wholeIds;
  private final Function<Batch, Rows> reader;

  /** The work's columns are over the scan's. Those that nothing needs are not read. */
  public TableRead(Pipeline pipeline, Work work) {
    this.pipeline = pipeline;
    wanted = work;
    table = pipeline.scan().table();
    Narrowing used =
        new Narrowing(
            Stream.concat(pipeline.conditions().stream(), work.columns().stream()).toList());
    layout =
        new Layout(
            used.inputs().stream()
                .map(input -> pipeline.scan().columns().get(input.index()))
                .toList(),
            table.schema().keyColumns().stream()
                .map(column -> new ScanColumn.Stored(column.id(), column.type()))
                .toList());
    this.work = work.mapColumns(used::apply);

    // Engines may or may not skip the rows that fail a restriction. Testing those first keeps such
    // rows from raising an error in another condition on some engines only.
    conditions = new ArrayList<>();
    for (Expr condition : ExprTrees.map(pipeline.conditions(), used::apply)) {
      Restriction restriction = Restriction.of(condition, layout.columns());
      conditions.add(restriction == null ? conditions.size() : restrictions.size(), condition);
      Stream.ofNullable(restriction).forEach(restrictions::add);
    }
    gates = conditions.stream().filter(Evaluators::isConstant).toList();
    deferrable =
        pipeline.conditions().stream()
            .filter(it -> Restriction.of(it, pipeline.scan().columns()) != null)
            .filter(
                it ->
                    ExprTrees.walk(it)
                        .anyMatch(
                            part -> part instanceof Expr.Subquery || part instanceof Expr.Outer))
            .toList();
    sharding = table.schema().sharding();
    shardColumns = table.schema().shardColumns().size();
    lookup = hasVersions() ? null : KeyLookup.of(conditions, layout, sharding);
    onShard = conditionsOnShard();
    mayFindFew =
        lookup == null
            && !hasVersions()
            && restrictions.stream().anyMatch(it -> it.comparison() == Comparison.EQUAL);
    wholeIds = ColumnIds.union(layout.ids(), ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO);
    reader = layout.reader(sharding);
  }

  /** The read of all of a pipeline's rows. */
  public static TableRead whole(Pipeline pipeline) {
    return new TableRead(pipeline, new Work.Pass(pipeline.columns(), Work.ALL));
  }

  /** The read of the partial groups of a GROUP BY, whose input is this pipeline. */
  public static TableRead grouping(Pipeline input, Plan.Aggregate groups) {
    return new TableRead(
        input, new Work.Group(groups.keys(), groups.calls(), Work.ALL).map(input::inline));
  }

  public boolean isLookup() {
    return lookup != null;
  }

  /** Whether it names one whole key, so that {@link #soleKey} may have an answer. */
  public boolean isOfOneKey() {
    return lookup != null && lookup.isOfOneKey();
  }

  /** The key that it looks up, or null if that is none or several. */
  public byte @Nullable [] soleKey(Evaluators evaluators) {
    BytesVector keys = lookup == null ? null : lookup.keys(evaluators);
    return keys == null || keys.size() != 1 ? null : keys.get(0);
  }

  /** Whether it fixes a column, so that {@link #fewRows} may have an answer. */
  public boolean mayFindFew() {
    return mayFindFew;
  }

  /** This read as a lookup of a few rows, at no delta yet; null if it is for a scan. */
  public @Nullable FewRows fewRows(Evaluators evaluators) {
    return fewRows(new Ranges(restrictions, layout, evaluators), evaluators, 0);
  }

  private @Nullable FewRows fewRows(Ranges ranges, Evaluators evaluators, long delta) {
    Map<Integer, Vector> points = mayFindFew && !ranges.isEmpty() ? ranges.points() : Map.of();
    if (points.isEmpty()) {
      return null;
    }
    KeyRange keys = ranges.keys();
    List<Integer> shards = shards(ranges, keys, evaluators);
    Scan scan = new Scan(delta, delta, false, wholeIds, keys, ranges.bounds(), true);
    return shards.isEmpty() ? null : new FewRows(scan, shards, ranges.fixedColumns() > 0, points);
  }

  private boolean hasVersions() {
    return table.period() == TableRef.Period.HISTORY || table.period().isChanges();
  }

  /** Where a read's rows come from. */
  private sealed interface Source {}

  /** The work's columns, of rows that were looked up or that need no reading. */
  private record AtHand(RowCursor columns) implements Source {}

  private record Scanned(ShardScans scans) implements Source {}

  /**
   * Starts the read. Gives the results of the work on each part of the table, in a fixed order.
   * Rows that are only passed on, and are scanned, come in a part for each of all the shards.
   *
   * @param limit replaces the work's own
   * @param byKey whether to merge the parts by their first column, which is then the key
   */
  public Parts open(QueryContext context, Task task, long limit, boolean byKey) {
    Work limited = work.limitedTo(limit);
    return switch (source(context, task, limit, byKey)) {
      case AtHand(RowCursor columns) ->
          Parts.of(limited.over(columns, task.evaluators(), task.memory()));
      case Scanned(ShardScans scans) -> {
        Memory.Share copies = task.memory().share(COPIES);
        if (!canCopy(scans, copies)) {
          Parts columns = scans.computedHere(task, byKey);
          yield limited instanceof Work.Pass && limit == Work.ALL
              ? columns
              : Parts.of(limited.over(columns.gather(task), task.evaluators(), task.memory()));
        }
        Parts parts =
            byKey
                ? Parts.of(scans.byKey(task))
                : scans.scan().ordered() && scans.shards().size() > 1
                    ? scans.byShard()
                    : Parts.of(scans.byShard().gather(task));
        yield parts.onClose(copies::close);
      }
    };
  }

  /** Starts a read whose work is to group. The groups of all shards may take {@code bytes}. */
  public PartialGroups openGroups(QueryContext context, Task task, long bytes) {
    return switch (source(context, task, bytes / sharding.count(), false)) {
      case AtHand(RowCursor columns) ->
          new PartialGroups(
              Parts.of(work.over(columns, task.evaluators(), task.memory())), Parts.none(), false);
      case Scanned(ShardScans scans) -> {
        Memory.Share copies = task.memory().share(COPIES);
        if (!canCopy(scans, copies)) {
          yield new PartialGroups(Parts.none(), scans.computedHere(task, false), true);
        }
        PartialGroups groups = groupsOf(scans, context, task);
        yield new PartialGroups(
            groups.partial(), groups.raw().onClose(copies::close), groups.hasRaw());
      }
    };
  }

  private PartialGroups groupsOf(ShardScans scans, QueryContext context, Task task) {
    TableRef.Materialized view = table.view();
    if (view == null) {
      return PartialGroups.of(List.of(), scans, task);
    }
    TableRead whole = grouping(requireNonNull(Pipeline.of(view.groups().input())), view.groups());
    Ranges ranges = new Ranges(whole.restrictions, whole.layout, task.evaluators());
    return ViewRead.groups(
        view.name(),
        whole.scans(scans.table(), ranges, whole.work, context, task.evaluators()),
        scans,
        task);
  }

  private Source source(QueryContext context, Task task, long limit, boolean byKey) {
    Evaluators evaluators = task.evaluators();
    OpenTable open = context.open(table, arguments(evaluators));
    if (!evaluators.allHold(gates)) {
      return new AtHand(() -> null);
    }
    List<Expr> failing = deferrable.stream().filter(it -> valuesFail(it, evaluators)).toList();
    if (!failing.isEmpty()) {
      return testingInPlace(failing).source(context, task, limit, byKey);
    }
    RowCursor rows;
    if (lookup != null) {
      rows = lookup.open(open, evaluators, task.memory(), task::checkCancelled);
    } else {
      Ranges ranges = new Ranges(restrictions, layout, evaluators);
      if (ranges.isEmpty()) {
        return new AtHand(() -> null);
      }
      FewRows sought = fewRows(ranges, evaluators, open.last());
      Optional<List<KeyedRow>> few = sought == null ? Optional.empty() : open.fewRows(sought);
      if (few.isEmpty()) {
        return new Scanned(scans(open, ranges, work.limitedTo(limit), context, evaluators));
      }
      List<KeyedRow> found = new ArrayList<>(few.get());
      if (byKey) {
        found.sort(Comparator.comparing(KeyedRow::key, Arrays::compareUnsigned));
      }
      rows = RowCursor.of(reader.apply(KeyedRow.batch(found, wholeIds)));
    }
    return new AtHand(rows.map(evaluators.sieve(conditions, work.columns())));
  }

  /** Each shard gets its own copy of the program, if there is room for those. */
  private static boolean canCopy(ShardScans scans, Memory.Share copies) {
    long bytes = scans.program().byteSize();
    return bytes <= SMALL_PROGRAM_BYTES
        || copies.trySet(PROGRAM_COPIES * bytes * scans.shards().size());
  }

  private static boolean valuesFail(Expr restriction, Evaluators evaluators) {
    return ExprTrees.operands(restriction).stream()
        .anyMatch(
            it -> Evaluators.isConstant(it) && evaluators.allHold(List.of(new Expr.Fails(it))));
  }

  /** This read with some conditions in a form that is no restriction. */
  private TableRead testingInPlace(List<Expr> some) {
    List<Expr> all =
        ExprTrees.map(
            pipeline.conditions(), it -> some.contains(it) ? new Expr.Not(new Expr.Not(it)) : it);
    return new TableRead(new Pipeline(pipeline.scan(), all, pipeline.columns()), wanted);
  }

  /** The values of the table's {@link TableRef#arguments}. */
  public long[] arguments(Evaluators evaluators) {
    return arguments(table, evaluators);
  }

  public static long[] arguments(TableRef table, Evaluators evaluators) {
    long[] arguments = new long[table.arguments().size()];
    for (int i = 0; i < arguments.length; i++) {
      Vector value = evaluators.value(table.arguments().get(i));
      if (value.isNull(0)) {
        throw SqlState.INVALID_PARAMETER.error(
            "the delta or time at which to read " + table.name() + " must not be NULL");
      }
      arguments[i] = ((LongVector) value).get(0);
    }
    return arguments;
  }

  private ShardScans scans(
      OpenTable open, Ranges ranges, Work limited, QueryContext context, Evaluators evaluators) {
    boolean changes = table.period().isChanges();
    boolean ordered = limited instanceof Work.Pass;
    int[] ids = ordered ? ColumnIds.union(layout.ids(), ColumnIds.KEY) : layout.ids();
    // A net change needs every version of its key, whole, since it compares the first and the last.
    Scan scan =
        new Scan(
            open.first(),
            open.last(),
            changes,
            changes
                ? ColumnIds.union(
                    table.schema().valueIds(), ColumnIds.SYS_FROM, ColumnIds.KEY, ColumnIds.SYS_TO)
                : ids,
            ranges.keys(),
            changes ? List.of() : ranges.bounds(),
            ordered);
    Program program =
        new Program(
            layout,
            changes ? open.first() : null,
            table.period() == TableRef.Period.EACH_CHANGE,
            ExprTrees.map(conditions, it -> bind(it, evaluators)),
            limited.map(it -> bind(it, evaluators)),
            context.timeZone().getId());

    return new ShardScans(
        open, scan, program, shards(ranges, scan.keys(), evaluators), sharding.count());
  }

  /** Replaces what only the gateway knows with its value, or with the error that it gives. */
  private static Expr bind(Expr expr, Evaluators evaluators) {
    return switch (expr) {
      case Expr.Parameter _, Expr.Outer _, Expr.SessionCall _, Expr.Subquery _ -> {
        try {
          yield Expr.Literal.of(expr.type(), evaluators.value(expr), 0);
        } catch (IsochronException e) {
          if (!RowErrors.isAboutData(e)) {
            throw e;
          }
          yield new Expr.Raise(e.state(), e.getMessage(), expr.type());
        }
      }
      default -> ExprTrees.mapOperands(expr, operand -> bind(operand, evaluators));
    };
  }

  /** The conditions that read no column but {@code sys_shard}, over that one alone. */
  private List<Expr> conditionsOnShard() {
    return conditions.stream()
        .filter(
            it ->
                ExprTrees.inputs(it).stream()
                    .allMatch(i -> layout.columns().get(i) == ScanColumn.Hidden.SYS_SHARD))
        .map(it -> ExprTrees.mapInputs(it, input -> new Expr.Input(0, input.type())))
        .toList();
  }

  /** The shards that may hold a wanted row, ascending. */
  private List<Integer> shards(Ranges ranges, KeyRange keys, Evaluators evaluators) {
    List<Integer> shards =
        ranges.fixedColumns() >= shardColumns
            ? List.of(sharding.of(keys.from()))
            : ALL_SHARDS.subList(0, sharding.count());
    if (onShard.isEmpty()) {
      return shards;
    }
    long[] numbers = shards.stream().mapToLong(Integer::longValue).toArray();
    Selection met =
        evaluators
            .matcher(onShard)
            .apply(new Rows(numbers.length, new LongVector(numbers, numbers.length)));
    return IntStream.range(0, met.size()).mapToObj(i -> shards.get(met.get(i))).toList();
  }

  /** The line that EXPLAIN shows. */
  public String describe() {
    return describe(work);
  }

  /** The same, for shards that send their rows and leave the work to the gateway. */
  public String describeRows() {
    return describe(new Work.Pass(work.columns(), Work.ALL));
  }

  private String describe(Work shown) {
    List<String> notes = new ArrayList<>();
    if (table.period() != TableRef.Period.CURRENT) {
      notes.add(table.period().name().toLowerCase(Locale.ROOT).replace('_', ' '));
    }
    if (lookup == null
        && restrictions.stream()
            .anyMatch(it -> it.column().equals(layout.keyColumns().getFirst()))) {
      notes.add("key range");
    }
    if (lookup == null && !conditions.isEmpty()) {
      notes.add("filter");
    }
    switch (shown) {
      case Work.Pass _ -> {}
      case Work.Top _ -> notes.add("top rows");
      case Work.Group _ -> notes.add("partial aggregate");
    }
    TableRef.Materialized view = shown instanceof Work.Group ? table.view() : null;
    String scan = view == null ? "Scan on " : "Summaries of " + view.name() + ", or else scan on ";
    return (lookup == null ? scan : "Key lookup on ")
        + table.name()
        + (notes.isEmpty() ? "" : " (" + String.join(", ", notes) + ")");
  }
}
