package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A session's hold on its connection. */
public interface Client {
  /** The number by which the client knows its session. */
  int processId();

  /** Where it connects from, if that is known. */
  default @Nullable InetSocketAddress address() {
    return null;
  }

  /** What the connection holds of the memory that all the server's clients share. */
  default Account memory() {
    return MemoryBudget.unlimited();
  }

  /**
   * Whether the statement that is starting is known to be the last before an implicit transaction
   * ends, as far as the protocol tells. Only the connection's event loop can look ahead.
   */
  default boolean syncsNext() {
    return false;
  }

  /** How many messages have arrived. Any thread may ask. */
  default long arrived() {
    return 0;
  }

  /** How many had, once the running statement was whole. Any thread may ask. */
  default long reached() {
    return Long.MAX_VALUE;
  }

  /** Whether it asks for only some rows of the statement that is starting. */
  default boolean limitsRows() {
    return false;
  }

  /**
   * Throws if the end of the connection reached this machine before the call. Blocks, so it is not
   * for the event loop.
   */
  default void requireConnected() {}

  /** Sends a warning at once, while a statement is running. Any thread may call it. */
  void warn(IsochronException warning);

  /** A commit is about to be sent. Throws if the connection has been terminated. */
  default void beginCommit() {}

  /** Sends a fatal error and closes the connection. Any thread may call it. */
  void terminate(IsochronException reason);

  /** Runs an action on the connection's event loop, once it has closed. */
  void onClose(Runnable action);
}
