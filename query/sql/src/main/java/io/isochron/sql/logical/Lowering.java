package io.isochron.sql.logical;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Plan.JoinKind;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns nodes into the executor's plan: drops the unused columns, and numbers the others. */
final class Lowering {
  /** A plan, and which column is at each of its positions. */
  private final class Lowered {
    final Plan plan;
    final List<Expr.Input> columns;
    private final Map<Integer, Integer> positions = new HashMap<>();

    Lowered(Plan plan, List<Expr.Input> columns) {
      this.plan = plan;
      this.columns = columns;
      for (int i = 0; i < columns.size(); i++) {
        positions.put(columns.get(i).index(), i);
      }
    }

    /** The expression, over this plan's positions. */
    Expr read(Expr expr) {
      workspace.spend(expr instanceof Expr.Subquery subquery ? workspace.size(subquery) : 1);
      return switch (expr) {
        case Expr.Input column -> {
          Integer position = positions.get(column.index());
          invariant(position != null || outer.contains(column), "every column has a source");
          yield position == null
              ? new Expr.Outer(outer.indexOf(column), column.type())
              : new Expr.Input(position, column.type());
        }
        case Expr.Untyped(Expr text, _, _) -> text;
        default -> ExprTrees.mapOperands(expr, this::read);
      };
    }

    List<Expr> read(List<? extends Expr> exprs) {
      return exprs.stream().map(this::read).toList();
    }

    List<SortKey> readKeys(List<SortKey> keys) {
      return keys.stream().map(key -> key.map(this::read)).toList();
    }

    Plan project(List<? extends Expr> values) {
      return values.equals(columns) ? plan : new Plan.Project(plan, read(values));
    }

    Lowered narrow(BitSet needed) {
      List<Expr.Input> kept = columns.stream().filter(it -> needed.get(it.index())).toList();
      return new Lowered(project(kept), kept);
    }
  }

  private final Workspace workspace;
  private final List<Expr.Input> outer;

  /**
   * {@code outer} holds the columns of enclosing queries, in the order of a subquery's arguments.
   */
  Lowering(Workspace workspace, List<Expr.Input> outer) {
    this.workspace = workspace;
    this.outer = outer;
  }

  Plan project(Node node, List<Expr> values) {
    return lower(node, Nodes.uses(values)).project(values);
  }

  /** A plan with at least the needed ones of a node's columns. */
  private Lowered lower(Node whole, BitSet needed) {
    workspace.spend(Workspace.RELATION_STEPS);
    Node node = prune(whole, needed);
    BitSet below = Nodes.uses(Nodes.expressions(node));
    below.or(needed);
    return switch (node) {
      case Node.Leaf leaf -> leaf(leaf, needed);
      case Node.Filter filter -> {
        Lowered input = lower(filter.input(), below);
        Expr condition = Exprs.and(input.read(filter.conditions()));
        yield new Lowered(new Plan.Filter(input.plan, condition), input.columns);
      }
      case Node.Extend extend -> extend(extend, lower(extend.input(), below), needed);
      case Node.Join join ->
          join(
              join,
              lower(join.left(), below).narrow(below),
              lower(join.right(), below).narrow(below));
      case Node.Group group -> group(group, lower(group.input(), below));
      case Node.Window window -> window(window, lower(window.input(), below).narrow(below));
      case Node.Repeat repeat -> repeat(repeat, lower(repeat.input(), below), needed);
      case Node.Sort sort -> {
        Lowered input = lower(sort.input(), below).narrow(below);
        yield new Lowered(new Plan.Sort(input.plan, input.readKeys(sort.keys())), input.columns);
      }
      case Node.Limit(Node source, Expr offset, Expr count) -> {
        Lowered input = lower(source, below);
        Plan plan =
            new Plan.Limit(
                input.plan,
                offset == null ? null : input.read(offset),
                count == null ? null : input.read(count));
        yield new Lowered(plan, input.columns);
      }
      case Node.Combine combine -> combine(combine, needed);
      case Node.Reorderable joins -> {
        Lowered input = lower(joins.input(), below).narrow(below);
        yield new Lowered(new Plan.Reorderable(input.plan), input.columns);
      }
      case Node.Once it -> {
        Plan rows = project(it.input(), List.copyOf(it.columns()));
        List<Integer> read =
            Nodes.outerColumns(it, List.of()).stream()
                .filter(outer::contains)
                .map(outer::indexOf)
                .toList();
        yield new Lowered(new Plan.Once(it.id(), read, rows), it.columns());
      }
      case Node.Lateral it -> {
        Lowered input = lower(it.input(), below).narrow(below);
        yield new Lowered(
            new Plan.Lateral(
                input.plan, it.right(), input.read(it.arguments()), it.keepsUnmatched()),
            Stream.concat(input.columns.stream(), it.columns().stream()).toList());
      }
      case Node.Recursive it -> {
        Plan first = project(it.first().node(), it.first().values());
        Plan next = project(it.next().node(), it.next().values());
        yield new Lowered(new Plan.Recursive(it.id(), it.all(), first, next), it.columns());
      }
    };
  }

  /** The node without the values that nothing needs, which so cannot fail. */
  private Node prune(Node node, BitSet needed) {
    return switch (node) {
      case Node.Extend extend ->
          new Node.Extend(extend.input(), kept(extend.definitions(), needed, Stream::of));
      case Node.Group group -> {
        List<Definition<AggregateCall>> calls = kept(group.calls(), needed, Nodes::operands);
        boolean empty = calls.isEmpty() && group.keys().isEmpty();
        yield new Node.Group(
            group.input(),
            group.keys(),
            empty ? List.of(workspace.count(Expr.Literal.TRUE)) : calls);
      }
      case Node.Window window -> {
        List<Definition<WindowCall>> calls = kept(window.calls(), needed, Nodes::operands);
        yield calls.isEmpty()
            ? prune(window.input(), needed)
            : new Node.Window(window.input(), window.partition(), window.order(), calls);
      }
      default -> node;
    };
  }

