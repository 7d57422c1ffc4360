package io.isochron.gateway.constraint;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Locks;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.PendingChecks;
import io.isochron.gateway.session.PendingChecks.Cause;
import io.isochron.gateway.session.PendingChecks.Item;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.session.ValueSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees the whole rows of one statement on their way to the stage. It tests CHECK constraints at
 * once, and gathers the values for which the others must be checked afterwards. Thread-safe.
 */
public final class RowWatch implements AutoCloseable {
  /** From so many changes on, reading them back in bulk is quicker than gathering all values. */
  private static final int MANY_CHANGES = 4 * Batch.ROWS;

  private final SessionState session;
  private final Table table;
  private final Schema schema;
  private final Violations violations;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Constraint, ValueSet> written = new LinkedHashMap<>();
  private final List<Departures> departures = new ArrayList<>();

  /** The ids of the only columns that the statement changes; null if it may change any. */
  private @Nullable Collection<Integer> assigned;

  private boolean isWholeWrite;

  /** For each of the departures, if the statement may change a key twice. */
  private final IdentityHashMap<Departures, DepartedRows> departed = new IdentityHashMap<>();

  private final AtomicLong changeCount = new AtomicLong();

  /** The unique constraints whose values can be left to {@link ChangedValues}. */
  private final Set<Constraint> comparable = new HashSet<>();

  /** Both are empty unless it {@link #standsForMany}. */
  private final Map<Constraint, Handovers> handovers = new LinkedHashMap<>();

  private final List<ForwardReferences> references = new ArrayList<>();

  /** Unless it {@code gathers}, it only tests CHECK constraints. */
  public RowWatch(SessionState session, CatalogState state, Table table, boolean gathers) {
    this.session = session;
    this.table = table;
    schema = table.schema();
    violations = Violations.of(session, state);
    if (!gathers) {
      return;
    }
    for (Constraint constraint : schema.enforced()) {
      if (constraint instanceof Constraint.Unique unique) {
        // Before the statement counts among the table's changes.
        var _ = new UniqueValues(session, schema, unique).staged(table.id());
        if (unique.timing() == Constraint.Timing.NOT_DEFERRABLE
            && !session.definitions().known().hasDefinitions()
            && table.shards().stream().anyMatch(it -> it.lastChange() > 0)) {
          comparable.add(unique);
        }
      }
      if (constraint instanceof Constraint.Unique || constraint instanceof Constraint.ForeignKey) {
        written.put(
            constraint,
            new ValueSet(
                session, Expressions.types(Expressions.columns(schema, constraint.columns()))));
      }
    }
    Reference.to(table.id(), state.tables().values())
        .forEach(it -> departures.add(Departures.none(session, schema, it)));
  }

  /** The statement is an UPDATE of just these columns. */
  public void assignsOnly(Collection<Integer> columns) {
    assigned = columns;
  }

  /** The statement may change a key several times. It must say so before its first change. */
  public void mayRepeatKeys() {
    departures.forEach(it -> departed.put(it, new DepartedRows(session, table, it)));
  }

  /**
   * Each row stands for a statement, and has a key of its own. So it also refuses what might pass
   * only because the checks come at the end. One thread then shows it the rows, in their order.
   */
  public void standsForMany() {
    for (Constraint constraint : written.keySet()) {
      if (constraint instanceof Constraint.Unique unique) {
        handovers.put(unique, new Handovers(session, schema, unique));
      } else if (constraint instanceof Constraint.ForeignKey key && key.parent() == table.id()) {
        references.add(new ForwardReferences(schema, key));
      }
    }
  }

  /** It is shown every row that the write has staged, and not just one statement's. */
  void seesWholeWrite() {
    isWholeWrite = true;
  }

  /** Whether it may need the old rows, since their keys do not say enough. */
  public boolean mayLookUp() {
    return departures.stream().anyMatch(it -> needsOldRows(it.reference()))
        || written.keySet().stream().anyMatch(RowWatch::toleratesOrphans);
  }

  private static boolean toleratesOrphans(Constraint constraint) {
    return constraint instanceof Constraint.ForeignKey key && !key.validated();
  }

  /**
   * Deleting a key that has no row must leave alone the orphans that a foreign key tolerates, or
   * has yet to check.
   */
  private boolean needsOldRows(Reference reference) {
    Constraint.ForeignKey key = reference.key();
    return !schema.keyIds().containsAll(key.parentColumns())
        || !key.validated()
        || (key.timing() != Constraint.Timing.NOT_DEFERRABLE
                || reference.child().id() == table.id())
            && key.onDelete() != Constraint.Action.NO_ACTION;
  }

