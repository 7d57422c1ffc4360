package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection's statements and transaction.
 *
 * <p>All calls but {@link #cancel} come from the connection's event loop and must not block. None
 * is made until the future of the one before has completed. An {@link IsochronException}, thrown or
 * in a future, goes to the client.
 */
public interface Session {
  /** Where the session stands between statements. */
  enum Status {
    IDLE,
    IN_TRANSACTION,
    FAILED
  }

  /** One statement of a simple query, which is planned only when its turn comes. */
  @FunctionalInterface
  interface Step {
    CompletableFuture<Result> run();
  }

  /** What a failed transaction answers to all but the statements that end it. */
  static IsochronException aborted() {
    return SqlState.FAILED_TRANSACTION.error(
        "current transaction is aborted, commands ignored until end of transaction block");
  }

  /** The bytes that a long text will take once it is read and planned. It may block. */
  default long footprint(String sql) {
    return sql.length();
  }

  /** Splits a simple query into its statements, of which there may be none. */
  CompletableFuture<List<Step>> script(String sql);

  /**
   * Prepares one statement, or an empty one.
   *
   * @param declared the types of the first parameters, which the statement must keep; null where
   *     the client left one open
   */
  CompletableFuture<Prepared> prepare(String sql, List<@Nullable DataType> declared);

  /**
   * The columns of a cursor that a statement has declared, which clients describe as a portal; or
   * null.
   */
  default @Nullable List<ResultColumn> cursorColumns(String name) {
    return null;
  }

  /**
   * The number of the latest savepoint that can still be gone back to, or 0. A later one has a
   * greater number.
   */
  default long latestSavepoint() {
    return 0;
  }

  /**
   * Comes before each statement runs, and each time that a portal is to give more rows. If it
   * fails, so does that request.
   */
  default CompletableFuture<Done> admit() {
    return CompletableFuture.completedFuture(Done.DONE);
  }

  /** A simple query is about to fail for its size, with any SAVEPOINT that it began with. */
  default void queryRefusedUnread() {}

  /** Tells which error the client has been sent, for statistics. */
  default void sent(IsochronException error) {}

  /**
   * The transaction has met an error, and gives up what it holds before the client hears of that.
   *
   * @return the error to send; the future itself must not fail
   */
  CompletableFuture<IsochronException> fail(IsochronException error);

  /** All that the client has sent is done, and its Sync is still to come. */
  default void awaitClient() {}

  /**
   * Ends the transaction, unless the client began it explicitly. If this fails, {@link #fail} and a
   * second call follow, and that call must succeed.
   */
  CompletableFuture<Done> sync();

  Status status();

  /** The settings of which the client is kept informed. A change yields a new map. */
  Map<String, String> reportedSettings();

  /** How values are written under the present settings. */
  ValueFormat format(DataType type, boolean binary);

  /** Asks the running statement, if there is one, to stop. Any thread may call it. */
  void cancel();

  /** The connection has ended, and no statement is running. */
  void close();
}
