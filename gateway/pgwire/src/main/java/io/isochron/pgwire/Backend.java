package io.isochron.pgwire;

import io.isochron.core.run.Done;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What stands behind the protocol. Called on event loops, so nothing here may block. */
public interface Backend {
  /**
   * What proves that a client is this user. For one who cannot log in it is a {@link
   * ScramVerifier#decoy}. An error refuses the connection.
   */
  CompletableFuture<ScramVerifier> verifier(String user);

  /**
   * Whether a client that has proved who it is may have one more connection. An error refuses it.
   *
   * @param onClose takes an action for when the connection has closed
   */
  default CompletableFuture<Done> admit(
      Startup startup, @Nullable InetSocketAddress from, Consumer<Runnable> onClose) {
    return CompletableFuture.completedFuture(Done.DONE);
  }

  /**
   * Starts a session for a client that has proved who it is. An error refuses the connection.
   *
   * @param met the verifier that it met, which may have been replaced since
   */
  Session open(Startup startup, ScramVerifier met, Client client);

  /** A client has given a wrong password, or the name of nobody who has one. */
  default void refused(Startup startup, @Nullable InetSocketAddress from) {}

  /** The number by which the next client is to know its session. */
  default int nextProcessId() {
    return 1;
  }
}
