package io.isochron.gateway.change;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reservation;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** CREATE TAG and DROP TAG, which take no delta. They block. */
public final class Tags {
  private Tags() {}

  /**
   * It may run several times, but keeps to a real delta, at which its transaction may have read.
   */
  public static Supplier<Result> creation(SessionState session, Statement.CreateTag statement) {
    AtomicReference<@Nullable Long> fixed = new AtomicReference<>(statement.delta());
    return () -> create(session, statement, fixed);
  }

  private static Result create(
      SessionState session, Statement.CreateTag statement, AtomicReference<@Nullable Long> fixed) {
    String what = "CREATE TAG";
    Definitions.requireOwnWrite(session, what);
    if (!Setting.namesTag(statement.name())) {
      throw SqlState.INVALID_PARAMETER.error(
          "SET delta would not take \"%s\" for a tag; choose another name"
              .formatted(statement.name()));
    }
    CatalogState state = session.fresh();
    if (statement.delta() != null) {
      session.definitions().requireCommitted(statement.delta());
    }
    long delta = requireNonNullElse(fixed.get(), state.lastDelta());
    List<Integer> tables =
        statement.tables().stream()
            .map(name -> ReadRules.table(state, ReadRules.storedName(name), delta).id())
            .toList();
    Definitions.submit(
        session, new Command.CreateTag(statement.name(), delta, tables, session.user()));
    if (fixed.get() == null
        && session.definitions().arePending()
        && session.definitions().isCommitted(delta)) {
      fixed.set(delta);
      session.definitions().droppedReads().tagged(delta);
    }
    return new Result.Completed(what);
  }

  public static Result drop(SessionState session, Statement.DropTag statement) {
    String what = "DROP TAG";
    Definitions.requireOwnWrite(session, what);
    session.definitions().requireUnreserved(Reservation.Kind.TAG, statement.name());
    if (!statement.ifExists() || session.fresh().tags().containsKey(statement.name())) {
      Definitions.submit(session, new Command.DropTag(statement.name()));
    }
    return new Result.Completed(what);
  }
}
