package io.isochron.catalog;

/**
 * A command took effect.
 *
 * @param index its place in the log
 * @param delta the catalog's last delta just after it: its own, if it made one
 */
public record Accepted(long index, long delta) {}
