package io.isochron.feeds.follow;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to follow.
 *
 * @param tables as SQL would read them
 * @param after a delta that is not wanted, nor any before it
 * @param until the last delta that is wanted
 * @param maxLag how long the consumer may hold history back; null leaves that as it is
 * @param streams how many connections read at once
 */
public record Follow(
    List<String> tables,
    String consumer,
    @Nullable Long after,
    long until,
    @Nullable String maxLag,
    int streams) {}
