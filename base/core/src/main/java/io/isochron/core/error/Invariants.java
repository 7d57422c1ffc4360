package io.isochron.core.error;

/** Checks that stay on in production, which {@code assert} does not. */
public final class Invariants {
  private Invariants() {}

  /** Throws unless the condition holds. That stops the node, except in a request's own work. */
  public static void invariant(boolean holds, String what) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + what);
    }
  }
}
