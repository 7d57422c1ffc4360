package io.isochron.gateway.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.SequenceCalls;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.VolatileFunction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Computes defaults that share a sequence, so that each row takes its numbers in their order. Where
 * every row draws equally many, they are drawn at once and dealt out.
 */
final class SharedDefaults {
  /** The calls that every row makes, in their order. */
  private final List<Expr.SessionCall> calls = new ArrayList<>();

  private int numbered;

  private SharedDefaults() {}

  /** Whether one of some columns' computed defaults may draw on or read another's sequence. */
  static boolean mayShare(Schema schema, List<Column> columns) {
    Set<Integer> met = new HashSet<>();
    for (Column column : columns) {
      ComputedDefault computed = requireNonNull(schema.defaults().get(column.id()));
      if (VolatileFunction.mayBeCalledBy(VolatileFunction.READING, computed)
          || !Set.copyOf(computed.expression().sequences().values()).stream().allMatch(met::add)) {
        return true;
      }
    }
    return false;
  }

  /** It blocks. */
  static Rows compute(SessionState session, List<Expr> defaults, int rows) {
    SharedDefaults shared = new SharedDefaults();
    List<Expr> ofNumbers = ExprTrees.map(defaults, shared::readingNumbers);
    return SequenceCalls.in(ofNumbers).isEmpty()
        ? Expressions.compute(
            session,
            ofNumbers,
            ExprTrees.types(List.copyOf(shared.calls)),
            shared.deal(session, rows))
        : Expressions.compute(
            session, ExprTrees.map(defaults, shared::apart), List.of(), new Rows(rows));
  }

  /** With a column in the place of each {@code nextval} that no condition can skip. */
  private Expr readingNumbers(Expr expr) {
    if (expr instanceof Expr.SessionCall call
        && call.name().equals(VolatileFunction.NEXTVAL.sqlName())
        && call.arguments().getFirst() instanceof Expr.Literal(var _, byte[] name)
        && name != null
        && new String(name, UTF_8).startsWith(VolatileFunction.BY_ID)) {
      calls.add(call);
      return new Expr.Input(calls.size() - 1, call.type());
    }
    return expr instanceof Expr.Cast || expr instanceof Expr.Call
        ? ExprTrees.mapOperands(expr, this::readingNumbers)
        : expr;
  }

  /** Each default was bound by itself, so the calls of two may have one number. */
  private Expr apart(Expr value) {
    int first = numbered;
    numbered += 1 << 16;
    return shifted(value, first);
  }

  private static Expr shifted(Expr value, int by) {
    Expr expr = ExprTrees.mapOperands(value, it -> shifted(it, by));
    if (expr instanceof Expr.SessionCall call
        && SequenceCall.is(call)
        && call.arguments().getLast() instanceof Expr.Literal(DataType type, byte[] number)) {
      List<Expr> arguments = new ArrayList<>(call.arguments());
      arguments.set(
          arguments.size() - 1,
          Expr.Literal.of(type, by + Bytes.getLong(requireNonNull(number), 0)));
      return new Expr.SessionCall(call.name(), List.copyOf(arguments), call.type());
    }
    return expr;
  }

  /**
   * A column for each call. The sequence of the last is drawn on last, as {@code lastval} shows.
   */
  private Rows deal(SessionState session, int rows) {
    SequencedMap<Expr, List<Integer>> places = new LinkedHashMap<>();
    for (int i = 0; i < calls.size(); i++) {
      Expr name = calls.get(i).arguments().getFirst();
      List<Integer> own = places.getOrDefault(name, new ArrayList<>());
      own.add(i);
      places.putLast(name, own);
    }
    Vector[] columns = new Vector[calls.size()];
    for (List<Integer> own : places.values()) {
      Vector numbers = Expressions.compute(session, calls.get(own.getFirst()), rows * own.size());
      for (int i = 0; i < own.size(); i++) {
        int turn = i;
        int[] dealt = IntStream.range(0, rows).map(row -> row * own.size() + turn).toArray();
        columns[own.get(i)] = numbers.select(dealt, rows);
      }
    }
    return new Rows(rows, columns);
  }
}
