package io.isochron.sql.bind;

import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.Planned;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers changes whose plans differ only in their literals, and makes them the runs of one change
 * with parameters. Each was planned as written, so its literals keep their meaning.
 */
public final class Likeness {
  private final Planned.Change first;
  private final Planned.Change shape;
  private final List<List<Expr>> literals = new ArrayList<>();

  /** The change must have no parameters. */
  public Likeness(Planned.Change first) {
    this.first = first;
    literals.add(new ArrayList<>());
    shape = withoutLiterals(first, literals.getFirst());
  }

  /** A statement's words without its values. Only those that share it are worth comparing. */
  public static String outline(Statement.Change statement) {
    StringBuilder text = new StringBuilder();
    for (Tokens tokens = statement.source().tokens(); !tokens.atEnd(); ) {
      Token token = tokens.next();
      if (token.kind() != Token.Kind.NUMBER
          && token.kind() != Token.Kind.STRING
          && !(token.is("null") || token.is("true") || token.is("false") || token.is("-"))) {
        text.append(token.text()).append(' ');
      }
    }
    return text.toString();
  }

  /** Takes a change if it is like the first. */
  public boolean add(Planned.Change change) {
    List<Expr> own = new ArrayList<>();
    return withoutLiterals(change, own).equals(shape) && literals.add(own);
  }

  private List<Integer> varying() {
    List<Expr> ofFirst = literals.getFirst();
    return IntStream.range(0, ofFirst.size())
        .filter(i -> literals.stream().anyMatch(it -> !it.get(i).equals(ofFirst.get(i))))
        .boxed()
        .toList();
  }

  /** The change with a parameter for each literal that varies. */
  public Planned.Change change() {
    List<Integer> varying = varying();
    Iterator<Integer> places = IntStream.range(0, literals.getFirst().size()).iterator();
    return map(
        first,
        literal -> {
          int index = varying.indexOf(places.next());
          return index < 0 ? literal : new Expr.Parameter(index, literal.type());
        },
        varying.stream().map(literals.getFirst()::get).toList());
  }

  /** Those parameters, with a row for each change. */
  public Plan parameters() {
    List<Integer> varying = varying();
    List<List<Expr>> rows =
        literals.stream().map(all -> varying.stream().map(all::get).toList()).toList();
    return new Plan.Values(ExprTrees.types(rows.getFirst()), rows);
  }

  private static Planned.Change withoutLiterals(Planned.Change change, List<Expr> taken) {
    return map(
        change,
        literal -> {
          taken.add(literal);
          return new Expr.Parameter(-1, literal.type());
        },
        change.parameterTypes().stream().<Expr>map(it -> new Expr.Parameter(0, it)).toList());
  }

  private static Planned.Change map(
      Planned.Change change, UnaryOperator<Expr> f, List<Expr> parameters) {
    return change.withPlans(
        map(change.plan(), f),
        mapIfAny(change.arbiters().merge(), f),
        mapIfAny(change.returned(), f),
        mapIfAny(change.namedKeys(), f),
        ExprTrees.types(parameters));
  }

  private static @Nullable Plan mapIfAny(@Nullable Plan plan, UnaryOperator<Expr> f) {
    return plan == null ? null : map(plan, f);
  }

  /** Other operators stay as they are, since {@link RunLifting} refuses them. */
  private static Plan map(Plan plan, UnaryOperator<Expr> f) {
    UnaryOperator<Expr> within = expr -> map(expr, f);
    return switch (plan) {
      case Plan.Values it when it.rows().size() == 1 ->
          new Plan.Values(it.types(), List.of(ExprTrees.map(it.rows().getFirst(), within)));
      case Plan.Project it ->
          new Plan.Project(map(it.input(), f), ExprTrees.map(it.columns(), within));
      case Plan.Filter it -> new Plan.Filter(map(it.input(), f), map(it.condition(), f));
      case Plan.Join it -> new Plan.Join(it.kind(), map(it.left(), f), it.right(), it.condition());
      default -> plan;
    };
  }

  /** A number's type follows its digits, so a cast goes with its literal. */
  private static Expr map(Expr expr, UnaryOperator<Expr> f) {
    return expr instanceof Expr.Literal
            || expr instanceof Expr.Cast cast && cast.operand() instanceof Expr.Literal
        ? f.apply(expr)
        : ExprTrees.mapOperands(expr, it -> map(it, f));
  }
}
