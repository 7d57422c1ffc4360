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
import java.util.Set;
import java.util.function.UnaryOperator;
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

    Versions with(List<Expr> others) {
      return new Versions(node, others, from, to, shard);
    }

    Versions plus(List<Expr> link, List<Expr> tail, Expr doubt, List<Expr> head) {
      return with(
          Stream.of(values, link, tail, List.of(doubt), head).flatMap(List::stream).toList());
    }

    Relation all() {
      return unnamed(node, Stream.concat(values.stream(), Stream.of(from, to, shard)).toList());
    }
  }

  /**
   * Versions from one change of key to another.
   *
   * @param head what pairs a version with those before the first change, or NULL if it began later
   * @param tail the same for the last change
   * @param doubt whether a version may have been given the {@code sys_from} of one that is equal in
   *     all but its hidden key
   */
  private record Run(Versions versions, List<Expr> head, List<Expr> tail, Expr doubt) {}

  /** Collects the calls over one window. */
  private final class Window {
    private final List<Definition<WindowCall>> calls = new ArrayList<>();

    Expr call(String name, Frame frame, Expr... arguments) {
      return add(Functions.window(name, List.of(arguments), Expr.Literal.TRUE, frame));
    }

    Expr countSoFar(Expr condition) {
      return add(Functions.window("count", List.of(), condition, SO_FAR));
    }

    /** Whether the rows that meet a condition differ in any of some values, NULL apart. */
    Expr differ(Expr condition, Expr delta, List<Expr> key) {
      List<Expr> differences = new ArrayList<>();
      for (Expr value :
          concat(List.of(delta), ExprTrees.map(key, it -> Exprs.cast(it, DataType.TEXT)))) {
        differences.add(
            Exprs.compare(
                Comparison.GREATER,
                add(Functions.window("max", List.of(value), condition, WHOLE)),
                add(Functions.window("min", List.of(value), condition, WHOLE))));
      }
      return isTrue(Exprs.or(differences));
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
    Versions all = versions(_ -> Expr.Literal.TRUE);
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
    Versions all = versions(to -> Exprs.not(new Expr.IsNull(to)));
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
   *
   * @param needsHiddenKey by a version's end, whether it matters which hidden key is its own
   */
  private Versions versions(UnaryOperator<Expr> needsHiddenKey) {
    List<Run> runs = new ArrayList<>();
    List<Long> between = new ArrayList<>();
    for (int first = 0, end; first < generations.size(); first = end) {
      end = first + 1;
      while (end < generations.size() && key(first).equals(key(end))) {
        end++;
      }
      if (first > 0) {
        between.add(generations.get(first).createdAt());
      }
      runs.add(underOneKey(first, end));
    }
    Run run = acrossKeys(runs, between);
    Versions all = run.versions;
    List<Expr> values = new ArrayList<>(all.values);
    if (runs.size() > 1 && values.size() > schema.visibleColumns().size()) {
      Expr hidden = values.removeLast();
      Expr isUnknown = Exprs.and(List.of(run.doubt, needsHiddenKey.apply(all.to)));
      values.add(either(isUnknown, unpaired(between.getLast(), hidden.type()), hidden));
    }
    return all.with(values);
  }

  /** Of the generations from one up to another, which is left out. */
  private Run underOneKey(int first, int end) {
    List<Expr> nextKey =
        end == generations.size()
            ? List.of()
            : List.copyOf(generations.get(end - 1).nextKey().values());
    List<Versions> parts = new ArrayList<>();
    List<Expr> rebuilds = new ArrayList<>();
    for (int nth = first; nth < end; nth++) {
      parts.add(scan(nth, nth == end - 1 ? nextKey : nulls(nextKey)));
      rebuilds.add(number(generations.get(nth).createdAt()));
    }
    Expr began = rebuilds.removeFirst();
    int width = schema.columns().size();
    int keyed = width + key(first).size();
    Versions all = union(parts);
    if (!rebuilds.isEmpty()) {
      all = joinedUp(all, rebuilds, ExprTrees.map(all.values.subList(0, keyed), Looks::asShown), 0);
    }
    List<Expr> head = new ArrayList<>();
    for (int id : first == 0 ? Set.<Integer>of() : generations.get(first - 1).nextKey().keySet()) {
      Expr value = all.values.get(width + generations.get(first).schema().keyIds().indexOf(id));
      head.add(only(Exprs.compare(Comparison.EQUAL, all.from, began), value));
    }
    return new Run(
        all.with(all.values.subList(0, width)),
        head,
        all.values.subList(keyed, all.values.size()),
        Expr.Literal.FALSE);
  }

  /** One rebuild at a time, since rows that are alike must be counted on each side of it. */
  private Run acrossKeys(List<Run> runs, List<Long> between) {
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    int half = runs.size() / 2;
    Run earlier = acrossKeys(runs.subList(0, half), between.subList(0, half - 1));
    Run later = acrossKeys(runs.subList(half, runs.size()), between.subList(half, between.size()));
    return paired(earlier, later, between.get(half - 1));
  }

  /** Rows that nothing tells apart are paired in turn, unless another order would show. */
  private Run paired(Run earlier, Run later, long rebuild) {
    Versions all =
        union(
            List.of(
                earlier.versions.plus(earlier.tail, nulls(later.tail), earlier.doubt, earlier.head),
                later.versions.plus(later.head, later.tail, later.doubt, nulls(earlier.head))));
    int width = schema.columns().size();
    int tailAt = width + later.head.size();
    int doubtAt = tailAt + later.tail.size();
    List<Expr> head = all.values.subList(doubtAt + 1, all.values.size());
    List<Expr> alike =
        ExprTrees.map(
            concat(
                all.values.subList(0, schema.visibleColumns().size()),
                all.values.subList(width, tailAt)),
            Looks::asShown);
    List<Expr> rebuilds = List.of(number(rebuild));
    Expr isCopy = Exprs.in(all.from, rebuilds);
    Expr isCopied = isTrue(Exprs.in(all.to, rebuilds));

    Window group = new Window();
    Expr olds = group.count(isCopied);
    Expr news = group.count(isCopy);
    Expr oldsDiffer = group.differ(isCopied, all.from, head);
    Expr newsDiffer =
        group.differ(
            isCopy,
            Exprs.coalesce(List.of(all.to, number(0))),
            all.values.subList(tailAt, doubtAt));
    Expr wouldShow =
        Exprs.or(
            List.of(
                Exprs.and(List.of(oldsDiffer, newsDiffer)),
                Exprs.and(List.of(oldsDiffer, isMore(olds, news), isMore(news, number(0)))),
                Exprs.and(List.of(newsDiffer, isMore(news, olds), isMore(olds, number(0))))));
    Expr turn = either(isCopy, group.countSoFar(isCopy), group.countSoFar(isCopied));
    Expr mayBeAnothers =
        Exprs.and(
            List.of(
                isCopy,
                isMore(olds, number(0)),
                Exprs.or(List.of(oldsDiffer, isMore(news, olds)))));
    List<Expr> values = new ArrayList<>(all.values);
    values.set(doubtAt, Exprs.or(List.of(values.get(doubtAt), mayBeAnothers)));
    Node counted =
        group.over(all.node, concat(alike, List.of(Exprs.or(List.of(isCopy, isCopied)))), all.from);

    // As a part of the partition, the refusal comes before any condition on a version's deltas.
    Expr certainTurn = either(wouldShow, unpaired(rebuild, turn.type()), turn);
    Versions joined =
        joinedUp(
            new Versions(counted, values, all.from, all.to, all.shard),
            rebuilds,
            concat(alike, List.of(certainTurn)),
            head.size());
    return new Run(
        joined.with(joined.values.subList(0, width)),
        joined.values.subList(doubtAt + 1, values.size()),
        joined.values.subList(tailAt, doubtAt),
        joined.values.get(doubtAt));
  }

  private Expr unpaired(long rebuild, DataType type) {
    return new Expr.Raise(
        SqlState.NOT_SUPPORTED,
        "delta %d changed the key of \"%s\", and nothing tells which of some equal rows became which, so their history cannot be read across it; read the earlier versions under SET delta, and the later ones with each_change()"
            .formatted(rebuild, table.name()),
        type);
  }

  /** The ids and types of a generation's key, which may be hidden. */
  private List<ScanColumn> key(int nth) {
    return generations.get(nth).schema().keyColumns().stream()
        .<ScanColumn>map(ScanColumn::of)
        .toList();
  }

  /** As further values it has its own key, and then the next one of the rows that were rebuilt. */
  private Versions scan(int nth, List<Expr> nextKey) {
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
    UnaryOperator<Expr> bound = it -> ExprTrees.mapInputs(it, in -> columns.get(in.index()));
    List<Expr> values = new ArrayList<>(ExprTrees.map(generation.values(), bound::apply));
    key(nth).forEach(it -> values.add(columns.get(scanned.indexOf(it))));
    nextKey.forEach(it -> values.add(only(new Expr.IsNull(stored.to), bound.apply(it))));
    Expr to =
        nth == generations.size() - 1
            ? stored.to
            : Exprs.coalesce(List.of(stored.to, number(generations.get(nth + 1).createdAt())));
    return new Versions(stored.node, values, stored.from, to, stored.shard);
  }

  /**
   * Makes those versions one that are equal in some values on both sides of a rebuild.
   *
   * @param inherited so many of the last values are those of the version before the rebuild
   */
  private Versions joinedUp(Versions all, List<Expr> rebuilds, List<Expr> equal, int inherited) {
    Expr isCopy = Exprs.in(all.from, rebuilds);
    Expr isCopied = isTrue(Exprs.in(all.to, rebuilds));
    List<Expr> alike = concat(equal, List.of(Exprs.or(List.of(isCopy, isCopied))));

    Window neighbours = new Window();
    Expr goesOn = both(isCopy, neighbours.call("lag", SO_FAR, all.to), all.from);
    Expr isContinued = both(isCopied, neighbours.call("lead", SO_FAR, all.from), all.to);
    List<Expr> values = new ArrayList<>(all.values);
    values
        .subList(values.size() - inherited, values.size())
        .replaceAll(it -> either(goesOn, neighbours.call("lag", SO_FAR, it), it));
    Window chains = new Window();
    Expr began = chains.call("max", SO_FAR, only(Exprs.not(goesOn), all.from));
    Node chained = chains.over(neighbours.over(all.node, alike, all.from), alike, all.from);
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

  private static List<Expr> concat(List<Expr> some, List<Expr> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  private static List<Expr> nulls(List<Expr> values) {
    return ExprTrees.map(values, it -> new Expr.Literal(it.type(), null));
  }

  private static Expr isMore(Expr one, Expr other) {
    return Exprs.compare(Comparison.GREATER, one, other);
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
