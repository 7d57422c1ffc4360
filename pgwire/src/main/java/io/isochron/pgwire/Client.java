package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.ClientMemory;
import io.isochron.core.run.ClientMemory.Account;

/** A session's hold on its connection. */
public interface Client {
  /** The number by which the client knows its session. */
  int processId();

  /** What the connection holds of the memory that all the server's clients share. */
  default Account memory() {
    return ClientMemory.unlimited();
  }

  /** Sends a fatal error and closes the connection. Any thread may call it. */
  void terminate(IsochronException reason);

  /** Runs an action on the connection's event loop, once it has closed. */
  void onClose(Runnable action);
}
