package io.isochron.sql.bind;

import static java.util.Objects.requireNonNull;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.ArrayFunctions;
import io.isochron.pgvalues.PgTypes;
import io.isochron.sql.syntax.Syntax;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives to the items of a select list. */
final class ColumnNames {
  private ColumnNames() {}

  static String of(SqlNode item, Syntax syntax) {
    String name = own(item);
    if (name != null) {
      return name;
    }
    if (item instanceof SqlCall call && call.getOperator().getName().equals(Syntax.COLLATE)) {
      return of(call.operand(0), syntax);
    }
    String objectId = ObjectIds.castOf(item, syntax);
    return objectId != null
        ? objectId
        : item instanceof SqlCase
            ? "case"
            : ExprBinder.isCast(item) ? of(syntax.type(((SqlCall) item).operand(1))) : "?column?";
  }

  /** The name that an expression passes on through a cast or an ELSE. */
  private static @Nullable String own(SqlNode expression) {
    SqlNode node = expression;
    while (ExprBinder.isCast(node)) {
      node = ((SqlCall) node).operand(0);
    }
    return switch (node) {
      case SqlIdentifier id -> id.isStar() ? null : id.names.getLast();
      case SqlCase choice -> own(requireNonNull(choice.getElseOperand()));
      case SqlSelect select ->
          Syntax.items(select).stream().findFirst().map(ColumnNames::own).orElse(null);
      case SqlOrderBy ending -> own(ending.query);
      case SqlWith with -> own(with.body);
      case SqlCall call when call.getOperator() instanceof SqlFunction ->
          CallBinder.name(call).replace(Syntax.ARRAY_OF_QUERY, "array");
      case SqlCall call
          when Set.of(ArrayFunctions.SUBSCRIPT, Syntax.COLLATE)
              .contains(call.getOperator().getName()) ->
          own(call.operand(0));
      case SqlCall call ->
          switch (call.getKind()) {
            case AS -> own(call.operand(1));
            case OVER, FILTER, WITHIN_GROUP, UNION, INTERSECT, EXCEPT -> own(call.operand(0));
            case EXISTS -> "exists";
            default -> call.getOperator().getName().equals("at time zone") ? "timezone" : null;
          };
      default -> null;
    };
  }

  private static String of(DataType type) {
    return PgTypes.name(type.scalar());
  }
}
