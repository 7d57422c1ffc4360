package io.isochron.executor.function;

import io.isochron.core.batch.Vector;

/** Computes a function for a batch of rows. Keeps nothing between calls. */
@FunctionalInterface
public interface Kernel {
  /** One value for each row. Unless the overload takes NULLs, no argument has any. */
  Vector apply(Arguments arguments);
}
