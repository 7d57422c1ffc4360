package io.isochron.sql.bind;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Types;
import io.isochron.sql.logical.Node;
import io.isochron.sql.logical.Nodes;
import io.isochron.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The types of a statement's parameters. As in PostgreSQL, the first use that needs a type gives
 * one, and later uses see that. So clauses must be bound in PostgreSQL's order.
 */
public final class ParameterTypes {
  private final List<@Nullable DataType> types = new ArrayList<>();
  private final boolean textGivesWay;

  /** The parameters that are used without a declared type, and those of them still undecided. */
  private final BitSet inferred = new BitSet();

  private final BitSet open = new BitSet();

  /**
   * Starts from what the client has declared.
   *
   * @param textGivesWay whether a later use may still decide, after one that takes text
   */
  public ParameterTypes(List<? extends @Nullable DataType> declared, boolean textGivesWay) {
    this.textGivesWay = textGivesWay;
    for (DataType type : declared) {
      types.add(type == null ? null : type.unlimited());
    }
  }

  Expr use(int index) {
    while (types.size() <= index) {
      types.add(null);
    }
    DataType type = types.get(index);
    if (type != null && !open.get(index)) {
      return new Expr.Parameter(index, type);
    }
    inferred.set(index);
    open.set(index);
    return new Expr.Untyped(new Expr.Parameter(index, DataType.TEXT));
  }

  /** An expression as it would be bound now, if it is a parameter without a type. */
  Expr again(Expr expr) {
    return expr instanceof Expr.Untyped(Expr.Parameter parameter, _, _)
        ? use(parameter.index())
        : expr;
  }

  /** Whether the order in which the clauses of these texts are bound may yet decide a type. */
  boolean dependOnOrder(Syntax... texts) {
    int[] undecided =
        Stream.of(texts)
            .flatMapToInt(Syntax::parameters)
            .filter(i -> i >= types.size() || types.get(i) == null)
            .toArray();
    return !textGivesWay && IntStream.of(undecided).distinct().count() < undecided.length;
  }

  /** Takes the types that an expression has given, and returns it. */
  Expr learn(Expr expr) {
    if (!open.isEmpty()) {
      check(expr);
    }
    return expr;
  }

  void learn(List<Expr> exprs) {
    for (int i = 0; i < exprs.size() && !open.isEmpty(); i++) {
      check(exprs.get(i));
    }
  }

  void learn(Node node) {
    if (!open.isEmpty()) {
      Nodes.visitExpressions(node, this::check);
    }
  }

  /**
   * As {@link #learn}, and refuses a use that was bound too early to see the type, and needs
   * another.
   */
  void check(Expr expr) {
    if (expr instanceof Expr.Parameter(int index, DataType type)) {
      DataType decided = types.get(index);
      if (decided == null || open.get(index)) {
        types.set(index, type);
        open.set(index, textGivesWay && type.equals(DataType.TEXT));
      } else if (readDifferently(decided.kind(), type.kind())) {
        throw SqlState.AMBIGUOUS_PARAMETER.error(
            "inconsistent types deduced for parameter $%d: %s and %s; cast its first use"
                .formatted(index + 1, decided, type));
      }
    } else if (!(expr instanceof Expr.Literal || expr instanceof Expr.Untyped)) {
      ExprTrees.operands(expr).forEach(this::check);
    }
  }

  /** Whether a value may be taken by one type, and silently lose what the other would keep. */
  private static boolean readDifferently(DataType.Kind one, DataType.Kind other) {
    return one != other
        && !Types.isText(one)
        && !Types.isText(other)
        && !(Types.isExact(one) && Types.isExact(other));
  }

  /** If so, the plan may give one parameter several types, and must be made again. */
  public boolean anyInferred() {
    return !inferred.isEmpty();
  }

  /** One that nothing has decided is text. */
  List<DataType> all() {
    List<DataType> all = new ArrayList<>();
    for (DataType type : types) {
      all.add(type == null ? DataType.TEXT : type);
    }
    return List.copyOf(all);
  }
}
