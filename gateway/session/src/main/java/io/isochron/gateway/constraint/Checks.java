package io.isochron.gateway.constraint;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.constraint.LatestRows.Values;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.PendingChecks;
import io.isochron.gateway.session.PendingChecks.Cause;
import io.isochron.gateway.session.PendingChecks.Item;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks unique constraints and foreign keys for the values that a write has touched, once their
 * rows are staged. It blocks.
 *
 * <p>A table has one writer, so nobody can add a duplicate meanwhile. Whoever takes a value from a
 * foreign key's parent takes the child table too, so the child's writers need no lock on the
 * parent. A statement that has no lock at all commits only if what these checks read is unchanged.
 */
public final class Checks {
  private Checks() {}

  /** Runs those that are not deferred. */
  public static void afterStatement(SessionState session) {
    PendingChecks pending = session.transaction().checks();
    pending.run(
        item ->
            !pending.isDeferred(
                known(session).state().tables().get(item.table()), item.constraint()),
        session.latestSavepoint() != 0,
        (item, values) -> run(session, item, values));
  }

  /** Runs those that are deferred too. */
  public static void runAll(SessionState session) {
    session
        .transaction()
        .checks()
        .run(
            _ -> true,
            session.latestSavepoint() != 0,
            (item, values) -> run(session, item, values));
  }

  /** SET CONSTRAINTS. */
  public static Result setModes(
      SessionState session, Statement.SetConstraints statement, boolean inBlock) {
    List<PendingChecks.Named> named = new ArrayList<>();
    for (TableName name : statement.names()) {
      for (Table table : tablesWith(session, name)) {
        if (statement.deferred()
            && table.schema().constraint(name.name()).orElseThrow().timing()
                == Constraint.Timing.NOT_DEFERRABLE) {
          throw SqlState.WRONG_OBJECT_TYPE.error(
              "constraint \"%s\" is not deferrable".formatted(name.name()));
        }
        named.add(new PendingChecks.Named(table.name(), name.name()));
      }
    }
    session.transaction().checks().setDeferred(named, statement.deferred());
    afterStatement(session);
    String tag = "SET CONSTRAINTS";
    return inBlock
        ? new Result.Completed(tag)
        : new Result.Completed(
            tag,
            SqlState.NO_ACTIVE_TRANSACTION.error(tag + " can only be used in transaction blocks"));
  }

  /**
   * The tables with a constraint of a name, in its schema or the first on the path that has any.
   */
  private static List<Table> tablesWith(SessionState session, TableName constraint) {
    CatalogState state = session.fresh();
    for (String schema : session.searchPath().searchedFor(state, constraint)) {
      List<Table> tables =
          state.tables().values().stream()
              .filter(
                  it -> it.droppedAt() == 0 && state.access().schemaOf(it.name()).equals(schema))
              .filter(it -> it.schema().constraint(constraint.name()).isPresent())
              .toList();
      if (!tables.isEmpty()) {
        return tables;
      }
    }
    throw SqlState.UNDEFINED_OBJECT.error(
        "constraint \"%s\" does not exist".formatted(constraint.name()));
  }

