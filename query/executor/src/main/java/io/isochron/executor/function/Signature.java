package io.isochron.executor.function;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The kinds that one overload of a function takes, and the type that it gives.
 *
 * @param result given the arguments after their casts, since a literal's value can matter
 */
record Signature(List<Kind> parameters, Function<List<Expr>, DataType> result) {
  private static final Set<Kind> PREFERRED = Set.of(Kind.DOUBLE, Kind.TEXT, Kind.TIMESTAMPTZ);
  private static final int UNFIT = -1;

  static Signature of(DataType result, Kind... parameters) {
    return new Signature(List.of(parameters), _ -> result);
  }

  /** The candidate that PostgreSQL would choose for these arguments. */
  static Signature best(String name, List<Signature> candidates, List<Expr> arguments) {
    Signature best = null;
    int bestScore = UNFIT;
    for (Signature candidate : candidates) {
      int score = candidate.score(arguments);
      if (score > bestScore) {
        best = candidate;
        bestScore = score;
      }
    }
    if (best == null) {
      throw undefined(name, arguments);
    }
    return best;
  }

  boolean fits(List<Expr> arguments) {
    return score(arguments) != UNFIT;
  }

  /** Exact matches count most, then conversions to a preferred type. Earlier overloads win ties. */
  private int score(List<Expr> arguments) {
    if (arguments.size() != parameters.size()) {
      return UNFIT;
    }
    int score = 0;
    for (int i = 0; i < parameters.size(); i++) {
      Kind wanted = parameters.get(i);
      Kind given = arguments.get(i).type().kind();
      if (arguments.get(i) instanceof Expr.Untyped) {
        boolean likeAnother =
            arguments.stream()
                .anyMatch(it -> !(it instanceof Expr.Untyped) && it.type().kind() == wanted);
        score += likeAnother ? 3 : wanted == Kind.TEXT ? 2 : PREFERRED.contains(wanted) ? 1 : 0;
      } else if (Types.convertsImplicitly(given, wanted)) {
        score += given == wanted ? 100 : PREFERRED.contains(wanted) ? 10 : 0;
      } else {
        return UNFIT;
      }
    }
    return score;
  }

  /** The arguments cast to the kinds that this overload takes. */
  List<Expr> coerce(List<Expr> arguments) {
    List<Expr> coerced = new ArrayList<>();
    for (int i = 0; i < parameters.size(); i++) {
      Kind wanted = parameters.get(i);
      Expr argument = wanted == Kind.DECIMAL ? Exprs.asDecimal(arguments.get(i)) : arguments.get(i);
      boolean fits = argument.type().kind() == wanted;
      coerced.add(Exprs.coerce(argument, fits ? argument.type() : Types.unlimited(wanted)));
    }
    return coerced;
  }

  static IsochronException undefined(String name, List<Expr> arguments) {
    List<String> types =
        arguments.stream()
            .map(it -> it instanceof Expr.Untyped ? "unknown" : it.type().unlimited().toString())
            .toList();
    String message =
        Character.isLetter(name.charAt(0))
            ? "function %s(%s) does not exist".formatted(name, String.join(", ", types))
            : "operator does not exist: "
                + (types.size() == 1 ? name + " " : "")
                + String.join(" " + name + " ", types);
    return SqlState.UNDEFINED_FUNCTION
        .error(message)
        .with(IsochronException.Field.HINT, "You might need to add explicit type casts.");
  }
}
