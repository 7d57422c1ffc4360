package io.isochron.gateway;

import io.isochron.core.batch.Vector;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.RowSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result's rows without the columns that its client has not been told of. */
record FewerColumns(RowSource all, List<Integer> kept) implements RowSource {
  /** Whether each wanted column is there, and no other has its name. */
  static boolean canGive(List<ResultColumn> wanted, List<ResultColumn> present) {
    return wanted.stream()
        .allMatch(
            column ->
                present.contains(column)
                    && present.stream().filter(it -> it.name().equals(column.name())).count() == 1);
  }

  static Result of(Result result, @Nullable List<ResultColumn> wanted) {
    if (wanted == null || !(result instanceof Result.Rows rows) || rows.columns().equals(wanted)) {
      return result;
    }
    List<Integer> kept = wanted.stream().map(rows.columns()::indexOf).toList();
    return new Result.Rows(wanted, new FewerColumns(rows.source(), kept), rows.warning());
  }

  @Override
  public @Nullable Block next() {
    Block block = all.next();
    return block == null
        ? null
        : new Block(
            block.rows(), kept.stream().map(i -> block.columns()[i]).toArray(Vector[]::new));
  }

  @Override
  public boolean blocks() {
    return all.blocks();
  }

  @Override
  public String tag(long rows) {
    return all.tag(rows);
  }

  @Override
  public void close() {
    all.close();
  }
}
