package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.SequenceCalls;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.Types;
import io.isochron.executor.plan.WindowCall;
import io.isochron.sql.logical.Definition;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Volatility;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** The window functions of one SELECT, gathered by the order in which they need its rows. */
final class Windows {
  private record Ordering(List<Expr> partition, List<SortKey> order) {}

  private static final Set<String> OF_OTHER_ROWS =
      Set.of("lag", "lead", "first_value", "last_value", "nth_value");

  private final QueryBinder queries;
  private final Syntax syntax;
  private final Map<String, SqlWindow> named = new HashMap<>();
  private final Map<Ordering, Map<WindowCall, Expr.Input>> calls = new LinkedHashMap<>();

  /** The values that are computed from an ordering's calls, in its order. */
  private final Map<Ordering, List<Definition<Expr>>> computed = new HashMap<>();

  private boolean isPastSelectList;

  /** Takes the WINDOW clause. */
  Windows(QueryBinder queries, SqlNodeList declarations) {
    this.queries = queries;
    syntax = queries.syntax;
    for (SqlNode node : declarations) {
      String name = requireNonNull(((SqlWindow) node).getDeclName()).getSimple();
      if (named.put(name, resolve(node)) != null) {
        throw error("window \"" + name + "\" is already defined", node);
      }
    }
  }

  /** The column that will hold a call over a window. */
  Expr add(String name, List<Expr> arguments, Expr filter, SqlNode over, ExprBinder binder) {
    SqlWindow window = resolve(over);
    List<Expr> earlier = keys();
    Ordering ordering =
        new Ordering(
            binder.bindAll(window.getPartitionList()).stream()
                .map(it -> VolatileCalls.among(earlier, it))
                .toList(),
            window.getOrderList().stream()
                .map(
                    it ->
                        SelectBinder.sortKey(
                            it, key -> VolatileCalls.among(earlier, binder.bind(key))))
                .toList());
    WindowCall call =
        Functions.window(name, arguments, filter, frame(window, ordering.order(), binder));
    queries.binding.parameters().learn(Nodes.operands(call).toList());
    return call instanceof WindowCall.Positional positional
            && OF_OTHER_ROWS.contains(name)
            && hasVolatileValue(positional.arguments())
        ? computedLast(ordering, positional)
        : column(ordering, call);
  }

  /** The second argument is an offset, which each row computes once in any case. */
  private static boolean hasVolatileValue(List<Expr> arguments) {
    return Volatility.affects(List.of(arguments.getFirst()))
        || Volatility.affects(arguments.stream().skip(2).toList());
  }

  private Expr column(Ordering ordering, WindowCall call) {
    return calls
        .computeIfAbsent(ordering, _ -> new LinkedHashMap<>())
        .computeIfAbsent(call, it -> queries.workspace.newColumn(it.type()));
  }

  /**
   * Such a function computes its value anew for each row that asks, from the columns of the row
   * that it picks, and its default only where it finds none.
   */
  private Expr computedLast(Ordering ordering, WindowCall.Positional call) {
    List<Expr> arguments = call.arguments();
    List<Expr> offset = arguments.subList(1, Math.min(2, arguments.size()));
    if (Volatility.affects(offset)) {
      throw SqlState.NOT_SUPPORTED.error(
          "a volatile function in both the offset and a value of %s() is not supported"
              .formatted(call.name()));
    }
    boolean hasDefault = arguments.size() == 3;
    BiFunction<Expr, List<Expr>, Expr> picked =
        (value, otherwise) ->
            column(
                ordering,
                Functions.window(
                    call.name(),
                    Stream.of(List.of(value), offset, otherwise).flatMap(List::stream).toList(),
                    Expr.Literal.TRUE,
                    call.frame()));
    Expr finds =
        picked.apply(Expr.Literal.TRUE, hasDefault ? List.of(Expr.Literal.FALSE) : List.of());
    Expr value = ExprTrees.mapInputs(arguments.getFirst(), it -> picked.apply(it, List.of()));
    Expr none = new Expr.Literal(call.type(), null);
    Expr whole =
        hasDefault
            ? new Expr.Case(
                List.of(new Expr.IsNull(finds), finds), List.of(none, value), arguments.getLast())
            : new Expr.Case(List.of(finds), List.of(value), none);
    List<Definition<Expr>> all = computed.computeIfAbsent(ordering, _ -> new ArrayList<>());
    List<Expr> earlier = all.stream().map(Definition::value).toList();
    int alike = isPastSelectList ? earlier.indexOf(VolatileCalls.among(earlier, whole)) : -1;
    if (alike >= 0) {
      return all.get(alike).column();
    }
    all.add(queries.workspace.define(whole));
    return all.getLast().column();
  }

