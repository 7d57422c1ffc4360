package io.isochron.engine.columns;

/**
 * A file in which a layout keeps what it has changed outside its runs.
 *
 * @param delta the applied delta of the checkpoint that wrote it
 */
public record SideFile(long number, long delta, long bytes) {}
