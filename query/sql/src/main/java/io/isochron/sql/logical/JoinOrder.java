package io.isochron.sql.logical;

import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the inputs of inner joins by their keys. A plan outlives any delta, so statistics are left
 * to the executor, for the joins that no key bounds.
 *
 * <p>The first input streams past hash tables of the others, so it should be the largest. That is
 * taken to be the one from which most others can be reached by their primary keys, as a fact table
 * reaches its dimensions. A join by key never adds rows, so those come first, the filtered ones
 * ahead; a cross product comes last.
 */
final class JoinOrder {
  /**
   * One input.
   *
   * @param key the ids of the columns that are unique together, or null if none are known to be
   */
  private record Input(
      int place,
      Node node,
      BitSet columns,
      @Nullable BitSet key,
      boolean filtered,
      List<Edge> edges) {}

  /** An equality between some columns of one input and columns of others. */
  private record Edge(BitSet own, BitSet others) {}

  private static final int BY_KEY = 4;
  private static final int CONNECTED = 2;

  /** An order, and whether each input after the first is joined by its key. */
  record Choice(List<Node> nodes, boolean isAllByKey) {}

  private JoinOrder() {}

  static Choice choose(List<Node> nodes, List<Expr> conditions) {
    List<Input> inputs =
        IntStream.range(0, nodes.size())
            .mapToObj(i -> describe(i, nodes.get(i), conditions))
            .toList();
    List<Input> best = List.of();
    int bestScore = -1;
    for (Input first : inputs) {
      List<Input> order = new ArrayList<>(List.of(first));
      int score = 2 * complete(order, inputs) + (first.filtered() ? 0 : 1);
      if (score > bestScore) {
        best = order;
        bestScore = score;
      }
    }
    return new Choice(best.stream().map(Input::node).toList(), bestScore / 2 == nodes.size() - 1);
  }

  /** Adds the other inputs to an order, and returns how many of them are joined by key. */
  private static int complete(List<Input> order, List<Input> inputs) {
    BitSet joined = (BitSet) order.getFirst().columns().clone();
    List<Input> rest = new ArrayList<>(inputs);
    removeSame(rest, order.getFirst());
    int byKey = 0;
    while (!rest.isEmpty()) {
      Input next = Collections.max(rest, Comparator.comparingInt(it -> rank(it, joined)));
      byKey += rank(next, joined) >= BY_KEY ? 1 : 0;
      removeSame(rest, next);
      order.add(next);
      joined.or(next.columns());
    }
    return byKey;
  }

  private static void removeSame(List<Input> inputs, Input input) {
    inputs.removeIf(it -> it.place() == input.place());
  }

  private static int rank(Input input, BitSet joined) {
    BitSet matched = new BitSet();
    for (Edge edge : input.edges()) {
      if (edge.others().stream().allMatch(joined::get)) {
        matched.or(edge.own());
      }
    }
    boolean byKey = input.key() != null && input.key().stream().allMatch(matched::get);
    return (byKey ? BY_KEY : matched.isEmpty() ? 0 : CONNECTED) + (input.filtered() ? 1 : 0);
  }

  private static Input describe(int place, Node node, List<Expr> conditions) {
    BitSet columns = Nodes.columns(node);
    List<Edge> edges = new ArrayList<>();
    for (Expr condition : conditions) {
      Conditions.Equality sides = Conditions.equality(condition, columns);
      if (sides != null) {
        edges.add(new Edge(Nodes.uses(List.of(sides.own())), Nodes.uses(List.of(sides.other()))));
      }
    }
    return new Input(place, node, columns, key(node), node instanceof Node.Filter, edges);
  }

  /** Whether conditions name all of a node's keys, or it reads no table. */
  static boolean hasFewRows(Node node) {
    BitSet key = key(node);
    return key == null ? node.equals(Node.ONE_ROW) : key.isEmpty();
  }

  private static @Nullable BitSet key(Node node) {
    return switch (node) {
      case Node.Leaf(Plan.TableScan scan, List<Expr.Input> columns) -> {
        BitSet key = new BitSet();
        Schema schema = scan.table().schema();
        schema
            .keyColumns()
            .forEach(it -> key.set(columns.get(scan.columns().indexOf(ScanColumn.of(it))).index()));
        yield key;
      }
      case Node.Group group ->
          Nodes.uses(group.keys().stream().<Expr>map(Definition::column).toList());
      case Node.Extend extend -> key(extend.input());
      case Node.Filter filter -> {
        BitSet key = key(filter.input());
        if (key != null) {
          filter
              .conditions()
              .forEach(it -> Conditions.pin(it).ifPresent(pin -> key.clear(pin.column().index())));
        }
        yield key;
      }
      default -> null;
    };
  }
}
