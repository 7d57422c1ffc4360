package io.isochron.core.error;

import java.util.List;

/** Steps of which none needs another. */
public final class Chores {
  private Chores() {}

  /** Tries each, and then throws the first failure, with the others as its suppressed ones. */
  public static void tryEach(List<Runnable> chores) {
    IsochronException first = null;
    for (Runnable chore : chores) {
      try {
        chore.run();
      } catch (IsochronException e) {
        if (first == null) {
          first = e;
        } else {
          first.addSuppressed(e);
        }
      }
    }
    if (first != null) {
      throw first;
    }
  }
}
