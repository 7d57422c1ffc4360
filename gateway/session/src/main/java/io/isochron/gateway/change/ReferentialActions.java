package io.isochron.gateway.change;

import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.coordinator.write.Write;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Constraint.Action;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.constraint.Checks;
import io.isochron.gateway.constraint.Departures;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.LatestRows.Values;
import io.isochron.gateway.constraint.Restrictions;
import io.isochron.gateway.constraint.SharedRows;
import io.isochron.gateway.constraint.Violations;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * ON DELETE and ON UPDATE: changes the rows that refer to what a statement has removed. It blocks.
 */
public final class ReferentialActions {
  private final SessionState session;
  private final Deque<Departures> waiting = new ArrayDeque<>();
  private boolean hasWritten;

  private ReferentialActions(SessionState session) {
    this.session = session;
  }

  /** Takes over the departures, and also acts on those that its own changes cause. */
  static void run(SessionState session, List<Departures> departures) {
    new ReferentialActions(session).actOn(departures::forEach);
  }

  /**
   * Does all that constraints leave to the commit. No one gateway has seen the rows of a shared
   * write until then, so they are read back, and again after each round of actions.
   */
  public static void beforeCommit(SessionState session) {
    Write write = session.transaction().ownWrite();
    if (write != null) {
      write.freeze(
          table -> ChangeLayout.rulesOf(table, session),
          (table, key) ->
              Violations.of(
                      session,
                      session.definitions().over(session.cluster().catalog().state()).state())
                  .duplicateKey(table, key));
    }
    for (boolean again = session.transaction().ownsSharedWrite(); again; ) {
      ReferentialActions actions = new ReferentialActions(session);
      actions.actOn(sink -> SharedRows.watchAll(session, sink));
      again = actions.hasWritten;
    }
    Checks.runAll(session);
    if (write != null && write.isShared() && write.leftOut() > 0) {
      session.warn(
          SqlState.WARNING.error(
              write.leftOut() == 1
                  ? "1 upsert is left out by newer_by, as its row is newer"
                  : write.leftOut()
                      + " upserts are left out by newer_by, as their rows are newer"));
    }
  }

  private void actOn(Consumer<Consumer<Departures>> source) {
    try {
      source.accept(waiting::add);
      while (!waiting.isEmpty()) {
        try (Departures gone = waiting.remove()) {
          act(gone, true);
          act(gone, false);
        }
      }
    } finally {
      waiting.forEach(Departures::close);
    }
  }

  /**
   * Then it is not known which of the write's own rows came before the parent's change. So those
   * are only checked, and so is a change of value, which a second round would follow once more.
   */
  private boolean isShared() {
    return session.transaction().ownsSharedWrite();
  }

  /** All the rows of such a table are the write's own, also those that it had no need to send. */
  private boolean isReplaced(Table table) {
    return session.settings().replaces(table.id());
  }

  private void act(Departures gone, boolean ofDeleted) {
    Constraint.ForeignKey key = gone.reference().key();
    ValueSet set = ofDeleted ? gone.deleted() : gone.updated();
    Action action = ofDeleted ? key.onDelete() : key.onUpdate();
    if (set.isEmpty()) {
      return;
    }
    if (action == Action.NO_ACTION
        || isShared()
            && (!ofDeleted || action != Action.RESTRICT && isReplaced(gone.reference().child()))
        || action == Action.RESTRICT && set.isEverything()) {
      gone.leaveToCheck(session, set, action);
      return;
    }
    Reference held =
        Checks.lockChild(session, gone.reference().child().id(), key)
            .orElseThrow(
                () ->
                    SqlState.ROLLED_BACK.error(
                        "constraint \"%s\" has been changed meanwhile; retry the transaction"
                            .formatted(key.name())));
    try (LatestRows latest = new LatestRows(session)) {
      Values values = gone.toFollow(set);
      if (ofDeleted) {
        Restrictions.requireNoneBefore(session, gone, waiting);
      }

      if (action == Action.RESTRICT) {
        Checks.requireUnreferenced(session, latest, held, values);
      } else {
        new Children(held.child(), held.key(), action, ofDeleted).change(latest, values);
      }
    }
    if (action == Action.SET_DEFAULT || isShared()) {
      gone.leaveToCheck(session, set, action);
    }
  }

  /** One action on one table. That counts as changed only if it has a row to change. */
  private final class Children {
    private final Table child;
    private final Constraint.ForeignKey key;
    private final Action action;
    private final boolean deletes;
    private final List<Column> columns;
    private @Nullable TableWriter writer;

    Children(Table child, Constraint.ForeignKey key, Action action, boolean ofDeleted) {
      this.child = child;
      this.key = key;
      this.action = action;
      deletes = ofDeleted && action == Action.CASCADE;
      Schema schema = child.schema();
      columns =
          schema.columns().stream()
              .filter(it -> !deletes || schema.isKey(it) || key.columns().contains(it.id()))
              .toList();
    }

    void change(LatestRows latest, Values values) {
      try {
        Consumer<Rows> sink = rows -> write(rows, values.types());
        if (isShared() && action == Action.SET_DEFAULT) {
          // The default may be the very value, which the next round would find again.
          latest.matchingUnchanged(child, columns, key.columns(), values, sink);
        } else if (isShared()) {
          latest.matching(child, columns, key.columns(), values, unlessOwn(sink));
        } else {
          latest.matching(child, columns, key.columns(), values, sink);
        }
        if (writer != null) {
          waiting.addAll(writer.finishUnchecked());
        }
      } finally {
        if (writer != null) {
          writer.fail();
        }
      }
    }

    /** Leaves out the rows that a shared write's statements have changed. */
    private Consumer<Rows> unlessOwn(Consumer<Rows> sink) {
      StagedRows own = session.transaction().finalRows().ofStatements(child, ChangeLayout::rulesOf);
      ChangeLayout layout = new ChangeLayout(child, columns);
      return rows -> {
        var found = own.find(layout.arrange(rows, ColumnIds.DELETE).keys());
        Selection others = new Selection(rows.count()).keep(row -> found.get(row) == null);
        if (others.size() > 0) {
          sink.accept(others.of(rows));
        }
      };
    }

    private void write(Rows rows, List<DataType> valueTypes) {
      if (writer == null) {
        hasWritten = true;
        writer = new TableWriter(session, child);
        if (!deletes) {
          writer.assignsOnly(key.columns());
        }
      }
      ChangeLayout layout = writer.layout(columns);
      Batch before = layout.arrange(rows, ColumnIds.DELETE);
      if (deletes) {
        writer.add(layout.asNewRows(before));
        return;
      }
      List<DataType> types =
          Stream.concat(Expressions.types(columns).stream(), valueTypes.stream()).toList();
      List<Expr> inputs = ExprTrees.columns(types);
      List<Expr> after = columns.stream().map(column -> valueOf(column, inputs, layout)).toList();
      writer.update(
          before.keys(),
          layout.arrange(Expressions.compute(session, after, types, rows), ColumnIds.UPSERT));
    }

    /** The inputs are the row, its parent's old values, and after an update the new ones. */
    private Expr valueOf(Column column, List<Expr> inputs, ChangeLayout layout) {
      int place = key.columns().indexOf(column.id());
      if (place < 0) {
        return inputs.get(columns.indexOf(column));
      } else if (action == Action.CASCADE) {
        Expr value = inputs.get(columns.size() + key.columns().size() + place);
        return Exprs.assign(value, column.type(), "column \"" + column.name() + '"');
      }
      return action == Action.SET_NULL
          ? new Expr.Literal(column.type(), null)
          : layout.defaultExpression(column);
    }
  }
}
