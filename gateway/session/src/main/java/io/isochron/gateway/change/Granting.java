package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.VolatileCalls;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statement.Granted;
import io.isochron.sql.statement.Statement.Privilege;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** GRANT, REVOKE and OWNER TO, which take no delta. They block. */
public final class Granting {
  private Granting() {}

  public static Result grant(SessionState session, Statement.Grant statement) {
    String tag = statement.revoke() ? "REVOKE" : "GRANT";

    CatalogState state = session.fresh();
    List<Securable> things = things(statement, state, session).distinct().toList();
    List<String> users = statement.users().stream().map(session::userNamed).distinct().toList();
    Map<List<Right>, List<Securable>> byRights =
        things.isEmpty()
            ? Map.of(rights(statement), things)
            : things.stream()
                .collect(
                    Collectors.groupingBy(
                        it -> rights(statement, it), LinkedHashMap::new, Collectors.toList()));
    List<Command.Grant> commands = new ArrayList<>();
    byRights.forEach(
        (rights, some) ->
            commands.add(
                new Command.Grant(statement.revoke(), rights, some, users, names(state, some))));
    session.definitions().submit(commands);
    return new Result.Completed(tag);
  }

  public static Result setOwner(SessionState session, Statement.SetOwner statement) {
    String tag = "ALTER TABLE";
    CatalogState state = session.fresh();
    Optional<Securable> thing = find(state, session.searchPath().find(state, statement.name()));
    if (thing.isPresent() || !statement.ifExists()) {
      Securable found = thing.orElseThrow(() -> ReadRules.undefined(statement.name().toString()));
      ReadRules.requireAsRead(session, state, statement.name(), found);
      setOwner(session, state, found, statement.owner());
    }
    return new Result.Completed(tag);
  }

  static void setOwner(SessionState session, CatalogState state, Securable thing, String owner) {
    Definitions.submit(
        session,
        new Command.SetOwner(thing, session.userNamed(owner), names(state, List.of(thing))));
  }

  private static Map<Securable, String> names(CatalogState state, List<Securable> things) {
    Map<Securable, String> names = new TreeMap<>();
    things.forEach(thing -> names.put(thing, state.nameOf(thing)));
    return names;
  }

  static List<Right> rights(Statement.Grant statement) {
    return statement.privileges().stream().flatMap(it -> rights(it, statement)).distinct().toList();
  }

  /** A sequence may be named as a table is. */
  private static List<Right> rights(Statement.Grant statement, Securable thing) {
    if (thing.kind() != Securable.Kind.TABLE
        && statement.on() instanceof Granted.Named
        && statement.privileges().contains(Privilege.AUDIT)) {
      throw SqlState.INVALID_GRANT.error(
          "invalid privilege type AUDIT for a view or a sequence; grant it on a table");
    }
    return statement.privileges().stream()
        .flatMap(
            it ->
                thing.kind() == Securable.Kind.SEQUENCE
                        && (it == Privilege.ALL || it == Privilege.USAGE)
                    ? ofSequence(it, statement.revoke())
                    : rights(it, statement))
        .distinct()
        .toList();
  }

  private static Stream<Right> rights(Privilege privilege, Statement.Grant statement) {
    if (statement.on() instanceof Granted.Sequences) {
      return ofSequence(privilege, statement.revoke());
    }
    boolean onSchema = statement.on() instanceof Granted.Schema;
    boolean forSchema = privilege == Privilege.CREATE || privilege == Privilege.USAGE;
    if (privilege != Privilege.ALL && onSchema != forSchema) {
      throw SqlState.INVALID_GRANT.error(
          "invalid privilege type %s for %s".formatted(privilege, onSchema ? "schema" : "table"));
    }
    if (privilege == Privilege.USAGE
        && statement.revoke()
        && statement.on() instanceof Granted.Schema(List<String> names)
        && names.contains(Namespace.PUBLIC)) {
      throw SqlState.NOT_SUPPORTED.error(
          "every user has USAGE of the schema public; revoke the rights on its tables");
    }
    return switch (privilege) {
      case USAGE -> Stream.of(Right.USAGE);
      case CREATE -> Stream.of(Right.CREATE);
      case SELECT -> Stream.of(Right.SELECT);
      case WRITE -> Stream.of(Right.WRITE);
      case INSERT -> Stream.of(Right.INSERT);
      case UPDATE -> Stream.of(Right.UPDATE);
      case DELETE -> Stream.of(Right.DELETE);
      case TRUNCATE -> Stream.of(Right.TRUNCATE);
      case OWNER -> Stream.of(Right.OWNER);
      case AUDIT -> {
        Format.requireVersion(5, "the right AUDIT");
        yield Stream.of(Right.AUDIT);
      }
      case ALL ->
          Stream.concat(
              onSchema
                  ? Stream.of(Right.CREATE, Right.USAGE)
                  : statement.revoke() && Format.written() >= 5
                      ? Stream.of(Right.SELECT, Right.WRITE, Right.AUDIT)
                      : Stream.of(Right.SELECT, Right.WRITE),
              statement.revoke() ? Stream.of(Right.OWNER) : Stream.empty());
    };
  }

