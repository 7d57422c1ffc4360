package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;

/** A format that converts a run of values in their usual spelling at once. */
interface PlainValues {
  /** False for a type whose every value takes the general way. */
  default boolean hasPlainValues() {
    return true;
  }

  /**
   * Appends what {@link ValueFormat#parse} would for the cells from {@code from} on, up to {@code
   * to} or the first that is not plain, and returns where it stopped. The caller marks the NULLs.
   * Never throws.
   */
  int parsePlain(Cells cells, int from, int to, Vector out);
}
