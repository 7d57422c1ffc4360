package io.isochron.catalog.wire;

/**
 * How much of the log is committed and on the disk of every voter. No voter's log can end before
 * that, so neither can a recovery from it.
 *
 * @param slowest the voter that has the least
 */
public record Replicated(long index, String slowest) {}
