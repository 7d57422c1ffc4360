package io.isochron.executor;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Sizes;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.operator.JoinCondition;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowBuffer;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.scan.KeyFilter;
import io.isochron.executor.scan.Pipeline;
import io.isochron.executor.scan.TableRead;
import io.isochron.executor.scan.WantedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the joins of one table with small ones into expressions over that table, which carry the
 * small tables to the engine nodes. An aggregate above the joins can then begin there.
 */
final class Broadcast {
  private static final int MOST_ROWS = 20_000;

  /** Of all the expressions together, which are sent with the scan of each shard. */
  private static final int MOST_BYTES = 1 << 20;

  /** Of one table before it is packed. */
  private static final int MOST_READ_BYTES = 16 << 20;

  private Broadcast() {}

  /** Whether a plan has such joins, if the tables on their right turn out to be small. */
  static boolean suits(Plan plan) {
    return switch (plan) {
      case Plan.Filter filter -> suits(filter.input());
      case Plan.Reorderable joins -> suits(joins.input());
      case Plan.Project project -> suits(project.input());
      case Plan.Join join -> {
        JoinCondition condition = JoinCondition.of(join);
        Pipeline left = Pipeline.of(join.left());
        yield !join.kind().keepsUnmatchedRight()
            && !condition.leftKeys().isEmpty()
            && condition.matchesNull().isEmpty()
            && (condition.residual().isEmpty() || join.kind() == Plan.JoinKind.INNER)
            && Pipeline.of(join.right()) != null
            && (left == null ? suits(join.left()) : !TableRead.whole(left).isLookup());
      }
      default -> false;
    };
  }

  /**
   * Reads the small tables of a plan that {@link #suits}, and gives the plan without its joins.
   * Null if one is not small, or has a key twice, or if nodes could not then compute {@code
   * wanted}.
   */
  static @Nullable Plan of(Plan plan, List<Expr> wanted, Run run) {
    Plan flat = flatten(plan, run);
    Pipeline pipeline = flat == null ? null : Pipeline.of(flat);
    if (pipeline == null || !pipeline.canRun(wanted)) {
      return null;
    }
    long bytes =
        Stream.concat(pipeline.conditions().stream(), wanted.stream().map(pipeline::inline))
            .flatMap(ExprTrees::walk)
            .mapToLong(part -> part instanceof Expr.Mapped mapped ? mapped.entries().length : 0)
            .sum();
    return bytes <= MOST_BYTES ? flat : null;
  }

  private static @Nullable Plan flatten(Plan plan, Run run) {
    Plan input =
        switch (plan) {
          case Plan.Filter filter -> flatten(filter.input(), run);
          case Plan.Reorderable joins -> flatten(joins.input(), run);
          case Plan.Project project -> flatten(project.input(), run);
          case Plan.Join join -> flatten(join.left(), run);
          default -> plan;
        };
    return input == null
        ? null
        : switch (plan) {
          case Plan.Filter filter -> new Plan.Filter(input, filter.condition());
          case Plan.Project project -> new Plan.Project(input, project.columns());
          case Plan.Join join -> join(join, input, run);
          default -> input;
        };
  }

  private static @Nullable Plan join(Plan.Join join, Plan left, Run run) {
    JoinCondition condition = JoinCondition.of(join);
    List<Expr> keys = condition.leftKeys();
    boolean givesPairs = join.types().size() > left.types().size();
    Rows small = read(join.right(), condition.rightKeys(), givesPairs, run);
    if (small == null) {
      return null;
    }
    Plan rows = left;
    if (!join.kind().keepsUnmatchedLeft()) {
      // These may narrow the scan to some blocks, or to lookups.
      for (int i = 0; i < keys.size(); i++) {
        Expr key = keys.get(i);
        if (KeyFilter.canPush(rows, key)) {
          RowCursor values = RowCursor.of(small.columnRange(i, i + 1));
          rows = KeyFilter.push(rows, key, new WantedKeys(key.type(), values));
        }
      }
    }
    if (join.kind() != Plan.JoinKind.LEFT) {
      Expr absent =
          new Expr.IsNull(map(keys, small, LongVector.filled(1, small.count()), DataType.BOOLEAN));
      rows =
          new Plan.Filter(rows, join.kind() == Plan.JoinKind.ANTI ? absent : new Expr.Not(absent));
    }
    List<Expr> columns = new ArrayList<>(ExprTrees.columns(left.types()));
    for (int i = 0; columns.size() < join.types().size(); i++) {
      columns.add(map(keys, small, small.column(keys.size() + i), join.right().types().get(i)));
    }
    return new Plan.Filter(new Plan.Project(rows, columns), Exprs.and(condition.residual()));
  }

  private static Expr map(List<Expr> keys, Rows small, Vector values, DataType type) {
    Rows entries = small.columnRange(0, keys.size()).beside(new Rows(small.count(), values));
    return new Expr.Mapped(keys, PackedBatch.pack(Pages.toBatch(entries)), type);
  }

  /** The keys and then the columns of a small table, a row for each key that can match. */
  private static @Nullable Rows read(Plan plan, List<Expr> keys, boolean mustBeUnique, Run run) {
    List<Expr> columns =
        Stream.concat(keys.stream(), ExprTrees.columns(plan.types()).stream()).toList();
    Expr matchable = Exprs.and(ExprTrees.map(keys, key -> new Expr.Not(new Expr.IsNull(key))));
    Step scan = Steps.of(new Plan.Project(new Plan.Filter(plan, matchable), columns));
    Step step = new Step("Broadcast, if small", List.of(scan), it -> it.parts(scan));
    try (Lookahead rows = Steps.lookahead(run, run, step);
        Memory.Share share = run.memory().share("a join")) {
      if (!rows.isAtMost(MOST_ROWS, Sizes.weight(MOST_ROWS, MOST_READ_BYTES))) {
        return null;
      }
      KeyTable seen = new KeyTable(ExprTrees.types(keys));
      RowBuffer distinct = new RowBuffer(ExprTrees.types(columns), share, 0);
      rows.peek().drain(batch -> distinct.add(seen.addNew(batch).of(batch)));
      return mustBeUnique && distinct.count() < rows.rows() ? null : distinct.rows();
    }
  }
}
