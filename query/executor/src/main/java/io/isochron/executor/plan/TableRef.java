package io.isochron.executor.plan;

import io.isochron.core.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table, and the deltas at which a plan reads it.
 *
 * @param schema the columns against which names were resolved
 * @param arguments of the period; they read no column
 * @param view the materialized one through which it is read, if any
 */
public record TableRef(
    int id,
    String name,
    Schema schema,
    Period period,
    List<Expr> arguments,
    @Nullable Materialized view) {
  /** A table that is read for itself. */
  public TableRef(int id, String name, Schema schema, Period period, List<Expr> arguments) {
    this(id, name, schema, period, arguments, null);
  }

  /**
   * A materialized view.
   *
   * @param groups its GROUP BY, before any reader has added a condition or left a call out
   */
  public record Materialized(String name, Plan.Aggregate groups) {}

  public TableRef through(Materialized materialized) {
    return new TableRef(id, name, schema, period, arguments, materialized);
  }

  /** Which versions are read. */
  public enum Period {
    /** Those valid at the statement's delta. No arguments. */
    CURRENT,
    /** Those valid at a delta. One BIGINT argument. */
    AS_OF_DELTA,
    /** Those valid at an instant. One TIMESTAMPTZ argument. */
    AS_OF_TIME,
    /**
     * Every retained version up to the statement's delta. No arguments, or the first and last delta
     * at which one generation is read.
     */
    HISTORY,
    /** The net change of each key after one delta and up to another. Two BIGINT arguments. */
    CHANGES,
    /** As CHANGES, but a change for each delta that changed a key. */
    EACH_CHANGE;

    public boolean repeatsKeys() {
      return this == HISTORY || this == EACH_CHANGE;
    }

    public boolean isChanges() {
      return this == CHANGES || this == EACH_CHANGE;
    }
  }

  public static TableRef current(int id, String name, Schema schema) {
    return new TableRef(id, name, schema, Period.CURRENT, List.of());
  }
}
