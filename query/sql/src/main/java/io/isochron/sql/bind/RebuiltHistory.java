package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.function.Casts;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.ScanColumn.Hidden;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.plan.WindowCall.Frame;
import io.isochron.sql.Tables;
import io.isochron.sql.Tables.Generation;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.logical.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The versions or changes of a table that has been rebuilt. A rebuild ends every row in one
 * generation and begins it again in the next. Where it left a row as it was, the two versions are
 * given as one, which began with the write that made the row.
 */
final class RebuiltHistory {
  private static final Frame WHOLE = new Frame(WindowCall.Unit.ROWS, null, null);
  private static final Frame SO_FAR = new Frame(WindowCall.Unit.ROWS, null, 0L);

  /** Rows with a value for each of the table's columns. */
  private record Versions(Node node, List<Expr> values, Expr from, Expr to, Expr shard) {
    static Versions of(Node node, List<? extends Expr> all) {
      int width = all.size() - 3;
      return new Versions(
          node,
          List.copyOf(all.subList(0, width)),
          all.get(width),
          all.get(width + 1),
          all.get(width + 2));
    }

    Relation all() {
      return unnamed(node, Stream.concat(values.stream(), Stream.of(from, to, shard)).toList());
    }
  }

  /** Collects the calls over one window. */
  private final class Window {
    private final List<Definition<WindowCall>> calls = new ArrayList<>();

    Expr call(String name, Frame frame, Expr... arguments) {
      return add(Functions.window(name, List.of(arguments), Expr.Literal.TRUE, frame));
    }

    Expr count(Expr condition) {
      return add(Functions.window("count", List.of(), condition, WHOLE));
    }

    private Expr add(WindowCall call) {
      calls.add(new Definition<>(workspace.newColumn(call.type()), call));
      return calls.getLast().column();
    }

    Node over(Node input, List<Expr> partition, Expr order) {
      return new Node.Window(input, partition, List.of(SortKey.ascending(order)), calls);
    }
  }

  private final Workspace workspace;
  private final Tables.Stored table;
  private final Schema schema;
  private final List<Generation> generations;

  RebuiltHistory(Workspace workspace, Tables.Stored table) {
    this.workspace = workspace;
    this.table = table;
    schema = table.schema();
    generations = table.generations();
  }

  /** What a scan of {@code FOR SYSTEM_TIME ALL} gives. */
  Relation versions(List<ScanColumn> wanted) {
    Versions all = versions();
    return unnamed(
        all.node,
        wanted.stream()
            .map(
                it ->
                    switch (it) {
                      case ScanColumn.Stored(int id, _) -> all.values.get(place(id));
                      case Hidden.SYS_FROM -> all.from;
                      case Hidden.SYS_TO -> all.to;
                      case Hidden.SYS_SHARD -> shard(all);
                      default -> throw new IllegalArgumentException(it.toString());
                    })
            .toList());
  }

  /** What a scan of {@code changes()} gives, by the last generation's key. */
  Relation changes(List<ScanColumn> wanted) {
    Versions all = versions();
    List<Expr> key = schema.keyIds().stream().map(id -> all.values.get(place(id))).toList();
    long after = generations.getFirst().first();
    Expr isOld = Exprs.compare(Comparison.LESS_OR_EQUAL, all.from, number(after));
    Expr isNew = new Expr.IsNull(all.to);

    Window ofKey = new Window();
    Expr olds = ofKey.count(isOld);
    Expr hadRow = Exprs.compare(Comparison.GREATER, olds, number(0));
    Expr isGone = Exprs.compare(Comparison.EQUAL, ofKey.count(isNew), number(0));
    Expr ended = ofKey.call("max", WHOLE, all.to);
    Expr replaced = ofKey.call("first_value", WHOLE, all.from);
    List<Expr> before = new ArrayList<>(all.values);
    List<Expr> differences = new ArrayList<>(List.of(Exprs.not(hadRow)));
    for (int id : schema.valueIds()) {
      Expr value = all.values.get(place(id));
      Expr old = ofKey.call("first_value", WHOLE, value);
      before.set(place(id), old);
      differences.add(Exprs.not(Looks.alike(Comparison.NOT_DISTINCT, old, value)));
    }

    List<Expr> flaws = new ArrayList<>(ExprTrees.map(key, Expr.IsNull::new));
    flaws.add(Exprs.compare(Comparison.GREATER, olds, number(1)));
    Expr isListed =
        Exprs.when(
            List.of(Exprs.and(List.of(isOld, Exprs.or(flaws))), isNew),
            List.of(withoutKey(after), Exprs.or(differences)),
            Exprs.and(List.of(isOld, isGone)));
    return unnamed(
        Node.filter(ofKey.over(all.node, key, all.from), List.of(isListed)),
        wanted.stream()
            .map(
                it ->
                    switch (it) {
                      case ScanColumn.Stored(int id, _) when schema.keyIds().contains(id) ->
                          all.values.get(place(id));
                      case ScanColumn.Stored(int id, _) -> only(isNew, all.values.get(place(id)));
                      case ScanColumn.Old(int id, _) -> only(hadRow, before.get(place(id)));
                      case Hidden.SYS_OP -> either(isNew, integer(0), integer(1));
                      case Hidden.SYS_FROM -> either(isNew, all.from, ended);
                      case Hidden.SYS_REPLACED -> only(hadRow, replaced);
                      case Hidden.SYS_SHARD -> shard(all);
                      default -> throw new IllegalArgumentException(it.toString());
                    })
            .toList());
  }

