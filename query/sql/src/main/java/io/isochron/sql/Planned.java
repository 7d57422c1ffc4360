package io.isochron.sql;

import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.statement.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A planned statement. Immutable, so any number of sessions may share it. */
public sealed interface Planned {
  Plan plan();

  /**
   * For the id of each table whose current rows it reads, whether it names their {@code sys_from}.
   */
  Map<Integer, Boolean> currentReads();

  /** The type of each parameter. None has a limit on length or digits. */
  List<DataType> parameterTypes();

  /** Each name that was resolved. The plan holds for as long as each resolves to the same. */
  Map<Tables.Reference, Tables.Relation> resolved();

  /**
   * A query.
   *
   * @param names of the plan's columns
   * @param declaredTypes their types, without the limits that only the planner has worked out
   * @param pointRead the same query in a form that needs no executor, if it has one
   */
  record Select(
      Plan plan,
      List<String> names,
      List<DataType> declaredTypes,
      @Nullable PointRead pointRead,
      Map<Integer, Boolean> currentReads,
      List<DataType> parameterTypes,
      Map<Tables.Reference, Tables.Relation> resolved)
      implements Planned {
    /** The result as the columns of a view. */
    public List<Column> columns() {
      List<DataType> types = plan.types();
      return IntStream.range(0, names.size())
          .mapToObj(i -> new Column(i, names.get(i), types.get(i), false, null))
          .toList();
    }
  }

  /** What an INSERT does about a key that has a row. */
  enum Conflict {
    REFUSE,
    SKIP,
    /**
     * The plan has already changed such rows. The proposed ones follow, and its last column says
     * which rows to write. The caller refuses a key that comes again after it was written.
     */
    UPDATE
  }

  /**
   * The constraints whose conflicts an ON CONFLICT handles.
   *
   * @param merge for DO UPDATE on a unique constraint, a plan that gives what {@link
   *     Conflict#UPDATE} describes. The statement's own then gives only the proposed rows.
   */
  record Arbiters(boolean key, List<Constraint.Unique> uniques, @Nullable Plan merge) {
    public static final Arbiters KEY = new Arbiters(true, List.of(), null);

    /** The system view that {@code merge} reads: each proposed row, and the row that it meets. */
    public static final String MET = "conflicting rows";
  }

  /**
   * A statement that changes rows. Its plan gives them, and the caller writes them.
   *
   * @param columns what the plan's columns are for, each with exactly that column's type: those
   *     named in an INSERT or UPSERT, all for an UPDATE, and the key's, in order, for a DELETE.
   *     Omitted columns and NOT NULL are left to the caller. If an UPDATE assigns to the key, the
   *     old key follows.
   * @param assigned the columns that an UPDATE may change
   * @param actions what each clause of a MERGE does, but for those that do nothing. Its plan gives
   *     whole rows, their old keys, and then the place of each row's clause in this list.
   * @param drawnRows the places of an UPSERT's rows whose key a default generates, if others give
   *     theirs
   * @param returning the names of the columns of RETURNING, which follow the others in the plan
   * @param returned in their place under ON CONFLICT, a plan that computes them from the rows that
   *     are written, which it reads as the system view {@link #WRITTEN}
   * @param namedKeys for a DELETE whose only condition is that the whole key is among given values,
   *     a plan that gives those keys, present or not, without reading the table
   */
  record Change(
      Statement.Verb verb,
      Tables.Stored table,
      List<Column> columns,
      Plan plan,
      Conflict conflict,
      Arbiters arbiters,
      List<Column> assigned,
      List<Statement.Verb> actions,
      Set<Integer> drawnRows,
      List<String> returning,
      @Nullable Plan returned,
      @Nullable Plan namedKeys,
      Map<Integer, Boolean> currentReads,
      List<DataType> parameterTypes,
      Map<Tables.Reference, Tables.Relation> resolved)
      implements Planned {
    public static final String WRITTEN = "written rows";

    /** The same change, by other plans. */
    public Change withPlans(
        Plan rows,
        @Nullable Plan merge,
        @Nullable Plan ofWritten,
        @Nullable Plan keys,
        List<DataType> parameters) {
      return new Change(
          verb,
          table,
          columns,
          rows,
          conflict,
          new Arbiters(arbiters.key, arbiters.uniques, merge),
          assigned,
          actions,
          drawnRows,
          returning,
          ofWritten,
          keys,
          currentReads,
          parameters,
          resolved);
    }
  }
}
