package io.isochron.engine.fragment;

import org.jspecify.annotations.Nullable;

/**
 * A piece of a fragment's result, of a few megabytes at most.
 *
 * @param lastKey set on each page of an ordered scan that does not end within a key: the pages so
 *     far hold the whole result for all keys up to this one and none for later keys, so that
 *     another copy can carry on from here
 */
public record Page(byte[] bytes, byte @Nullable [] lastKey) {}