  /**
   * Holds a foreign key's table for a write that changes its parent. Others could change that table
   * until then, so this returns the key as it is now, or nothing if it has been dropped.
   */
  public static Optional<Reference> lockChild(
      SessionState session, int generation, Constraint.ForeignKey key) {
    Supplier<Optional<Reference>> now =
        () -> Reference.asItIs(known(session).state(), generation, key);
    for (Optional<Reference> found = now.get(); found.isPresent(); ) {
      Table child = found.get().child();
      Predicate<Reference> isSame = it -> it.child().id() == child.id();
      try {
        if (known(session).stored(child) != null) {
          session.transaction().holdChild(child.id(), session.settings());
        }
      } catch (IsochronException e) {
        if (e.state() != SqlState.UNDEFINED_TABLE || now.get().filter(isSame).isPresent()) {
          throw e;
        }
      }
      found = now.get();
      if (found.filter(isSame).isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  private static CatalogView known(SessionState session) {
    return session.definitions().over(session.transaction().stateForChecks());
  }

  private static void run(SessionState session, Item item, ValueSet values) {
    if (item.cause() != Cause.WRITTEN && item.constraint() instanceof Constraint.ForeignKey key) {
      lockChild(session, item.table(), key)
          .map(it -> new Item(it.child().id(), it.key(), item.cause()))
          .ifPresent(it -> runOnHeld(session, it, values));
    } else {
      runOnHeld(session, item, values);
    }
  }

  private static void runOnHeld(SessionState session, Item item, ValueSet values) {
    try {
      run(session, new LatestRows(session), item, values);
    } catch (IsochronException e) {
      if (e.state() != SqlState.FOREIGN_KEY_VIOLATION || item.cause() != Cause.WRITTEN) {
        throw e;
      }
      // It does not hold the parent, whose new row may be acknowledged before this gateway hears of
      // it.
      run(session, new LatestRows(session, session.catalogView()), item, values);
    }
  }

  private static void run(SessionState session, LatestRows latest, Item item, ValueSet values) {
    try (latest) {
      for (Constraint constraint : asItIs(item, latest.state())) {
        switch (constraint) {
          case Constraint.Unique unique ->
              requireUnique(session, latest, item.table(), unique, values, true);
          case Constraint.ForeignKey key -> requireParents(session, latest, item, key, values);
          default -> {}
        }
      }
    }
  }

  /**
   * An item's constraint under its present name; none if it has been dropped or turned off, or
   * checked ahead of the write's own rebuild. If a parent may have been rebuilt, every key that the
   * item's may have become.
   */
  private static List<? extends Constraint> asItIs(Item item, CatalogState state) {
    Table table = state.tables().get(item.table());
    if (table == null || table.droppedAt() != 0) {
      return List.of();
    }
    List<Constraint> same =
        table.schema().constraints().stream()
            .filter(it -> rule(it).equals(rule(item.constraint())))
            .limit(1)
            .toList();
    return same.isEmpty()
            && item.cause() == Cause.WRITTEN
            && item.constraint() instanceof Constraint.ForeignKey key
            && Stream.ofNullable(state.tables().get(key.parent()))
                .noneMatch(it -> it.droppedAt() == 0)
        ? table.schema().enforced(Constraint.ForeignKey.class).stream()
            .filter(it -> it.columns().equals(key.columns()) && it.timing() == key.timing())
            .toList()
        : same;
  }

  private static Constraint rule(Constraint constraint) {
    return (constraint instanceof Constraint.ForeignKey key ? key.asValidated() : constraint)
        .with("", id -> id);
  }

  /**
   * Refuses if two rows have one of some values, each of which a staged row has been given.
   *
   * @param mayRepeat false if at most one staged row has each, so that the others mostly settle it
   */
  static void requireUnique(
      SessionState session,
      LatestRows latest,
      int id,
      Constraint.Unique unique,
      ValueSet values,
      boolean mayRepeat) {
    Table table = latest.table(id);
    Function<Rows, IsochronException> duplicate =
        value ->
            Violations.of(session, latest.state())
                .duplicate(table, unique.name(), unique.columns(), value);
    if (values.isEverything()) {
      Rows value = new Validation(session, latest).duplicate(table, unique);
      if (value != null) {
        throw duplicate.apply(value);
      }
      return;
    }
    UniqueValues counted = new UniqueValues(session, table.schema(), unique);
    KeyTable seen = new KeyTable(counted.types());
    if (!mayRepeat) {
      // The row that was given such a value may have been replaced within its statement.
      AtomicBoolean isTaken = new AtomicBoolean();
      latest.matchingUnchanged(
          table,
          counted.read(),
          unique.columns(),
          Values.of(values),
          rows -> isTaken.compareAndSet(false, counted.of(rows).count() > 0));
      if (!isTaken.get()) {
        return;
      }
    }
    Consumer<Rows> refuse =
        rows -> {
          Rows found = counted.of(rows);
          int next = seen.size();
          int[] numbers = seen.add(found);
          for (int row = 0; row < found.count(); row++) {
            if (numbers[row] != next++) {
              throw duplicate.apply(found.slice(row, row + 1));
            }
          }
        };
    latest.matching(table, counted.read(), unique.columns(), Values.of(values), refuse);
  }

  private static void requireParents(
      SessionState session,
      LatestRows latest,
      Item item,
      Constraint.ForeignKey key,
      ValueSet values) {
    Table child = latest.table(item.table());
    Violations violations = Violations.of(session, latest.state());
    Function<Values, IsochronException> error =
        value ->
            switch (item.cause()) {
              case WRITTEN -> violations.orphan(child, key, value);
              case REMOVED -> violations.stillReferenced(child, key, value);
              case RESTRICTED -> violations.restricted(child, key, value);
            };
    if (!values.isEverything()) {
      Values missing =
          latest.missing(latest.table(key.parent()), key.parentColumns(), Values.of(values));
      List<Column> columns = Expressions.columns(child.schema(), key.columns());
      if (item.cause() == Cause.WRITTEN && !key.validated()) {
        latest.matchingChanged(child, columns, key.columns(), missing, refusing(columns, error));
      } else {
        requireNoChild(latest, child, key, missing, error);
      }
      return;
    }
    Values value = new Validation(session, latest).orphan(child, key);
    if (value != null) {
      throw error.apply(value);
    }
  }

  /** RESTRICT, which refuses even if another row of the parent has the value by now. */
  public static void requireUnreferenced(
      SessionState session, LatestRows latest, Reference reference, Values values) {
    requireNoChild(
        latest,
        latest.table(reference.child().id()),
        reference.key(),
        values,
        value ->
            Violations.of(session, latest.state())
                .restricted(reference.child(), reference.key(), value));
  }

  private static void requireNoChild(
      LatestRows latest,
      Table child,
      Constraint.ForeignKey key,
      Values values,
      Function<Values, IsochronException> error) {
    List<Column> columns = Expressions.columns(child.schema(), key.columns());
    latest.matching(child, columns, key.columns(), values, refusing(columns, error));
  }

  private static Consumer<Rows> refusing(
      List<Column> columns, Function<Values, IsochronException> error) {
    return rows -> {
      throw error.apply(new Values(Expressions.types(columns), rows));
    };
  }
}
