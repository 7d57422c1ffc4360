package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.gateway.read.CompiledPlan;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.read.SearchPath;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.Planned;
import io.isochron.sql.Tables;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import io.isochron.sql.statement.TableStatements;
import java.util.ArrayList;
import java.util.List;

/** CREATE TABLE AS, as a definition and then an INSERT in the same write. It blocks. */
public final class TablesFromQueries {
  private TablesFromQueries() {}

  public static Result create(
      SessionState session,
      Statement.CreateTableAs statement,
      CompiledPlan query,
      Parameters parameters,
      PlanCache plans) {
    CatalogState state = session.fresh();
    String stored = session.searchPath().place(state, statement.table());
    Result empty = new Result.Completed("CREATE TABLE AS");
    if (statement.ifNotExists() && IndexDefinitions.isTaken(state, stored)) {
      return session
          .definitions()
          .run(
              () -> {
                session.definitions().takeLabel();
                return empty;
              },
              false);
    }
    TableName table = SearchPath.qualified(state, stored);
    Planned.Select select = (Planned.Select) query.planned();
    List<ColumnDefinition> columns =
        ViewDefinitions.columns(statement.columns(), select).stream()
            .map(
                it ->
                    new ColumnDefinition(
                        it.name(),
                        select.declaredTypes().get(it.id()),
                        false,
                        DefaultDefinition.NONE))
            .toList();
    Statement.CreateTable create =
        new Statement.CreateTable(
            table,
            false,
            TableStatements.keyed(columns, List.of()),
            null,
            List.of(),
            statement.options(),
            List.of(),
            statement.onCommit());
    session.definitions().run(() -> Definitions.create(session, create), false);
    if (!statement.withData()) {
      return empty;
    }
    Statement.Change insert =
        new Statement.Change(
            Statement.Verb.INSERT,
            table,
            new Source(
                "INSERT INTO %s SELECT * FROM (%s\n) q"
                    .formatted(table.quoted(), statement.query().source().text()),
                0));
    Result.Completed inserted =
        (Result.Completed)
            Changes.run(
                session,
                insert,
                parameters,
                tables ->
                    plans.plan(
                        insert,
                        new ArrayList<>(parameters.types()),
                        session.settings().zone(),
                        name -> tables.resolve(asPlanned(name, table, select, state)),
                        session.memory(),
                        session.cancellation()::check));
    return new Result.Completed(inserted.tag().replace("INSERT 0", "SELECT"));
  }

  /** Keeps the new table from hiding a namesake that the query found further along the path. */
  private static Tables.Reference asPlanned(
      Tables.Reference reference, TableName created, Planned.Select select, CatalogState state) {
    Tables.Relation found = select.resolved().get(reference);
    if (reference.name().schema() != null
        || reference.view() != null
        || reference.ofType()
        || !reference.name().name().equals(created.name())
        || found == null
        || !(found instanceof Tables.Stored || state.hasRelation(found.name()))) {
      return reference;
    }
    return new Tables.Reference(
        new TableName(state.access().schemaOf(found.name()), created.name()),
        reference.period(),
        reference.arguments(),
        false,
        null);
  }
}
