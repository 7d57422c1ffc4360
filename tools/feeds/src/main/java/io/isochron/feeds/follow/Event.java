package io.isochron.feeds.follow;

import org.jspecify.annotations.Nullable;

/**
 * One JSON object of a follower's output.
 *
 * @param key the JSON that names its row; null if it concerns no one row, or if nobody asks
 * @param keyHash of the row's key, and the same through any rename
 */
public record Event(byte[] json, byte @Nullable [] key, int keyHash) {}
