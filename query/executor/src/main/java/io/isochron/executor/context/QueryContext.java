package io.isochron.executor.context;

import io.isochron.core.batch.Vector;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One run of one statement. Called only by the thread that reads the result, except for {@link
 * #parameter} and {@link #timeZone}; calls may block.
 */
public interface QueryContext {
  /**
   * Fixes the deltas at which a table is read, or refuses. Called at least once for each scan that
   * starts, and must give the same deltas each time.
   *
   * @param arguments the values of the reference's arguments: deltas, or microseconds since 1970
   */
  OpenTable open(TableRef table, long[] arguments);

  /** The rows of a {@code Plan.SystemView}, in an order that depends only on their content. */
  RowCursor systemView(String name);

  /**
   * The same, but it may leave out rows that differ from these values, which are given by column
   * and are not NULL. The executor still filters what it gets.
   */
  default RowCursor systemView(String name, Map<Integer, Vector> wanted) {
    return systemView(name);
  }

  /** The same, but it may leave the columns NULL that nothing reads. */
  default RowCursor systemView(String name, Map<Integer, Vector> wanted, Set<Integer> unread) {
    return systemView(name, wanted);
  }

  /** Answers an {@code Expr.SessionCall} with one value of its type for each row of arguments. */
  Vector call(Expr.SessionCall function, Rows arguments);

  /**
   * Whether each row must pass all of a query's calls of sequences' functions before the next row
   * reaches the first, as in PostgreSQL. The operators that make them then take and give one row at
   * a time. Asked as a query with such calls starts.
   */
  default boolean takesTurns(List<SequenceCall> calls) {
    return false;
  }

  /** A parameter's value, as a vector of one row in the type that the plan gives it. */
  Vector parameter(int index);

  ZoneId timeZone();

  /** Throws 57014 if the statement has been cancelled or has timed out. Called for every batch. */
  void checkCancelled();

  /** Expressions have taken, or are about to take, over a millisecond or a megabyte. May throw. */
  default void noteLongWork() {}

  /** The bytes that the query may hold of what cannot spill, before it fails with 53200. */
  long memoryLimit();

  /** The bytes of rows that it may keep in memory besides, before they go to scratch files. */
  default long bufferLimit() {
    return memoryLimit();
  }

  /** The threads and the scratch space for one query, which closes them. */
  default Resources newResources() {
    return Resources.NONE;
  }

  /**
   * The gateways that can help. Called for every batch: there are none until the query has proved
   * long, and from then on they are the same.
   */
  default List<Peer> peers() {
    return List.of();
  }

  /** Where those bytes count too, together with those of other statements. */
  default Account memory() {
    return MemoryBudget.unlimited();
  }
}