  /** From now on, a volatile call stands for an earlier one that is written like it. */
  void endSelectList() {
    isPastSelectList = true;
  }

  /** The values by which the windows part and sort their rows. */
  List<Expr> keys() {
    return calls.keySet().stream()
        .flatMap(
            it -> Stream.concat(it.partition().stream(), it.order().stream().map(SortKey::value)))
        .toList();
  }

  /** The function gives what stands for each of the {@link #keys} in the input. */
  Node over(Node input, UnaryOperator<Expr> key) {
    Node node = input;
    for (Map.Entry<Ordering, Map<WindowCall, Expr.Input>> entry : calls.entrySet()) {
      Ordering ordering = entry.getKey();
      List<Expr> partition = ordering.partition().stream().map(key).toList();
      List<SortKey> order = ordering.order().stream().map(it -> it.map(key)).toList();
      List<SortKey> all =
          Stream.concat(partition.stream().map(SortKey::ascending), order.stream()).toList();
      // A window computes its arguments before it sorts.
      if (!all.isEmpty() && entry.getValue().keySet().stream().anyMatch(Windows::drawsNumbers)) {
        node = new Node.Sort(node, all);
      }
      node = new Node.Window(node, partition, order, Grouping.definitions(entry.getValue()));
      node = Node.extend(node, computed.getOrDefault(ordering, List.of()));
    }
    return node;
  }

  private static boolean drawsNumbers(WindowCall call) {
    return !SequenceCalls.in(Nodes.operands(call).toList()).isEmpty();
  }

  /** Everything that the windows evaluate over their input. */
  List<Expr> expressions() {
    List<Expr> expressions = new ArrayList<>();
    Nodes.visitExpressions(over(Node.ONE_ROW, it -> it), expressions::add);
    return expressions;
  }

  /** A window with the clauses of the one that it names filled in. */
  private SqlWindow resolve(SqlNode over) {
    if (over instanceof SqlIdentifier id) {
      SqlWindow window = named.get(id.getSimple());
      if (window == null) {
        throw syntax.error(
            SqlState.UNDEFINED_OBJECT, "window \"" + id.getSimple() + "\" does not exist", over);
      }
      return window;
    }
    SqlWindow window = (SqlWindow) over;
    if (window.getLowerBound() == null && window.getUpperBound() != null) {
      throw error(
          "a frame with one bound ends at the current row, so it cannot start after it", over);
    }
    SqlIdentifier reference = window.getRefName();
    if (reference == null) {
      return window;
    }
    SqlWindow base = resolve(reference);
    if (!window.getPartitionList().isEmpty()
        || base.getLowerBound() != null
        || (!window.getOrderList().isEmpty() && !base.getOrderList().isEmpty())) {
      throw error("cannot override a clause of window \"" + reference.getSimple() + '"', over);
    }
    SqlWindow whole = SqlNode.clone(window);
    whole.setPartitionList(base.getPartitionList());
    whole.setOrderList(
        window.getOrderList().isEmpty() ? base.getOrderList() : window.getOrderList());
    return whole;
  }