  private static Stream<Right> ofSequence(Privilege privilege, boolean revoke) {
    return switch (privilege) {
      case USAGE, SELECT, UPDATE, OWNER -> Stream.of(Right.valueOf(privilege.name()));
      case ALL ->
          revoke
              ? Stream.of(Right.USAGE, Right.SELECT, Right.WRITE, Right.OWNER)
              : Stream.of(Right.USAGE, Right.SELECT, Right.UPDATE);
      default ->
          throw SqlState.INVALID_GRANT.error(
              "invalid privilege type %s for sequence".formatted(privilege));
    };
  }

  /** A revoke also reaches the dropped tables of a name, since their old deltas stay readable. */
  private static Stream<Securable> things(
      Statement.Grant statement, CatalogState state, SessionState session) {
    Rights rights = session.rights(state);
    return switch (statement.on()) {
      case Granted.Schema(List<String> names) ->
          names.stream()
              .map(
                  it ->
                      state
                          .access()
                          .findSchemaWithRights(it)
                          .orElseGet(() -> state.access().schema(it)));
      case Granted.Sequences(List<TableName> names, List<String> schemas) -> {
        schemas.forEach(state.access()::schema);
        yield Stream.concat(
                names.stream().map(name -> VolatileCalls.sequenceNamed(session, state, name)),
                state.sequences().byName().values().stream()
                    .filter(
                        it ->
                            schemas.contains(state.access().schemaOf(it.name()))
                                && rights.has(Right.OWNER, it.securable())))
            .map(Sequence::securable);
      }
      case Granted.AllTables(List<String> schemas) -> {
        schemas.forEach(state.access()::schema);
        Predicate<String> isMeant = name -> schemas.contains(state.access().schemaOf(name));
        yield Stream.concat(
                LogicalTable.among(state.tables())
                    .filter(table -> statement.revoke() || table.isLiving())
                    .map(LogicalTable::latest)
                    .filter(table -> isMeant.test(table.name()))
                    .map(table -> Securable.table(table.id())),
                state.views().values().stream()
                    .filter(view -> isMeant.test(view.name()))
                    .map(view -> Securable.view(view.id())))
            .filter(thing -> rights.has(Right.OWNER, thing));
      }
      case Granted.Named(List<TableName> names) ->
          names.stream()
              .map(name -> stored(session, state, name))
              .flatMap(name -> named(state, name, statement.revoke(), rights).stream());
    };
  }

  /** Failing all else, a name means what a dropped table was called before a rename. */
  private static String stored(SessionState session, CatalogState state, TableName name) {
    String stored = session.searchPath().find(state, name);
    Optional<Securable> found = find(state, stored);
    found.ifPresent(thing -> ReadRules.requireAsRead(session, state, name, thing));
    return found.isPresent()
        ? stored
        : session
            .searchPath()
            .find(state, name, it -> ReadRules.droppedOnceNamed(state, it).findAny().isPresent());
  }

  private static List<Securable> named(
      CatalogState state, String name, boolean revoke, Rights rights) {
    Stream<Table> dropped = revoke ? ReadRules.droppedOnceNamed(state, name) : Stream.empty();
    List<Securable> things =
        Stream.concat(
                find(state, name).stream(),
                dropped
                    .map(it -> Securable.table(it.id()))
                    .filter(it -> rights.has(Right.OWNER, it)))
            .toList();
    if (things.isEmpty()) {
      throw ReadRules.undefined(name);
    }
    return things;
  }

  /**
   * The view or the sequence of this name, or else the last table that had it, even if that is
   * dropped.
   */
  private static Optional<Securable> find(CatalogState state, String name) {
    Sequence sequence = state.sequences().byName().get(name);
    if (sequence != null) {
      return Optional.of(sequence.securable());
    }
    View view = state.views().get(name);
    return view != null
        ? Optional.of(Securable.view(view.id()))
        : ReadRules.everNamed(state, name)
            .reduce((_, later) -> later)
            .map(it -> Securable.table(it.id()));
  }
}
