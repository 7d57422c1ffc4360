package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.ObjectIdCasts;
import io.isochron.executor.plan.Types;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.syntax.Syntax;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds casts to {@code regclass} and its like, whose conversions are {@link ObjectIdCasts}. */
final class ObjectIds {
  private static final Set<String> OF_FUNCTIONS =
      Set.of(CatalogFunction.REGPROCIN.sqlName(), CatalogFunction.REGPROCEDUREIN.sqlName());

  private ObjectIds() {}

  /** A cast to one of those types. The values of those for functions are just names here. */
  static Expr cast(Expr operand, String type) {
    DataType objectId = DataType.objectId(type);
    if (objectId.isObjectId()) {
      return Exprs.cast(operand, objectId);
    }
    Expr name = Exprs.cast(ObjectIdCasts.oids(operand), DataType.TEXT);
    return new Expr.SessionCall(type + "in", List.of(name), DataType.TEXT);
  }

  /** What is cast to another type in a value's place: to a number, a function's oid. */
  static Expr towards(Expr value, DataType type) {
    return Types.isInteger(type.kind())
            && value instanceof Expr.SessionCall call
            && OF_FUNCTIONS.contains(call.name())
        ? new Expr.SessionCall(
            CatalogFunction.SYS_FUNCTION_OID.sqlName(), List.of(value), DataType.BIGINT)
        : value;
  }

  /** The type's name, if a node is a cast to one of those types. */
  static @Nullable String castOf(SqlNode node, Syntax syntax) {
    Syntax.Slot slot = ExprBinder.isCast(node) ? syntax.slot(((SqlCall) node).operand(1)) : null;
    return slot != null && slot.token().isAny(TypeNames.OBJECT_IDS) ? slot.token().text() : null;
  }

  /** A statement's result, which has names in place of such values. */
  static Relation shown(Relation result) {
    return result.withValues(ExprTrees.map(result.values(), ObjectIdCasts::names));
  }

  /** The arguments of a function, some of which may be given as a name or as an oid. */
  static List<Expr> arguments(CatalogFunction function, List<Expr> given) {
    if (function.asksForPrivilege()) {
      return ExprTrees.map(given, it -> Exprs.cast(ObjectIdCasts.oids(it), DataType.TEXT));
    }
    return function.takesRelation() && !given.isEmpty()
        ? Stream.concat(Stream.of(cast(given.getFirst(), "regclass")), given.stream().skip(1))
            .toList()
        : given;
  }
}
