package io.isochron.torture.clients;

import org.jspecify.annotations.Nullable;

/** The cluster broke a promise, hung or stopped, or the test could not do what it set out to. */
public final class Broken extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Broken(String message) {
    super(message);
  }

  public Broken(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  public static void unless(boolean holds, String otherwise) {
    if (!holds) {
      throw new Broken(otherwise);
    }
  }
}
