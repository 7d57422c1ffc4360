package io.isochron.gateway.change;

import io.isochron.core.batch.LongVector;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parts what some runs have written together into a result for each, which is of one row or none.
 */
final class RunResults {
  private final String ofNone;
  private final String ofOne;
  private final List<ResultColumn> columns;
  private final Returned memory;
  private final List<Rows> written = new ArrayList<>();

  RunResults(SessionState session, Statement.Verb verb, List<ResultColumn> columns) {
    this.columns = columns;
    ofNone = Changes.tag(verb, 0);
    ofOne = Changes.tag(verb, 1);
    memory = new Returned(session);
  }

  /** Takes the columns of RETURNING, and then those of each row's run. */
  void add(Rows rows) {
    memory.add(rows.columnRange(0, columns.size()));
    written.add(rows.columnRange(0, columns.size() + 1));
  }

  void drop() {
    memory.drop();
  }

  List<Result> ofEach(int runs) {
    Source[] sources = new Source[runs];
    for (Rows rows : written) {
      LongVector numbers = (LongVector) rows.column(columns.size());
      Rows values = rows.columnRange(0, columns.size());
      for (int row = 0; row < rows.count(); row++) {
        int run = (int) numbers.get(row);
        sources[run] = new Source(values, row, run == runs - 1);
      }
    }
    List<Result> results = new ArrayList<>(runs);
    for (int run = 0; run < runs; run++) {
      Source source = sources[run] == null ? new Source(null, 0, run == runs - 1) : sources[run];
      results.add(
          columns.isEmpty() ? new Result.Completed(source.tag) : new Result.Rows(columns, source));
    }
    if (columns.isEmpty()) {
      drop();
    }
    return results;
  }

  private final class Source implements RowSource {
    private final String tag;
    private final int row;
    private final boolean isLast;
    private @Nullable Rows unsent;

    Source(@Nullable Rows rows, int row, boolean isLast) {
      this.row = row;
      this.isLast = isLast;
      unsent = rows;
      tag = rows == null ? ofNone : ofOne;
    }

    @Override
    public @Nullable Block next() {
      Rows rows = unsent;
      unsent = null;
      return rows == null ? null : new Block(1, rows.slice(row, row + 1).columns());
    }

    @Override
    public boolean blocks() {
      return false;
    }

    @Override
    public String tag(long rows) {
      return tag;
    }

    @Override
    public void close() {
      if (isLast) {
        drop();
      }
    }
  }
}
