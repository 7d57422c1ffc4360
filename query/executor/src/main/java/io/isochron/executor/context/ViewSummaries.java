package io.isochron.executor.context;

import java.util.List;

/**
 * What engine nodes keep of a materialized view.
 *
 * @param summaries each of some shards
 * @param unanswered the shards that none of them covers, ascending
 */
public record ViewSummaries(List<byte[]> summaries, List<Integer> unanswered) {}