  private boolean mayChange(List<Integer> columns) {
    return assigned == null || !Collections.disjoint(assigned, columns);
  }

  static Batch upserts(Batch changes) {
    LongVector ops = changes.longs(ColumnIds.OP);
    return changes.filter(row -> ops.get(row) == ColumnIds.UPSERT);
  }

  private static Selection upsertsOf(Batch changes) {
    LongVector ops = changes.longs(ColumnIds.OP);
    return new Selection(changes.rows()).keep(row -> ops.get(row) == ColumnIds.UPSERT);
  }

  /**
   * Refuses the first row that fails a CHECK constraint.
   *
   * @param locator adds to an error where in the input the row of this place lies
   */
  public void test(
      Batch changes, BiFunction<IsochronException, Integer, IsochronException> locator) {
    List<Constraint.Check> checks =
        schema.enforced(Constraint.Check.class).stream()
            .sorted(Comparator.comparing(Constraint::name))
            .toList();
    Selection upserts = checks.isEmpty() ? new Selection(0) : upsertsOf(changes);
    if (upserts.size() == 0) {
      return;
    }
    List<Column> read =
        Expressions.columns(
            schema, checks.stream().flatMap(it -> it.columns().stream()).distinct().toList());
    List<Expr> failures =
        checks.stream().map(it -> Exprs.not(Expressions.condition(it.condition(), read))).toList();
    Rows failed =
        Expressions.compute(
            session,
            failures,
            Expressions.types(read),
            upserts.of(Expressions.rowsOf(changes, schema, read)));
    for (int at = 0; at < failed.count(); at++) {
      for (int i = 0; i < checks.size(); i++) {
        if (!failed.column(i).isNull(at) && ((LongVector) failed.column(i)).get(at) != 0) {
          int row = upserts.get(at);
          Rows whole =
              Expressions.rowsOf(changes.slice(row, row + 1), schema, schema.visibleColumns());
          throw locator.apply(violations.check(table, checks.get(i), whole), row);
        }
      }
    }
  }

  /** Gathers the values of some new rows. */
  public void noteInserted(Batch changes) {
    noteWritten(changes, null);
  }

  /**
   * Gathers the values that some changes give to rows, and take from those to which others may
   * refer.
   *
   * @param formerKeys the key that each row had before, if the changes move rows to other keys
   * @param lookup gives the rows of some keys as they were before the statement
   */
  public void noteChanged(
      Batch changes,
      @Nullable BytesVector formerKeys,
      Function<BytesVector, List<StoredRow>> lookup) {
    FormerRows former =
        new FormerRows(schema, requireNonNullElse(formerKeys, changes.keys()), lookup);
    changeCount.addAndGet(changes.rows());
    noteWritten(changes, former);
    if (!departures.isEmpty()) {
      noteReplaced(
          changes, former, formerKeys == null && upsertsOf(changes).size() == changes.rows());
    }
  }

  private void noteWritten(Batch changes, @Nullable FormerRows former) {
    Selection upserts = written.isEmpty() ? new Selection(0) : upsertsOf(changes);
    if (upserts.size() == 0) {
      return;
    }
    handovers.forEach(
        (unique, values) -> {
          if (mayChange(unique.usedColumns())) {
            values.add(changes, former);
          }
        });
    for (ForwardReferences each : references) {
      if (mayChange(each.parentColumns())) {
        each.requireNone(changes);
      }
    }
    written.forEach(
        (constraint, gathered) -> {
          if (isReadBack(constraint)) {
            return;
          }
          List<Column> columns = Expressions.columns(schema, constraint.usedColumns());
          Rows all = Expressions.rowsOf(changes, schema, columns);
          Selection given = upserts;
          if (former != null && toleratesOrphans(constraint) && mayChange(constraint.columns())) {
            IntPredicate differs = former.differFrom(all, columns);
            given = upserts.copy().keep(at -> differs.test(upserts.get(at)));
          }
          Rows rows = given.of(all);
          Rows values =
              constraint instanceof Constraint.Unique unique
                  ? new UniqueValues(session, schema, unique).of(rows)
                  : referring((Constraint.ForeignKey) constraint, rows);
          Locks.holding(lock, () -> UniqueValues.gather(values, gathered));
        });
  }

  /** Whether {@link #noteChanged} can learn nothing from further rows. Once true, it stays so. */
  boolean hasSeenEnough() {
    return departures.isEmpty()
        && handovers.isEmpty()
        && references.isEmpty()
        && written.keySet().stream().allMatch(this::isReadBack);
  }

