package io.isochron.catalog;

/**
 * A command took effect.
 *
 * @param index its place in the log
 * @param delta the catalog's last delta just after it: its own, if it made one
 * @param answer the number that it asked for, if any
 */
public record Accepted(long index, long delta, long answer) {
  public Accepted(long index, long delta) {
    this(index, delta, 0);
  }
}
