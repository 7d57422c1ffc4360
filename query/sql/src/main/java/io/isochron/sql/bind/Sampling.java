package io.isochron.sql.bind;

import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.function.Samples;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.sql.bind.FromBinder.From;
import io.isochron.sql.logical.Node;
import io.isochron.sql.syntax.Syntax;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;

/** Binds TABLESAMPLE, as a condition on each row's key that engine nodes can test. */
final class Sampling {
  private static final String CLAUSE = "TABLESAMPLE";

  private Sampling() {}

  static From bind(From table, SqlCall clause, QueryBinder queries, Scope outer) {
    if (!(table.node() instanceof Node.Leaf(Plan.TableScan scan, List<Expr.Input> columns))
        || table.ranges().getFirst().hidden().isEmpty()) {
      throw queries.syntax.unsupported("TABLESAMPLE of anything but a table", clause);
    }
    Expr.Input key = queries.workspace.newColumn(ScanColumn.Hidden.KEY.type());
    Node withKey =
        new Node.Leaf(
            new Plan.TableScan(
                scan.table(),
                Stream.concat(scan.columns().stream(), Stream.of(ScanColumn.Hidden.KEY)).toList()),
            Stream.concat(columns.stream(), Stream.of(key)).toList());
    Syntax.Sample sample = queries.syntax.sample(clause);
    Expr chosen =
        Functions.call(
            Samples.FUNCTION,
            key,
            argument(sample.percentage(), queries, outer),
            argument(sample.seed(), queries, outer));
    return new From(new Node.Filter(withKey, List.of(chosen)), table.ranges(), table.columns());
  }

  private static Expr argument(Syntax written, QueryBinder queries, Scope outer) {
    Expr value =
        Exprs.assign(
            queries.setAside(written, CLAUSE, outer), DataType.DOUBLE, "argument of " + CLAUSE);
    return queries.binding.parameters().learn(value);
  }
}
