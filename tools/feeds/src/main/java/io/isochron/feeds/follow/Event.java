package io.isochron.feeds.follow;

import org.jspecify.annotations.Nullable;

/**
 * One JSON object of a follower's output.
 *
 * @param key the JSON that names its row; null if it concerns no one row, or if nobody asks
 * @param keyStart where the row's own key begins in that, after the name of its table
 */
public record Event(byte[] json, byte @Nullable [] key, int keyStart) {}
