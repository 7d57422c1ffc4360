package io.isochron.gateway;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.EnumType;
import io.isochron.executor.plan.Types;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.read.Queries;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Prepared;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.Tables;
import io.isochron.sql.lex.UserTypes;
import io.isochron.sql.statement.Footprint;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One session's statements from SQL's PREPARE. One thread at a time. */
final class NamedStatements {
  private static final int MOST = 10_000;

  /** The columns are empty if it gives no rows. The zone is that of its literals. */
  record Named(
      Statement.Plannable statement,
      List<DataType> types,
      List<ResultColumn> columns,
      ZoneId zone,
      Hold memory) {}

  private final SessionState session;
  private final PlanCache plans;
  private final Map<String, Named> byName = new HashMap<>();

  NamedStatements(SessionState session, PlanCache plans) {
    this.session = session;
    this.plans = plans;
  }

  /** Blocks. */
  Result prepare(Statement.Prepare prepare, Tables tables) {
    if (byName.containsKey(prepare.name())) {
      throw SqlState.DUPLICATE_STATEMENT.error(
          "prepared statement \"%s\" already exists".formatted(prepare.name()));
    } else if (byName.size() >= MOST) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a connection may have at most " + MOST + " prepared statements; deallocate some first");
    }
    ZoneId zone = session.settings().zone();
    UserTypes defined = path -> session.searchPath().types(session.fresh()).find(path);
    CompiledPlan plan =
        plan(
            prepare.statement(),
            prepare.types().stream().map(defined::resolve).toList(),
            zone,
            tables);
    Hold memory = session.memory().hold("a prepared statement");
    memory.set(Footprint.of(prepare.statement().source().text()));
    byName.put(
        prepare.name(),
        new Named(
            prepare.statement(), plan.planned().parameterTypes(), plan.columns(), zone, memory));
    return new Result.Completed("PREPARE");
  }

  Named get(String name) {
    Named named = byName.get(name);
    if (named == null) {
      throw SqlState.UNKNOWN_STATEMENT.error(
          "prepared statement \"%s\" does not exist".formatted(name));
    }
    return named;
  }

  private List<DataType> presentTypes(Named named) {
    return named.types.stream().anyMatch(EnumParameters::isOfEnum)
        ? EnumParameters.asIn(session.definitions().known().state(), named.types)
        : named.types;
  }

  private String onAnyPath(DataType type) {
    EnumType defined = type.scalar().enumeration();
    return defined == null
        ? type.unlimited().toString()
        : SearchPath.qualified(session.definitions().known().state(), defined.name()).quoted()
            + (type.isArray() ? "[]" : "");
  }

  /** Evaluates the arguments. Blocks. */
  Parameters arguments(Statement.Execute execute) {
    List<DataType> types = presentTypes(get(execute.name()));
    if (types.size() != execute.arguments().size()) {
      throw SqlState.SYNTAX_ERROR.error(
          "wrong number of parameters for prepared statement \"%s\"; it takes %d"
              .formatted(execute.name(), types.size()));
    } else if (types.isEmpty()) {
      return Parameters.NONE;
    }
    Snapshot snapshot = new Snapshot(session, Parameters.NONE).forQuery();
    List<ResultColumn> given = selecting(execute, _ -> "", snapshot).columns();
    for (int i = 0; i < types.size(); i++) {
      DataType type = given.get(i).type();
      // A string or a NULL with no type has become text.
      if (!Types.isText(type.scalar().kind()) && !Types.convertsOnAssignment(type, types.get(i))) {
        throw SqlState.TYPE_MISMATCH.error(
            "parameter $%d is of type %s but its argument is of type %s; cast the argument"
                .formatted(i + 1, types.get(i), type));
      }
    }
    CompiledPlan plan = selecting(execute, i -> "::" + onAnyPath(types.get(i)), snapshot);
    try (RowSource values = new Queries(session, snapshot, Parameters.NONE).select(plan).source()) {
      return new Parameters(types, requireNonNull(values.next()).columns());
    }
  }

  private CompiledPlan selecting(
      Statement.Execute execute, IntFunction<String> cast, Tables tables) {
    String sql =
        IntStream.range(0, execute.arguments().size())
            .mapToObj(i -> "(" + execute.arguments().get(i).text() + ")" + cast.apply(i))
            .collect(Collectors.joining(", ", "SELECT ", ""));
    return plan(
        new Statement.Query(new Source(sql, 0)), List.of(), session.settings().zone(), tables);
  }

  /** Blocks. */
  CompiledPlan plan(Named named, Tables tables) {
    CompiledPlan plan = plan(named.statement, presentTypes(named), named.zone, tables);
    if (!ResultColumn.describeAlike(plan.columns(), named.columns)) {
      throw Prepared.columnsChanged();
    }
    return plan;
  }

  private CompiledPlan plan(
      Statement.Plannable statement, List<DataType> types, ZoneId zone, Tables tables) {
    return plans.plan(
        statement,
        new ArrayList<>(types),
        zone,
        tables,
        session.memory(),
        session.cancellation()::check);
  }

  /** Forgets one, or all if the name is null. What is not here is left to the protocol. */
  Result deallocate(@Nullable String name) {
    if (name == null) {
      clear();
      return new Result.Deallocate(null, "DEALLOCATE ALL");
    }
    Named named = byName.remove(name);
    if (named == null) {
      return new Result.Deallocate(name, "DEALLOCATE");
    }
    named.memory.close();
    return new Result.Completed("DEALLOCATE");
  }

  void clear() {
    byName.values().forEach(it -> it.memory.close());
    byName.clear();
  }
}