  private Expr withoutKey(long delta) {
    return new Expr.Raise(
        SqlState.NOT_SUPPORTED,
        "at delta %d, the rows of \"%s\" were not told apart by the key that it has had since, so their changes cannot be listed; use FOR SYSTEM_TIME ALL, or read both deltas whole"
            .formatted(delta, table.name()),
        DataType.BOOLEAN);
  }

  /** A reader who takes the shards in turn must meet the rows of those that are gone, too. */
  private Expr shard(Versions all) {
    return Functions.call("%", all.shard, integer(schema.shards()));
  }

  /**
   * Rows that look alike today are told apart by the key that they had, so the generations that
   * share one are joined up first.
   */
  private Versions versions() {
    List<Versions> runs = new ArrayList<>();
    List<Expr> between = new ArrayList<>();
    for (int first = 0, end; first < generations.size(); first = end) {
      end = first + 1;
      while (end < generations.size() && key(first).equals(key(end))) {
        end++;
      }
      List<Versions> run = new ArrayList<>();
      List<Expr> within = new ArrayList<>();
      for (int nth = first; nth < end; nth++) {
        run.add(scan(nth));
        if (nth > 0) {
          (nth > first ? within : between).add(number(generations.get(nth).createdAt()));
        }
      }
      runs.add(joinedUp(run, within, true));
    }
    return acrossKeys(runs, between);
  }

  /** One rebuild at a time, since rows that are alike must be counted on each side of it. */
  private Versions acrossKeys(List<Versions> runs, List<Expr> between) {
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    int half = runs.size() / 2;
    Versions earlier = acrossKeys(runs.subList(0, half), between.subList(0, half - 1));
    Versions later =
        acrossKeys(runs.subList(half, runs.size()), between.subList(half, between.size()));
    return joinedUp(List.of(earlier, later), List.of(between.get(half - 1)), false);
  }

  /** The ids and types of a generation's key, which may be hidden. */
  private List<ScanColumn> key(int nth) {
    return generations.get(nth).schema().keyColumns().stream()
        .<ScanColumn>map(ScanColumn::of)
        .toList();
  }

  /** It has the key of its own generation as further values. */
  private Versions scan(int nth) {
    Generation generation = generations.get(nth);
    List<ScanColumn> scanned =
        Stream.concat(
                generation.schema().columns().stream().map(ScanColumn::of),
                Stream.of(Hidden.SYS_FROM, Hidden.SYS_TO, Hidden.SYS_SHARD))
            .toList();
    TableRef reference =
        new TableRef(
            generation.id(),
            table.name(),
            generation.schema(),
            TableRef.Period.HISTORY,
            List.of(number(generation.first()), number(generation.last())));
    workspace.spend(Workspace.RELATION_STEPS);
    List<Expr.Input> columns = scanned.stream().map(it -> workspace.newColumn(it.type())).toList();
    Versions stored =
        Versions.of(new Node.Leaf(new Plan.TableScan(reference, scanned), columns), columns);
    List<Expr> values =
        new ArrayList<>(
            ExprTrees.map(
                generation.values(), it -> ExprTrees.mapInputs(it, in -> columns.get(in.index()))));
    key(nth).forEach(it -> values.add(columns.get(scanned.indexOf(it))));
    Expr to =
        nth == generations.size() - 1
            ? stored.to
            : Exprs.coalesce(List.of(stored.to, number(generations.get(nth + 1).createdAt())));
    return new Versions(stored.node, values, stored.from, to, stored.shard);
  }

