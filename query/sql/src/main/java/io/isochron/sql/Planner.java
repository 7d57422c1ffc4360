package io.isochron.sql;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.sql.bind.Binding;
import io.isochron.sql.bind.Changes;
import io.isochron.sql.bind.ParameterTypes;
import io.isochron.sql.bind.Selects;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans statements. Thread-safe; keeps nothing between calls. */
public final class Planner {
  private Planner() {}

  /**
   * Plans a query or a change. Takes a millisecond or so, and may block while classes load.
   *
   * @param declared the types that the client gave its first parameters; null where it gave none
   * @param zone the one in which the statement's literals are read
   */
  public static Planned plan(
      Statement.Plannable statement,
      List<? extends @Nullable DataType> declared,
      ZoneId zone,
      Tables tables) {
    ParameterTypes asPostgres = new ParameterTypes(declared, false);
    try {
      return plan(statement, asPostgres, zone, tables);
    } catch (IsochronException e) {
      if (!asPostgres.anyInferred()
          || !e.state().code().startsWith("42")
          || e.state() == SqlState.AMBIGUOUS_PARAMETER) {
        throw e;
      }
      return plan(statement, new ParameterTypes(declared, true), zone, tables);
    }
  }

  private static Planned plan(
      Statement.Plannable statement, ParameterTypes parameters, ZoneId zone, Tables tables) {
    try {
      Planned planned = plan(statement, new Binding(tables, parameters, zone));
      return parameters.anyInferred()
          ? plan(statement, new ParameterTypes(planned.parameterTypes(), false), zone, tables)
          : planned;
    } catch (StackOverflowError e) {
      // The limits on nesting leave a few long chains, as of LIKE, on which Calcite recurses.
      throw SqlState.TOO_COMPLEX.error("the statement is nested too deeply; split it up", e);
    }
  }

  /** For each table that a query reads itself, by name, the ids of the columns that it names. */
  public static Map<String, List<Integer>> namedColumns(
      Statement.Query query, ZoneId zone, Tables tables) {
    Binding binding = new Binding(tables, new ParameterTypes(List.of(), false), zone);
    Planned _ = plan(query, binding);
    return binding.uses().byTable();
  }

  private static Planned plan(Statement.Plannable statement, Binding binding) {
    return switch (statement) {
      case Statement.Query query -> Selects.plan(query.source().tokens(), binding);
      case Statement.Change change -> Changes.plan(change, binding);
    };
  }

  /** Loads the planner's classes, which takes about a second, so that no client waits for them. */
  public static void warmUp() {
    Column key = new Column(ColumnIds.of(0, false), "k", DataType.BIGINT, true, null);
    Tables.Relation table = new Tables.Stored(1, "t", new Schema(List.of(key), List.of(key.id())));
    String samples =
        """
        SELECT read_delta(), * FROM t WHERE k = $1;
        SELECT k, sum(k + 1), count(*) FROM t FOR SYSTEM_TIME AS OF DELTA 1 GROUP BY 1 ORDER BY 2;
        DELETE FROM t WHERE k IN (1, '2')
        """;
    for (Statement sample : Statements.parse(samples)) {
      plan((Statement.Plannable) sample, List.of(), ZoneOffset.UTC, _ -> table);
    }
  }
}
