package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.ObjectIdCasts;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.logical.Relation;
import io.isochron.sql.syntax.Syntax;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds casts to {@code regclass} and its like, whose conversions are {@link ObjectIdCasts}. */
final class ObjectIds {
  private ObjectIds() {}

  /** A cast to one of those types, or to {@code regproc}, whose values are just names here. */
  static Expr cast(Expr operand, String type) {
    if (!type.equals("regproc")) {
      return Exprs.cast(operand, DataType.objectId(type));
    }
    Expr name = Exprs.cast(ObjectIdCasts.oids(operand), DataType.TEXT);
    return new Expr.SessionCall(CatalogFunction.REGPROCIN.sqlName(), List.of(name), DataType.TEXT);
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