  private static <T> List<Definition<T>> kept(
      List<Definition<T>> definitions, BitSet needed, Function<T, Stream<Expr>> operands) {
    return definitions.stream()
        .filter(
            it ->
                needed.get(it.column().index()) || operands.apply(it.value()).anyMatch(Nodes::acts))
        .toList();
  }

  private Lowered leaf(Node.Leaf leaf, BitSet needed) {
    Lowered nothing = new Lowered(Plan.Values.ONE_ROW, List.of());
    return switch (leaf.plan()) {
      case Plan.TableScan(TableRef table, List<ScanColumn> columns) -> {
        int[] kept = positions(leaf.columns(), needed);
        yield new Lowered(
            new Plan.TableScan(table, pick(columns, kept)), pick(leaf.columns(), kept));
      }
      case Plan.Values(List<DataType> types, List<List<Expr>> rows) ->
          new Lowered(
              new Plan.Values(types, rows.stream().map(nothing::read).toList()), leaf.columns());
      case Plan.Series(Expr start, Expr stop, Expr step) ->
          new Lowered(
              new Plan.Series(nothing.read(start), nothing.read(stop), nothing.read(step)),
              leaf.columns());
      case Plan.SystemView(String name, List<DataType> types, _) -> {
        Set<Integer> unread =
            IntStream.range(0, types.size())
                .filter(it -> !needed.get(leaf.columns().get(it).index()))
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
        yield new Lowered(new Plan.SystemView(name, types, unread), leaf.columns());
      }
      default -> new Lowered(leaf.plan(), leaf.columns());
    };
  }

  private static int[] positions(List<Expr.Input> columns, BitSet needed) {
    return IntStream.range(0, columns.size())
        .filter(i -> needed.get(columns.get(i).index()))
        .toArray();
  }

  private static <T> List<T> pick(List<T> items, int[] positions) {
    return IntStream.of(positions).mapToObj(items::get).toList();
  }

  private Lowered extend(Node.Extend extend, Lowered input, BitSet needed) {
    List<Expr.Input> kept = pick(input.columns, positions(input.columns, needed));
    List<Expr> values = new ArrayList<>(kept);
    extend.definitions().forEach(it -> values.add(it.value()));
    return new Lowered(input.project(values), append(kept, extend.definitions()));
  }

  private static List<Expr.Input> append(
      List<Expr.Input> columns, List<? extends Definition<?>> definitions) {
    return Stream.concat(columns.stream(), definitions.stream().map(Definition::column)).toList();
  }

  private Lowered join(Node.Join join, Lowered left, Lowered right) {
    List<Expr.Input> both = Stream.concat(left.columns.stream(), right.columns.stream()).toList();
    Expr condition = Exprs.and(new Lowered(left.plan, both).read(join.conditions()));
    boolean leftOnly = join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI;
    return new Lowered(
        new Plan.Join(join.kind(), left.plan, right.plan, condition),
        leftOnly ? left.columns : both);
  }

  private Lowered group(Node.Group group, Lowered input) {
    Plan plan =
        new Plan.Aggregate(
            input.plan,
            input.read(group.keys().stream().map(Definition::value).toList()),
            group.calls().stream().map(it -> it.value().map(input::read)).toList());
    return new Lowered(plan, append(append(List.of(), group.keys()), group.calls()));
  }

  private Lowered window(Node.Window window, Lowered input) {
    List<WindowCall> calls =
        window.calls().stream().map(it -> it.value().map(input::read)).toList();
    Plan plan =
        new Plan.Window(
            input.plan, input.read(window.partition()), input.readKeys(window.order()), calls);
    return new Lowered(plan, append(input.columns, window.calls()));
  }

  private Lowered combine(Node.Combine combine, BitSet needed) {
    int[] kept =
        combine.all() && combine.operator() == Plan.SetOperator.UNION
            ? IntStream.range(0, combine.columns().size())
                .filter(
                    i ->
                        needed.get(combine.columns().get(i).index())
                            || Volatility.affects(
                                List.of(
                                    combine.left().values().get(i),
                                    combine.right().values().get(i))))
                .toArray()
            : IntStream.range(0, combine.columns().size()).toArray();
    Plan plan =
        new Plan.SetOperation(
            combine.operator(),
            combine.all(),
            project(combine.left().node(), pick(combine.left().values(), kept)),
            project(combine.right().node(), pick(combine.right().values(), kept)));
    return new Lowered(plan, pick(combine.columns(), kept));
  }

  /** The arrays are computed below, so that what they come from is not copied for each element. */
  private Lowered repeat(Node.Repeat repeat, Lowered input, BitSet needed) {
    BitSet wanted = Nodes.uses(List.of(repeat.times()));
    wanted.or(needed);
    List<Expr.Input> columns =
        new ArrayList<>(input.columns.stream().filter(it -> wanted.get(it.index())).toList());
    List<Expr> values = new ArrayList<>(columns);
    for (Definition<Expr> element : repeat.elements()) {
      columns.add(element.column());
      values.add(element.value());
    }
    columns.add(repeat.index());
    Lowered arrays = new Lowered(input.project(values), columns);
    return new Lowered(
        new Plan.Repeat(arrays.plan, arrays.read(repeat.times()), repeat.elements().size()),
        columns);
  }
}
