package io.isochron.gateway.change;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Seals;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TagSeal;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.Receipts;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.Transaction;
import io.isochron.gateway.settings.Setting;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import java.util.List;
import java.util.stream.Stream;

/** CREATE TAG and DROP TAG, which take no delta. They block. */
public final class Tags {
  private Tags() {}

  /**
   * Unless it names a delta, a tag is of what its transaction sees: the transaction's own delta if
   * that has changed one of the tag's tables, and else the delta that it reads.
   */
  public static Result create(SessionState session, Statement.CreateTag statement) {
    String what = "CREATE TAG";
    if (!Setting.namesTag(statement.name())) {
      throw SqlState.INVALID_PARAMETER.error(
          "SET delta would not take \"%s\" for a tag; choose another name"
              .formatted(statement.name()));
    }
    CatalogView view = session.catalogView();
    Transaction transaction = session.transaction();
    CatalogState state = view.state();
    List<String> names =
        statement.tables().stream().map(it -> session.searchPath().find(state, it)).toList();
    long delta;
    if (statement.delta() != null) {
      delta = statement.delta();
      view.committed().requireCommitted(delta);
    } else if (names.isEmpty()
        ? transaction.makesDelta()
        : names.stream().anyMatch(name -> isChanged(session, view, name))) {
      delta = Command.CreateTag.OWN_DELTA;
    } else {
      delta = requireNonNullElse(transaction.snapshot(), view.committed().lastDelta());
      transaction.readAt(delta);
    }
    long at = delta == Command.CreateTag.OWN_DELTA ? state.lastDelta() : delta;
    boolean isNamed = statement.delta() != null;
    List<Integer> tables =
        statement.tables().stream()
            .map(
                it ->
                    delta == Command.CreateTag.OWN_DELTA
                        ? ReadRules.toDefine(session, state, it)
                        : ReadRules.table(
                            state,
                            session.searchPath().findAt(state, it, at, isNamed, _ -> false),
                            at))
            .map(Table::id)
            .toList();
    Command.CreateTag tag = new Command.CreateTag(statement.name(), delta, tables, session.user());
    Definitions.submit(session, statement.sealed() ? sealed(session, view, tag) : tag);
    return new Result.Completed(what);
  }

  /** What the catalog would refuse is refused before any row is read. */
  private static Command.CreateTag sealed(
      SessionState session, CatalogView view, Command.CreateTag tag) {
    if (tag.delta() == Command.CreateTag.OWN_DELTA) {
      throw CatalogView.uncommitted("a seal covers this transaction's delta");
    }
    List<Table> tables = Seals.tablesFor(view.state(), session.rights(view.state()), tag);
    CatalogState state = session.fresh();
    List<Table> committed =
        tables.stream().flatMap(it -> Stream.ofNullable(state.tables().get(it.id()))).toList();
    TagSeal seal = Receipts.seal(session, state, tag.delta(), committed);
    return new Command.CreateTag(tag.name(), tag.delta(), tag.tables(), tag.user(), seal);
  }

  private static boolean isChanged(SessionState session, CatalogView view, String name) {
    Table table = ReadRules.table(view.state(), name, view.state().lastDelta());
    return view.alters(name)
        || session.transaction().hasChanged(table.id(), session.settings(), view.committed());
  }

  public static Result drop(SessionState session, Statement.DropTag statement) {
    String what = "DROP TAG";

    if (!statement.ifExists() || session.fresh().tags().containsKey(statement.name())) {
      Definitions.submit(session, new Command.DropTag(statement.name()));
    }
    return new Result.Completed(what);
  }
}
