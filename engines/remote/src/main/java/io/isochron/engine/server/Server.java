package io.isochron.engine.server;

import io.isochron.core.schema.Schema;
import io.isochron.engine.Engine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One node's namespace in a database server. Thread-safe, and no call waits for ever.
 *
 * <p>Calls here and on a {@link Store} throw {@code DAMAGED} if what was stored is gone or makes no
 * sense, and {@code NODE_UNREACHABLE} for any other trouble with the server.
 */
public interface Server extends AutoCloseable {
  /** Throws unless the server answers and is fit for use. Changes nothing. */
  void check();

  List<Generation> list();

  /** Makes an empty store, at delta 0. */
  Store create(Generation generation, Schema schema);

  Store open(Generation generation);

  /** Removes a store, or what is left of it. */
  void drop(Generation generation);

  /** The number last given to {@link #setNote}, in decimal, if the namespace still has it. */
  default Optional<String> note() {
    return Optional.empty();
  }

  /** Keeps a number with the namespace, if that can keep one. */
  default void setNote(long number) {}

  /** The token last given to {@link #replaceWriter}, if the namespace still has it. */
  default Optional<String> writer() {
    return Optional.empty();
  }

  /**
   * Keeps a token, in one atomic step, unless the namespace has another than the one expected. A
   * server that keeps none cannot tell two copies of a node's disk apart.
   *
   * @return whether it did
   */
  default boolean replaceWriter(@Nullable String expected, String next) {
    return true;
  }

  /** As {@link Engine#gathering}. */
  default Duration gathering() {
    return Engine.USUAL_GATHERING;
  }

  /** Empty if the server's own users get no views, or none may be made now. */
  default Optional<Views> views() {
    return Optional.empty();
  }

  /** The name that the server takes a view's to be, since it may cut a long one. */
  default String nameAsRead(String view) {
    return view;
  }

  @Override
  void close();
}