  private WindowCall.Frame frame(SqlWindow window, List<SortKey> order, ExprBinder binder) {
    SqlNode lower = window.getLowerBound();
    SqlNode upper = window.getUpperBound();
    if (lower == null) {
      return WindowCall.Frame.DEFAULT;
    }
    if (SqlWindow.isUnboundedFollowing(lower)
        || (upper != null && SqlWindow.isUnboundedPreceding(upper))
        || side(lower) > (upper == null ? 0 : side(upper))) {
      throw error("a frame cannot end before it starts", lower);
    }
    if (!window.isRows() && (lower instanceof SqlCall || upper instanceof SqlCall)) {
      if (order.size() != 1) {
        throw error(
            "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column", lower);
      }
      SortKey key = order.getFirst();
      List<Expr> range = List.of(key.value(), edge(lower, key, binder), edge(upper, key, binder));
      return new WindowCall.Frame(
          WindowCall.Unit.RANGE,
          SqlWindow.isUnboundedPreceding(lower) ? null : 0L,
          upper != null && SqlWindow.isUnboundedFollowing(upper) ? null : 0L,
          Exprs.unify(range, "RANGE"));
    }
    return new WindowCall.Frame(
        window.isRows() ? WindowCall.Unit.ROWS : WindowCall.Unit.GROUPS,
        distance(lower),
        upper == null ? Long.valueOf(0) : distance(upper));
  }

  /** The key at which a RANGE begins or ends. */
  private Expr edge(@Nullable SqlNode bound, SortKey key, ExprBinder binder) {
    Expr value = queries.workspace.again(key.value());
    if (!(bound instanceof SqlCall call)) {
      return value;
    }
    Expr given = binder.bind(call.operand(0));
    if (!Nodes.uses(List.of(given)).isEmpty()) {
      throw syntax.error(
          SqlState.INVALID_COLUMN_REFERENCE, "argument of RANGE must not contain variables", bound);
    }
    DataType type = offsetType(value.type(), given, bound);
    Expr offset = Constants.fold(Exprs.coerce(given, type));
    Expr zero = Constants.fold(Exprs.coerce(Exprs.untyped("0"), type));
    Expr checked =
        Exprs.when(
            List.of(new Expr.IsNull(offset), Exprs.compare(Comparison.LESS, offset, zero)),
            List.of(
                new Expr.Raise(
                    SqlState.NULL_NOT_ALLOWED, "a frame's offset must not be null", type),
                new Expr.Raise(
                    SqlState.INVALID_FRAME_OFFSET,
                    "invalid preceding or following size in window function",
                    type)),
            offset);
    return Functions.call(
        (side(bound) < 0) == key.descending() ? "+" : "-", List.of(value, checked));
  }

  private DataType offsetType(DataType key, Expr offset, SqlNode bound) {
    DataType.Kind kind = offset.type().kind();
    boolean isUntyped = offset instanceof Expr.Untyped;
    DataType type =
        switch (key.kind()) {
          case SMALLINT, INTEGER, BIGINT ->
              isUntyped || Types.isInteger(kind) ? DataType.BIGINT : null;
          case DECIMAL -> isUntyped || Types.isExact(kind) ? DataType.NUMERIC : null;
          case DOUBLE ->
              isUntyped || Types.isExact(kind) || kind == key.kind() ? DataType.DOUBLE : null;
          case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
              isUntyped || kind == DataType.Kind.INTERVAL ? DataType.INTERVAL : null;
          default -> null;
        };
    if (type == null) {
      throw syntax.unsupported(
          "RANGE over %s with an offset of %s".formatted(key, offset.type()), bound);
    }
    return type;
  }

  private static int side(SqlNode bound) {
    if (SqlWindow.isCurrentRow(bound)) {
      return 0;
    }
    return SqlWindow.isUnboundedPreceding(bound) || bound.getKind() == SqlKind.PRECEDING ? -1 : 1;
  }

  private @Nullable Long distance(SqlNode bound) {
    if (!(bound instanceof SqlCall offset)) {
      return SqlWindow.isCurrentRow(bound) ? Long.valueOf(0) : null;
    }
    OptionalLong rows = Constants.integer(syntax.value(offset.operand(0)));
    if (rows.isEmpty()) {
      throw syntax.unsupported("an offset of ROWS other than a number", bound);
    }
    return side(bound) * rows.getAsLong();
  }

  private IsochronException error(String message, SqlNode node) {
    return syntax.error(SqlState.WINDOWING_ERROR, message, node);
  }
}