  /**
   * All the versions of some parts, with those made one that are alike on both sides of a rebuild.
   *
   * @param rebuilds the deltas between the parts
   * @param byKey whether the parts share a key, which follows the table's columns. If not, there is
   *     one rebuild, and rows that are alike are paired in turn
   */
  private Versions joinedUp(List<Versions> parts, List<Expr> rebuilds, boolean byKey) {
    Versions all = union(parts);
    int width = schema.columns().size();
    List<Expr> values = all.values.subList(0, width);
    if (rebuilds.isEmpty()) {
      return new Versions(all.node, values, all.from, all.to, all.shard);
    }
    Expr isCopy = Exprs.in(all.from, rebuilds);
    Expr isCopied = isTrue(Exprs.in(all.to, rebuilds));
    List<Expr> alike =
        new ArrayList<>(
            ExprTrees.map(
                byKey ? all.values : values.subList(0, schema.visibleColumns().size()),
                Looks::asShown));
    Node rows = all.node;
    if (!byKey) {
      Window turns = new Window();
      Expr turn = turns.call("row_number", SO_FAR);
      List<Expr> side = Stream.concat(alike.stream(), Stream.of(isCopy, isCopied)).toList();
      rows = turns.over(rows, side, either(isCopy, all.to, all.from));
      alike.add(turn);
    }
    alike.add(Exprs.or(List.of(isCopy, isCopied)));

    Window neighbours = new Window();
    Expr goesOn = both(isCopy, neighbours.call("lag", SO_FAR, all.to), all.from);
    Expr isContinued = both(isCopied, neighbours.call("lead", SO_FAR, all.from), all.to);
    Window chains = new Window();
    Expr began = chains.call("max", SO_FAR, only(Exprs.not(goesOn), all.from));
    Node chained = chains.over(neighbours.over(rows, alike, all.from), alike, all.from);
    return new Versions(
        Node.filter(chained, List.of(Exprs.not(isContinued))), values, began, all.to, all.shard);
  }

  private static Expr both(Expr atRebuild, Expr one, Expr other) {
    return Exprs.and(List.of(atRebuild, Exprs.compare(Comparison.NOT_DISTINCT, one, other)));
  }

  /** A balanced tree, since a table may have been rebuilt very often. */
  private Versions union(List<Versions> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    Relation left = branch(union(parts.subList(0, parts.size() / 2)));
    Relation right = branch(union(parts.subList(parts.size() / 2, parts.size())));
    List<Expr.Input> columns =
        right.values().stream().map(it -> workspace.newColumn(it.type())).toList();
    return Versions.of(
        new Node.Combine(Plan.SetOperator.UNION, true, left, right, columns), columns);
  }

  /** Conditions reach the scans through columns and safe casts, and stop at anything else. */
  private Relation branch(Versions part) {
    return workspace.materialize(
        part.all(),
        it ->
            !(it instanceof Expr.Input || it instanceof Expr.Cast cast && Casts.cannotFail(cast)));
  }

  private int place(int id) {
    Column column = schema.column(id);
    return schema.columns().indexOf(column);
  }

  private static Relation unnamed(Node node, List<Expr> values) {
    return new Relation(node, values.stream().map(_ -> "").toList(), values);
  }

  private static Expr isTrue(Expr condition) {
    return Exprs.coalesce(List.of(condition, Expr.Literal.FALSE));
  }

  private static Expr only(Expr condition, Expr value) {
    return either(condition, value, new Expr.Literal(value.type(), null));
  }

  private static Expr either(Expr condition, Expr value, Expr otherwise) {
    return new Expr.Case(List.of(condition), List.of(value), otherwise);
  }

  private static Expr number(long value) {
    return Expr.Literal.of(DataType.BIGINT, value);
  }

  private static Expr integer(int value) {
    return Expr.Literal.of(DataType.INTEGER, value);
  }
}
