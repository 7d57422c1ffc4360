package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.Sequence;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.CatalogFunction;
import io.isochron.sql.VolatileFunction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One statement's calls of sequences' functions. Numbers are drawn for a batch of rows at once,
 * unless another call may draw on, read or set the same sequence. Then the rows take turns, and a
 * call that cannot is refused. See journal/sequence-turns.md. It blocks.
 */
final class SequenceTurns {
  /** Calls that are alike. A null sequence may be any. */
  private record Use(
      String function,
      @Nullable String sequence,
      boolean draws,
      int stage,
      int side,
      boolean isOfWindow) {
    boolean dependsOn(Use other) {
      return (draws || other.draws)
          && !function.equals(other.function)
          && mayShareSequenceWith(other);
    }

    /** Whether the order of the two decides which numbers each gets. */
    boolean drawsBeside(Use other) {
      return draws && other.draws && stage == other.stage && mayShareSequenceWith(other);
    }

    private boolean mayShareSequenceWith(Use other) {
      return sequence == null || other.sequence == null || sequence.equals(other.sequence);
    }

    boolean mayRunAheadOf(Use other) {
      return side != 0 && side != other.side && stage == other.stage;
    }
  }

  private final SessionState session;

  /** What each name that is a literal meant as the statement began. */
  private final Map<Expr, Sequence> named = new HashMap<>();

  /** The numbers of the calls that must come a row at a time, or else for only one row at all. */
  private final Set<Expr> inTurn = new HashSet<>();

  private final Set<Expr> once = new HashSet<>();
  private final Set<Expr> made = new HashSet<>();

  /** Whether two calls draw on one sequence for each row. */
  private boolean drawsTwice;

  /**
   * @param values computes an expression that reads no row
   */
  SequenceTurns(SessionState session, List<SequenceCall> calls, Function<Expr, Vector> values) {
    this.session = session;
    Map<Expr, Optional<String>> ids = new HashMap<>();
    Function<SequenceCall, Optional<String>> idOf =
        it -> nameOf(it.call()).flatMap(name -> ids.computeIfAbsent(name, _ -> find(name, values)));
    for (SequenceCall each : calls) {
      if (each.call().arguments().getFirst() instanceof Expr.Literal) {
        var _ = idOf.apply(each);
      }
    }
    if (calls.size() < 2) {
      return;
    }
    Map<Use, List<SequenceCall>> uses =
        calls.stream()
            .collect(
                Collectors.groupingBy(
                    it ->
                        new Use(
                            it.call().name(),
                            idOf.apply(it).orElse(null),
                            it.draws(),
                            it.stage(),
                            it.side(),
                            it.isOfWindow())));
    uses.forEach(
        (use, alike) -> {
          List<Use> others = uses.keySet().stream().filter(use::dependsOn).toList();
          if (!others.isEmpty()) {
            Set<Expr> numbers = others.stream().anyMatch(use::mayRunAheadOf) ? once : inTurn;
            alike.forEach(it -> numbers.add(numberOf(it.call())));
          }
          boolean hasTwin =
              use.draws() && alike.stream().map(SequenceCall::call).distinct().count() > 1;
          List<Use> rivals =
              uses.keySet().stream()
                  .filter(it -> it.equals(use) ? hasTwin : use.drawsBeside(it))
                  .toList();
          // Across a join, PostgreSQL's order depends on its plan too.
          drawsTwice |= rivals.stream().anyMatch(it -> it.side() == use.side());
          if (use.isOfWindow() && rivals.stream().anyMatch(it -> it.side() != use.side())) {
            alike.forEach(it -> once.add(numberOf(it.call())));
          }
        });
  }

  /** The argument that names a call's sequence, if it is the same for every row. */
  private static Optional<Expr> nameOf(Expr.SessionCall call) {
    return Optional.of(call.arguments().getFirst())
        .filter(_ -> !call.name().equals(VolatileFunction.LASTVAL.sqlName()))
        .filter(name -> ExprTrees.walk(name).allMatch(SequenceTurns::isStable));
  }

  private static boolean isStable(Expr part) {
    return switch (part) {
      case Expr.Input _, Expr.Outer _, Expr.Subquery _ -> false;
      case Expr.SessionCall call ->
          call.arguments().isEmpty() || CatalogFunction.named(call.name()).isPresent();
      default -> true;
    };
  }

  private static Expr numberOf(Expr.SessionCall call) {
    return call.arguments().getLast();
  }

  private Optional<String> find(Expr name, Function<Expr, Vector> values) {
    try {
      Vector value = name instanceof Expr.Literal literal ? literal.toVector() : values.apply(name);
      if (value.isNull(0)) {
        return Optional.empty();
      }
      String text = new String(((BytesVector) value).get(0), UTF_8);
      if (text.startsWith(VolatileFunction.BY_ID)) {
        return Optional.of(text);
      }
      Sequence sequence = VolatileCalls.sequenceNamed(session, session.freshForStatement(), text);
      if (name instanceof Expr.Literal) {
        named.put(name, sequence);
      }
      return Optional.of(VolatileFunction.BY_ID + sequence.id());
    } catch (IsochronException e) {
      if (!e.state().code().startsWith("42") && e.state() != SqlState.UNDEFINED_SCHEMA) {
        throw e;
      }
      return Optional.empty(); // The call raises it, if a row gets that far.
    }
  }

  boolean areNeeded() {
    return drawsTwice || !inTurn.isEmpty() || !once.isEmpty();
  }

  /** The sequence that a call named as the statement began, if that is known. */
  @Nullable Sequence sequenceOf(Expr.SessionCall call) {
    return named.get(call.arguments().getFirst());
  }

  /** Refuses a call for so many rows, if one of them could then get another's number. */
  void requireInTurn(Expr.SessionCall call, int rows) {
    Expr number = numberOf(call);
    if (once.contains(number)
        ? rows > 1 || !made.add(number)
        : rows > 1 && inTurn.contains(number)) {
      throw SqlState.NOT_SUPPORTED
          .error(
              "%s() for several rows under a join or a window is not supported while another part of the statement uses that sequence"
                  .formatted(call.name()))
          .with(
              IsochronException.Field.HINT,
              "Draw the number in a subquery, and pass it on as a column.");
    }
  }
}
