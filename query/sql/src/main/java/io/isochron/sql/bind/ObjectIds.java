package io.isochron.sql.bind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;

/**
 * The types {@code regclass}, {@code regtype} and {@code regnamespace}. Such a value is an oid in
 * an expression, and becomes its name when it is selected or cast to text.
 */
final class ObjectIds {
  private static final Set<String> JOINING = Set.of("||", "concat", "concat_ws", "format");

  private ObjectIds() {}

  /** A cast to one of those types, or to {@code regproc}, whose values are just names here. */
  static Expr cast(Expr operand, String type) {
    if (type.equals("regproc")) {
      return Functions.call(
          "replace",
          Exprs.cast(operand, DataType.TEXT),
          Exprs.untyped("pg_catalog."),
          Exprs.untyped(""));
    }
    boolean isNumber =
        operand instanceof Expr.Untyped(Expr.Literal literal, _, _) && literal.value() != null
            ? new String(literal.value(), UTF_8).matches("\\d+")
            : !Types.isText(operand.type().kind());
    return isNumber
        ? Exprs.cast(operand, DataType.BIGINT)
        : new Expr.SessionCall(
            type + "in", List.of(Exprs.coerce(operand, DataType.TEXT)), DataType.BIGINT);
  }

  /** The type's name, if a node is a cast to one of those types. */
  static @Nullable String castOf(SqlNode node, Syntax syntax) {
    Syntax.Slot slot = ExprBinder.isCast(node) ? syntax.slot(((SqlCall) node).operand(1)) : null;
    return slot != null && slot.token().isAny(TypeNames.OBJECT_IDS) ? slot.token().text() : null;
  }

  /** The value of a node as it is shown. */
  static Expr shown(Expr value, SqlNode node, Syntax syntax) {
    String type = castOf(node, syntax);
    return type == null || type.equals("regproc")
        ? value
        : new Expr.SessionCall(type + "out", List.of(value), DataType.TEXT);
  }

  /**
   * The value of a node that becomes text. What {@code to_regclass} finds is a name there too, and
   * so is a choice among such values.
   */
  static Expr asText(Expr value, SqlNode node, Syntax syntax) {
    List<Optional<String>> types =
        choices(node, syntax).map(it -> typeOf(it, syntax)).distinct().toList();
    if (!value.type().equals(DataType.BIGINT)) {
      return value;
    } else if (types.size() > 1) {
      throw syntax.unsupported("a choice among regclass values as text (cast each to text)", node);
    }
    return types
        .getFirst()
        .<Expr>map(type -> new Expr.SessionCall(type + "out", List.of(value), DataType.TEXT))
        .orElse(value);
  }

  /** The nodes of which a CASE or a COALESCE gives one, or else the node itself. */
  private static Stream<SqlNode> choices(SqlNode node, Syntax syntax) {
    List<SqlNode> all = new ArrayList<>();
    if (node instanceof SqlCase choice) {
      all.addAll(choice.getThenOperands());
      all.add(requireNonNull(choice.getElseOperand()));
    } else if (functionOf(node).equals("coalesce")) {
      all.addAll(((SqlCall) node).getOperandList());
    }
    all.removeIf(it -> isNull(it, syntax));
    return all.isEmpty() ? Stream.of(node) : all.stream().flatMap(it -> choices(it, syntax));
  }

  private static boolean isNull(SqlNode node, Syntax syntax) {
    Syntax.Slot slot = syntax.slot(node);
    return slot == null ? SqlUtil.isNullLiteral(node, false) : slot.token().is("null");
  }

  private static Optional<String> typeOf(SqlNode node, Syntax syntax) {
    return switch (functionOf(node)) {
      case "to_regclass" -> Optional.of("regclass");
      case "to_regtype" -> Optional.of("regtype");
      default -> Optional.ofNullable(castOf(node, syntax)).filter(it -> !it.equals("regproc"));
    };
  }

  /** Empty unless the node calls one. */
  private static String functionOf(SqlNode node) {
    return node instanceof SqlCall call && CallBinder.isCall(call) ? CallBinder.name(call) : "";
  }

  /** The value of a node that is cast or assigned to a type. */
  static Expr assigned(Expr value, SqlNode node, Syntax syntax, DataType type) {
    return Types.isText(type.kind()) ? asText(value, node, syntax) : value;
  }

  /** The operands of a function or an operator, as names if it joins them into a text. */
  static List<Expr> operands(
      String function, List<Expr> values, List<SqlNode> nodes, Syntax syntax) {
    return JOINING.contains(function) && values.stream().noneMatch(it -> it.type().isArray())
        ? IntStream.range(0, values.size())
            .mapToObj(i -> asText(values.get(i), nodes.get(i), syntax))
            .toList()
        : values;
  }

  /** The arguments of a function, some of which may be given as a name or as an oid. */
  static List<Expr> arguments(CatalogFunction function, List<Expr> given) {
    if (function.asksForPrivilege()) {
      return ExprTrees.map(given, it -> Exprs.cast(it, DataType.TEXT));
    }
    return function.takesRelation() && !given.isEmpty()
        ? Stream.concat(Stream.of(cast(given.getFirst(), "regclass")), given.stream().skip(1))
            .toList()
        : given;
  }

  /** The values of one column. Where some are numbers, those of these types stay oids. */
  static List<Expr> amongOids(List<Expr> values) {
    return values.stream().noneMatch(ObjectIds::isShown)
            || values.stream().noneMatch(it -> Types.isInteger(it.type().kind()))
        ? values
        : ExprTrees.map(
            values, it -> isShown(it) ? ((Expr.SessionCall) it).arguments().getFirst() : it);
  }

  private static boolean isShown(Expr value) {
    return value instanceof Expr.SessionCall call
        && call.name().startsWith("reg")
        && call.name().endsWith("out");
  }
}
