package io.isochron.gateway.consumer;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.ConsumerStatement;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER and DROP CONSUMER. Each takes effect at once, and blocks until it has. */
public final class ConsumerCommands {
  private ConsumerCommands() {}

  public static Result run(SessionState session, ConsumerStatement statement, boolean inBlock) {
    String tag =
        switch (statement) {
          case ConsumerStatement.Create _ -> "CREATE CONSUMER";
          case ConsumerStatement.Advance _, ConsumerStatement.SetMaxLag _ -> "ALTER CONSUMER";
          case ConsumerStatement.Drop _ -> "DROP CONSUMER";
        };
    if (inBlock) {
      throw SqlState.ACTIVE_TRANSACTION.error(tag + " cannot run inside a transaction block");
    }
    // This refuses a user who has lost the role. The catalog checks only the role's rights.
    CatalogState state = session.fresh();
    Command command =
        new Command.ChangeConsumer(
            statement.name(), session.user(), change(session, state, statement), session.actor());
    try {
      session.cluster().writes().run(command, session.settings().maxWait());
    } catch (IsochronException e) {
      if (e.state() != excused(statement)) {
        throw e;
      }
    }
    return new Result.Completed(tag);
  }

  private static ConsumerChange change(
      SessionState session, CatalogState state, ConsumerStatement statement) {
    return switch (statement) {
      case ConsumerStatement.Create create ->
          new ConsumerChange.Create(
              create.tables().stream()
                  .map(name -> ReadRules.toDefine(session, state, name))
                  .map(table -> LogicalTable.of(state, table).id())
                  .toList(),
              create.after(),
              create.maxLag() == null ? NamedConsumer.USUAL_MAX_LAG : Age.parse(create.maxLag()));
      case ConsumerStatement.Advance it -> new ConsumerChange.Advance(it.delta());
      case ConsumerStatement.SetMaxLag it -> new ConsumerChange.SetMaxLag(Age.parse(it.maxLag()));
      case ConsumerStatement.Drop _ -> new ConsumerChange.Drop();
    };
  }

  private static @Nullable SqlState excused(ConsumerStatement statement) {
    return switch (statement) {
      case ConsumerStatement.Create it when it.ifNotExists() -> SqlState.DUPLICATE_OBJECT;
      case ConsumerStatement.Drop it when it.ifExists() -> SqlState.UNDEFINED_OBJECT;
      default -> null;
    };
  }
}
