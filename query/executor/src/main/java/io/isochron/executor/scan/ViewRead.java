package io.isochron.executor.scan;

import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.executor.aggregate.GroupSummary;
import io.isochron.executor.context.ViewSummaries;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.fragment.GroupSummarizer;
import io.isochron.executor.fragment.Program;
import io.isochron.executor.fragment.Work;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.Types;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets the partial groups that a statement wants from the summaries of a materialized view. The
 * statement was planned as over any view, so it may have fewer calls, and more conditions.
 *
 * @param conditions the statement's own, over a summary's rows
 * @param columns its partial groups, over the same
 */
record ViewRead(List<Expr> conditions, List<Expr> columns) {
  /**
   * The groups of some scans. Those that no summary answers for are run, and raise any errors.
   *
   * @param whole the scans of the view's own GROUP BY
   */
  static PartialGroups groups(String view, ShardScans whole, ShardScans wanted, Task task) {
    ViewRead read = match(whole.program(), wanted.program());
    if (read == null) {
      return PartialGroups.of(List.of(), wanted, task);
    }
    ViewSummaries kept =
        wanted
            .table()
            .summaries(
                view,
                wanted.shards(),
                whole.scan(),
                inAnyZone(whole.program()).encoder().apply(0),
                ((Work.Group) wanted.program().work()).limit());
    List<Rows> groups = new ArrayList<>();
    try (Memory.Share share = task.memory().share("the groups of a materialized view")) {
      return read.select(kept, groups, share, task)
          ? PartialGroups.of(groups, wanted.only(kept.unanswered()), task)
          : PartialGroups.of(List.of(), wanted, task);
    }
  }

  /** False, with nothing selected, if a condition fails for some group or memory is short. */
  private boolean select(ViewSummaries kept, List<Rows> groups, Memory.Share share, Task task) {
    UnaryOperator<Rows> sieve = task.evaluators().sieve(conditions, columns);
    try {
      for (byte[] summary : kept.summaries()) {
        Rows all = GroupSummarizer.rowsOf(summary);
        int step = Rows.perBatch(all.widestRow());
        for (int from = 0; from < all.count(); from += step) {
          Rows met = sieve.apply(all.slice(from, Math.min(from + step, all.count())));
          if (met.count() > 0) {
            share.add(met.byteSize());
            groups.add(met);
          }
        }
      }
      return true;
    } catch (IsochronException e) {
      if (!RowErrors.include(e)) {
        throw e;
      }
      groups.clear();
      share.close();
      return false;
    }
  }

  /** Null if the wanted groups do not follow from the view's. */
  private static @Nullable ViewRead match(Program view, Program wanted) {
    List<ScanColumn> known = view.layout().columns();
    List<ScanColumn> read = wanted.layout().columns();
    if (!known.containsAll(read)) {
      return null;
    }
    UnaryOperator<Expr> asInView =
        expr ->
            ExprTrees.mapInputs(
                expr, it -> new Expr.Input(known.indexOf(read.get(it.index())), it.type()));
    Work.Group kept = (Work.Group) view.work();
    Work.Group asked = (Work.Group) wanted.work().map(asInView);
    List<AggregateCall> calls = new ArrayList<>(kept.calls());
    calls.add(GroupSummary.ROW_COUNT);
    List<Expr> more = new ArrayList<>(ExprTrees.map(wanted.conditions(), asInView));
    if (!asked.keys().equals(kept.keys())
        || !calls.containsAll(asked.calls())
        || !more.containsAll(view.conditions())) {
      return null;
    }
    more.removeAll(view.conditions());
    if (!more.stream().allMatch(it -> readsOnly(it, kept.keys()))) {
      return null;
    }
    List<Expr> columns = new ArrayList<>(ExprTrees.columns(ExprTrees.types(kept.keys())));
    for (AggregateCall call : asked.calls()) {
      columns.add(new Expr.Input(kept.keys().size() + calls.indexOf(call), DataType.BYTEA));
    }
    return new ViewRead(ExprTrees.map(more, it -> over(it, kept.keys())), columns);
  }

  private static boolean readsOnly(Expr expr, List<Expr> keys) {
    return keys.contains(expr)
        || !(expr instanceof Expr.Input)
            && ExprTrees.operands(expr).stream().allMatch(it -> readsOnly(it, keys));
  }

  /** An expression that {@link #readsOnly} some keys, over their values. */
  private static Expr over(Expr expr, List<Expr> keys) {
    return keys.contains(expr) && !Evaluators.isConstant(expr)
        ? new Expr.Input(keys.indexOf(expr), expr.type())
        : ExprTrees.mapOperands(expr, it -> over(it, keys));
  }

  /** Readers in all time zones share the summaries of a program to which the zone cannot matter. */
  private static Program inAnyZone(Program program) {
    boolean matters =
        Stream.concat(program.conditions().stream(), program.work().columns().stream())
            .flatMap(ExprTrees::walk)
            .anyMatch(ViewRead::mayUseZone);
    return matters
        ? program
        : new Program(program.layout(), null, program.conditions(), program.work(), "UTC");
  }

  /** Text that is read as a time may name a zone by an abbreviation, whose meaning can vary. */
  private static boolean mayUseZone(Expr expr) {
    if (!(expr instanceof Expr.Call || expr instanceof Expr.Cast)) {
      return false;
    }
    List<DataType.Kind> given =
        ExprTrees.operands(expr).stream().map(it -> it.type().scalar().kind()).toList();
    return given.contains(DataType.Kind.TIMESTAMPTZ)
        || switch (expr.type().scalar().kind()) {
          case TIMESTAMPTZ -> true;
          case DATE, TIME, TIMESTAMP -> expr instanceof Expr.Cast && Types.isText(given.getFirst());
          default -> false;
        };
  }
}
