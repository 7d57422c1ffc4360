package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What running a statement leads to. */
public sealed interface Result {
  /** The statement was empty. */
  record Empty() implements Result {}

  /** The statement is done, as its command tag tells, such as {@code DELETE 3}. */
  record Completed(String tag, @Nullable IsochronException warning) implements Result {
    public Completed(String tag) {
      this(tag, null);
    }
  }

  /** The statement has ended the transaction, or reset the session, and so closed every portal. */
  record Ended(Result result) implements Result {}

  /**
   * The statement has gone back to the savepoint that is now the latest, and closed later portals.
   */
  record WentBack(Result result) implements Result {}

  /** The connection is to forget one of its prepared statements, or all if the name is null. */
  record Deallocate(@Nullable String name, String tag) implements Result {}

  /** Rows for the client. The connection closes their source. */
  record Rows(List<ResultColumn> columns, RowSource source, @Nullable IsochronException warning)
      implements Result {
    public Rows(List<ResultColumn> columns, RowSource source) {
      this(columns, source, null);
    }
  }

  /**
   * The client is to send COPY data.
   *
   * @param order told to the client as the parameter {@code stream_order}, unless it is 0
   * @param load always called, on a virtual thread; reads the input to its end and counts the rows
   */
  record CopyIn(boolean binary, int columns, long order, ToLongFunction<CopyInput> load)
      implements Result {}

  /**
   * The client is to receive COPY data.
   *
   * @param unload always called, on a virtual thread; writes the data and counts the rows
   */
  record CopyOut(boolean binary, int columns, ToLongFunction<CopyOutput> unload)
      implements Result {}
}
