package io.isochron.pgwire;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A statement that can be run many times. The rules of {@link Session} hold for its calls. */
public interface Prepared {
  List<DataType> parameterTypes();

  /** The columns of every run's {@link Result.Rows}, or null if it gives another kind of result. */
  @Nullable List<ResultColumn> columns();

  /** The error for a run whose columns are not those that the client was told of. */
  static IsochronException columnsChanged() {
    // By the name of PostgreSQL's routine, pgJDBC knows to prepare the statement again.
    return SqlState.NOT_SUPPORTED
        .error("cached plan must not change result type")
        .with(IsochronException.Field.ROUTINE, "RevalidateCachedQuery");
  }

  /**
   * The statement for some parameters: itself, unless its result's columns or the types of the
   * other parameters depend on them. It asks only for those that decide, and before it returns.
   */
  default CompletableFuture<Prepared> boundTo(IntFunction<Vector> parameters) {
    return CompletableFuture.completedFuture(this);
  }

  /** From now on, adds to a hold whatever it keeps beyond what its text counts for. */
  default void countIn(Hold memory) {}

  /** Whether a run that began now could be answered only if it knew that Sync comes next. */
  default boolean needsSync() {
    return false;
  }

  /**
   * Notes what its names mean, for a portal that other statements may overtake. Returns what throws
   * if they have come to mean something else. Neither waits.
   */
  default Runnable noteNames() {
    return () -> {};
  }

  /** Runs the statement with one vector of one row for each parameter. */
  CompletableFuture<Result> execute(Vector[] parameters);

  /** Whether {@link #executeTogether} is worth calling now. */
  default boolean mayRunTogether() {
    return false;
  }

  /**
   * Does the first few of several runs, with the outcome that they would have had one by one, and
   * gives their results. It may do none. An error is the first run's.
   *
   * @param parameters a vector for each, with a row for each run
   */
  default CompletableFuture<List<Result>> executeTogether(int runs, Vector[] parameters) {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * As {@link #execute}, for a client that has heard of no columns, so that the result may have
   * others.
   */
  default CompletableFuture<Result> executeUndescribed(Vector[] parameters) {
    return execute(parameters);
  }
}
