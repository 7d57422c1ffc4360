package io.isochron.executor;

import static java.util.Objects.requireNonNull;

import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Plan.Lateral}. */
final class LateralRows implements RowCursor {
  private final Plan.Lateral plan;
  private final Step right;
  private final Run run;

  /** The left rows, and then their arguments. */
  private final RowCursor left;

  private final int width;
  private Rows batch = new Rows(0);
  private int row = -1;
  private @Nullable RowCursor partners;
  private boolean matched;

  LateralRows(Plan.Lateral plan, Step left, Step right, Run run) {
    this.plan = plan;
    this.right = right;
    this.run = run;
    width = plan.left().types().size();
    UnaryOperator<Rows> arguments = run.evaluators().projection(plan.arguments());
    this.left = run.open(left).map(rows -> rows.beside(arguments.apply(rows)));
  }

  @Override
  public @Nullable Rows next() {
    while (partners != null || nextRow()) {
      RowCursor open = requireNonNull(partners);
      Rows rows = open.next();
      if (rows == null) {
        open.close();
        partners = null;
        rows = plan.keepsUnmatched() && !matched ? Rows.ofNulls(plan.right().types()) : null;
      }
      if (rows != null) {
        matched = true;
        int[] same = new int[rows.count()];
        Arrays.fill(same, row);
        return batch.columnRange(0, width).select(same, same.length).beside(rows);
      }
    }
    return null;
  }

  private boolean nextRow() {
    if (row + 1 == batch.count()) {
      Rows more = left.next();
      if (more == null) {
        return false;
      }
      batch = more;
      row = -1;
    }
    row++;
    matched = false;
    Rows arguments = batch.columnRange(width, batch.width());
    int perBatch = Rows.perBatch(batch.slice(row, row + 1).byteSize());
    RowCursor found =
        run.openFor(right, plan.arguments(), Run.literals(plan.arguments(), arguments, row));
    partners =
        Cursors.inTurn(
                () -> {
                  Rows rows = found.next();
                  return rows == null ? null : RowCursor.of(rows, perBatch);
                })
            .onClose(found::close);
    return true;
  }

  @Override
  public void close() {
    if (partners != null) {
      partners.close();
    }
    left.close();
  }
}
