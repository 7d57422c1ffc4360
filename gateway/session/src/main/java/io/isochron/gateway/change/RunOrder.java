package io.isochron.gateway.change;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Constraint;
import io.isochron.executor.context.SequenceCall;
import io.isochron.executor.plan.Expr;
import io.isochron.gateway.constraint.ForwardReferences;
import io.isochron.sql.Planned;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.statement.Statement;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Says whether the runs of a change could tell, by a table's definition, that they went as one. */
final class RunOrder {
  private RunOrder() {}

  /** A statement's foreign keys are checked at its end, when a later run may have mended them. */
  static boolean showsInForeignKeys(Planned.Change change, Table table, CatalogState state) {
    // A merge writes its new rows ahead of those that it updates.
    boolean keepsOrder = change.arbiters().merge() == null;
    if (table.schema().enforced(Constraint.ForeignKey.class).stream()
        .filter(it -> it.parent() == table.id())
        .anyMatch(it -> !keepsOrder || !ForwardReferences.canTell(table.schema(), it))) {
      return true;
    }
    boolean onlyAdds =
        change.verb() == Statement.Verb.INSERT && change.conflict() != Planned.Conflict.UPDATE;
    if (onlyAdds) {
      return false;
    }
    Set<Integer> reached = new HashSet<>(Set.of(table.id()));
    for (Reference reference : Reference.to(table.id(), state.tables().values())) {
      boolean mayLose =
          change.verb() == Statement.Verb.DELETE
              || !table.schema().keyIds().containsAll(reference.key().parentColumns());
      if (mayLose && !reachesOnlyOthers(reference, state, reached)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a foreign key, and those that its actions set off, each lead to a new table. */
  private static boolean reachesOnlyOthers(
      Reference reference, CatalogState state, Set<Integer> reached) {
    List<Constraint.Action> actions =
        List.of(reference.key().onDelete(), reference.key().onUpdate());
    if (!reached.add(reference.child().id()) || actions.contains(Constraint.Action.SET_DEFAULT)) {
      return false;
    }
    return !actions.contains(Constraint.Action.CASCADE)
            && !actions.contains(Constraint.Action.SET_NULL)
        || Reference.to(reference.child().id(), state.tables().values()).stream()
            .allMatch(it -> reachesOnlyOthers(it, state, reached));
  }

  /** Rows that get their defaults together may get one time, where each run would get a later. */
  static boolean showsInClock(Planned.Change change, Table table) {
    return table.schema().defaults().entrySet().stream()
        .filter(it -> !change.columns().contains(table.schema().column(it.getKey())))
        .anyMatch(
            it ->
                VolatileFunction.mayBeCalledBy(
                    Set.of(VolatileFunction.CLOCK_TIMESTAMP), it.getValue()));
  }

  /** Numbers are drawn a column at a time, so each call must have a sequence to itself. */
  static boolean showsInNumbers(List<SequenceCall> calls) {
    Set<String> names = new HashSet<>();
    for (SequenceCall each : calls) {
      if (!each.call().name().equals(VolatileFunction.NEXTVAL.sqlName())
          || !(each.call().arguments().getFirst() instanceof Expr.Literal(var _, byte[] bytes))
          || bytes == null) {
        return true;
      }
      String name = new String(bytes, StandardCharsets.UTF_8);
      // Two names may mean one sequence, but two ids cannot.
      if (!names.add(name) || calls.size() > 1 && !name.startsWith(VolatileFunction.BY_ID)) {
        return true;
      }
    }
    return false;
  }
}