  /** Once true, it stays so. */
  private boolean isReadBack(Constraint constraint) {
    return changeCount.get() >= MANY_CHANGES && comparable.contains(constraint);
  }

  private Rows referring(Constraint.ForeignKey key, Rows rows) {
    for (int row = 0; key.matchFull() && row < rows.count(); row++) {
      for (Vector column : rows.columns()) {
        if (column.isNull(row) != rows.column(0).isNull(row)) {
          throw violations.partlyNull(table, key);
        }
      }
    }
    return Expressions.withoutNulls(rows).of(rows);
  }

  private void noteReplaced(Batch changes, FormerRows former, boolean keepsKeys) {
    for (Departures gone : departures) {
      List<Integer> ids = gone.reference().key().parentColumns();
      if (!mayChange(ids)
          || keepsKeys && schema.keyIds().containsAll(ids)
          || gone.deleted().isEverything()) {
        continue;
      }
      Selection present =
          needsOldRows(gone.reference()) ? former.present() : new Selection(changes.rows());
      List<Column> columns = Expressions.columns(schema, ids);
      LongVector ops = (LongVector) present.of(changes.longs(ColumnIds.OP));
      Rows old = present.of(former.values(columns));
      Rows now = present.of(Expressions.rowsOf(changes, schema, columns));
      DepartedRows rows = departed.get(gone);
      Locks.holding(
          lock,
          () -> {
            Vector keys = present.of(former.keys());
            Selection left = gone.add(keys, ops, old, now);
            if (rows != null) {
              rows.add(left.of(new Rows(old.count(), keys).beside(old)));
            }
          });
    }
  }

  /**
   * Once the statement's rows are staged, checks its unique constraints unless they are deferred,
   * and leaves the rest to the transaction. The caller takes over what is returned.
   */
  public List<Departures> finish() {
    handovers.values().forEach(Handovers::requireNone);
    PendingChecks pending = session.transaction().checks();
    for (var rest = written.entrySet().iterator(); rest.hasNext(); ) {
      var next = rest.next();
      Constraint constraint = next.getKey();
      boolean isDue = mayChange(constraint.usedColumns()) && !next.getValue().isEmpty();
      if (constraint instanceof Constraint.Unique unique && isReadBack(unique)) {
        finishByReadingBack(unique);
        continue;
      }
      if (constraint instanceof Constraint.Unique unique) {
        finishUnique(unique, next.getValue(), isDue && !pending.isDeferred(table, unique));
        isDue &= pending.isDeferred(table, unique);
      }
      if (isDue) {
        pending.add(new Item(table.id(), constraint, Cause.WRITTEN), next.getValue());
        rest.remove();
      }
    }
    if (changeCount.get() > 1) {
      departures.replaceAll(it -> departed.containsKey(it) ? departed.get(it).ofFinalRows() : it);
    }
    departed.values().forEach(DepartedRows::close);
    List<Departures> all = List.copyOf(departures);
    departures.clear();
    return all;
  }

  private void finishByReadingBack(Constraint.Unique unique) {
    UniqueValues counted = new UniqueValues(session, schema, unique);
    counted.staged(table.id()).addEverything();
    if (mayChange(unique.usedColumns())) {
      try (LatestRows latest = new LatestRows(session);
          ValueSet values = new ValueSet(session, counted.types())) {
        ChangedValues.addTo(values, session, latest, table.id(), unique);
        // A committed row with such a value may be among the staged ones that were left out.
        if (values.mayHaveRepeats()
            || latest.hasCommitted(
                latest.table(table.id()), unique.columns(), LatestRows.Values.of(values))) {
          Checks.requireUnique(session, latest, table.id(), unique, values, true);
        }
      }
    }
  }

  private void finishUnique(Constraint.Unique unique, ValueSet values, boolean checks) {
    ValueSet staged = new UniqueValues(session, schema, unique).staged(table.id());
    boolean mayRepeat =
        values.mayHaveRepeats()
            || !isWholeWrite && !staged.isEmpty() && staged.mayHaveAny(values.rows());
    if (values.isEverything() || values.rows().count() > 16 * Batch.ROWS) {
      staged.addEverything(); // So that a load does not pay for remembering.
    } else {
      staged.addAll(values);
    }
    if (checks) {
      try (LatestRows latest = new LatestRows(session)) {
        Checks.requireUnique(session, latest, table.id(), unique, values, mayRepeat);
      }
    }
  }

  @Override
  public void close() {
    written.values().forEach(ValueSet::close);
    handovers.values().forEach(Handovers::close);
    departures.forEach(Departures::close);
    departed.values().forEach(DepartedRows::close);
  }
}
