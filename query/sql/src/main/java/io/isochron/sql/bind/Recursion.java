package io.isochron.sql.bind;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.Types;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.logical.Relation;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSetOperator;
import org.jspecify.annotations.Nullable;

/** Binds one use of a query after WITH RECURSIVE, which may or may not name itself. */
final class Recursion {
  private final Scope.With query;
  private final QueryBinder binder;

  /** The query before UNION, once it is bound. The one after it may then name the whole. */
  private @Nullable Relation first;

  private Plan.@Nullable WorkTable workTable;

  Recursion(Scope.With query) {
    this.query = query;
    binder = query.binder;
  }

  Relation bind() {
    SqlNode whole = query.item.query;
    if (whole.getKind() != SqlKind.UNION) {
      return binder.bindTyped(whole, query.scope);
    }
    SqlCall union = (SqlCall) whole;
    Relation left = binder.bind(union.operand(0), query.scope);
    first = left;
    Relation right = binder.bind(union.operand(1), query.scope);
    Plan.WorkTable table = workTable;
    if (table == null) {
      return binder.combine(union, left, right);
    }
    binder.requireSameWidth(union, left, right);
    if (!reaches(right.node(), table)) {
      throw error("must not appear within a subquery");
    }
    List<Expr.Input> columns = binder.newColumns(table.types());
    Node node =
        new Node.Recursive(
            table.id(),
            ((SqlSetOperator) union.getOperator()).isAll(),
            converted(left.withValues(ExprTrees.map(left.values(), Constants::typed)), table),
            converted(right, table),
            columns);
    return new Relation(node, left.names(), List.copyOf(columns));
  }

  /** What the query's own name means inside it. Decimals and text have no declared length there. */
  Relation workTable() {
    if (first == null && query.item.query instanceof SqlOrderBy) {
      throw binder.syntax.unsupported("ORDER BY or LIMIT in a recursive query", query.item.name);
    } else if (first == null) {
      throw error("may appear only after UNION, which a query without it must precede");
    } else if (workTable != null) {
      throw error("must not appear more than once");
    }
    List<DataType> types =
        first.values().stream().map(it -> Constants.typed(it).type().unlimited()).toList();
    List<Expr.Input> columns = binder.newColumns(types);
    workTable = new Plan.WorkTable(columns.getFirst().index(), types);
    return new Relation(new Node.Leaf(workTable, columns), first.names(), List.copyOf(columns));
  }

  private Relation converted(Relation term, Plan.WorkTable table) {
    List<Expr> values = new ArrayList<>();
    for (DataType type : table.types()) {
      Expr value = term.values().get(values.size());
      DataType overall =
          Exprs.unify(List.of(new Expr.Literal(type, null), value), "UNION").getLast().type();
      if (overall.kind() != type.kind()
          && !(Types.isText(overall.kind()) && Types.isText(type.kind()))) {
        throw SqlState.TYPE_MISMATCH.error(
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall; cast the former"
                .formatted(query.item.name.getSimple(), values.size() + 1, type, overall));
      }
      values.add(Constants.fold(Exprs.coerce(value, type)));
    }
    binder.binding.parameters().learn(values);
    return term.withValues(values);
  }

  /** Whether a node reads the work table. Refuses a way in which rounds would not add up. */
  private boolean reaches(Node node, Plan.WorkTable table) {
    if (node instanceof Node.Leaf leaf) {
      return leaf.plan().equals(table);
    }
    List<Node> inputs = Nodes.inputs(node);
    boolean left = reaches(inputs.getFirst(), table);
    boolean right = inputs.size() > 1 && reaches(inputs.getLast(), table);
    if (node instanceof Node.Join join
        && (left && join.kind().keepsUnmatchedRight()
            || right && join.kind().keepsUnmatchedLeft())) {
      throw error("must not appear within an outer join");
    } else if (node instanceof Node.Combine combine
        && combine.operator() != Plan.SetOperator.UNION
        && (combine.all() && (left || right)
            || right && combine.operator() == Plan.SetOperator.EXCEPT)) {
      throw error("must not appear within " + combine.operator());
    } else if (left && node instanceof Node.Group group && !group.calls().isEmpty()) {
      throw error("must not appear under an aggregate function");
    }
    return left || right;
  }

  private IsochronException error(String problem) {
    return binder.syntax.error(
        SqlState.INVALID_RECURSION,
        "recursive reference to query \"%s\" %s".formatted(query.item.name.getSimple(), problem),
        query.item.name);
  }
}
