package io.isochron.executor;

import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import java.util.ArrayList;
import java.util.List;

/** The plan behind CHECK TABLE. {@code docs/checksum.md} defines the checksum. */
public final class Checksums {
  private Checksums() {}

  /**
   * For each shard that has rows, in order: its number (INTEGER), count (BIGINT) and checksum
   * (TEXT).
   */
  public static Plan ofShards(TableRef table) {
    List<ScanColumn> columns = new ArrayList<>();
    table.schema().visibleColumns().forEach(column -> columns.add(ScanColumn.of(column)));
    int width = columns.size();
    columns.add(ScanColumn.Hidden.SYS_SHARD);
    Plan scan = new Plan.TableScan(table, columns);
    List<Expr> inputs = ExprTrees.columns(scan.types());
    return new Plan.Aggregate(
        scan,
        inputs.subList(width, inputs.size()),
        List.of(
            Functions.aggregate("count", List.of(), false, Expr.Literal.TRUE),
            Functions.aggregate(
                "sys_checksum", inputs.subList(0, width), false, Expr.Literal.TRUE)));
  }
}
