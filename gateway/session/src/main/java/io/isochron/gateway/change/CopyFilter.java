package io.isochron.gateway.change;

import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.executor.Query;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.read.OwnChanges;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.Run;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgvalues.CopyRows;
import io.isochron.sql.Planned;
import io.isochron.sql.Planner;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The WHERE of a COPY FROM, run as a query over each segment's rows. One thread at a time. */
final class CopyFilter {
  /** No table has a column of this name, as those that begin so are reserved. */
  private static final String PLACE = "sys_place";

  private final SessionState session;
  private final Query query;

  /** The condition may use only these columns, which are those of the data. */
  CopyFilter(
      SessionState session,
      Source condition,
      String table,
      List<String> names,
      List<DataType> types) {
    this.session = session;
    for (Tokens tokens = condition.tokens(); !tokens.atEnd(); tokens.next()) {
      if (tokens.at("select") || tokens.at("values") || tokens.at("table")) {
        throw SqlState.NOT_SUPPORTED.error("cannot use subquery in COPY FROM WHERE condition");
      }
    }
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      columns.add(new Column(i, names.get(i), types.get(i), false, null));
    }
    columns.add(new Column(names.size(), PLACE, DataType.BIGINT, false, null));
    String head = "SELECT " + PLACE + " FROM " + Statement.quoted(table) + " WHERE (";
    Source text = new Source(head + condition.text() + "\n)", condition.offset() - head.length());
    Tables.Relation rows = new Tables.SystemView(table, columns);
    Planned planned =
        Planner.plan(new Statement.Query(text), List.of(), session.settings().zone(), _ -> rows);
    if (!planned.parameterTypes().isEmpty()) {
      throw SqlState.UNDEFINED_PARAMETER.error("there is no parameter $1");
    }
    query = Query.prepare(planned.plan());
  }

  List<SequenceCall> sequenceCalls() {
    return query.sequenceCalls();
  }

  /** The rows that meet the condition. */
  CopyRows apply(CopyRows rows) {
    Vector[] columns = Arrays.copyOf(rows.columns(), rows.columns().length + 1);
    columns[columns.length - 1] =
        new LongVector(LongStream.range(0, rows.rows()).toArray(), rows.rows());
    Snapshot snapshot = new Snapshot(session, Parameters.NONE);
    Run run =
        new Run(session, session.settings(), snapshot, Parameters.NONE, OwnChanges.none(session)) {
          @Override
          public RowCursor systemView(String name, Map<Integer, Vector> wanted) {
            return RowCursor.of(new Rows(rows.rows(), columns));
          }
        };
    IntStream.Builder places = IntStream.builder();
    query
        .run(run)
        .drain(
            met -> {
              for (int row = 0; row < met.count(); row++) {
                places.add((int) ((LongVector) met.column(0)).get(row));
              }
            });
    return rows.select(places.build().toArray());
  }
}
