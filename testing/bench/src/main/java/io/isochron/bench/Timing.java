package io.isochron.bench;

import java.util.Map;

/**
 * Seconds from the loader's start.
 *
 * @param bytes of CSV
 * @param engines until each engine that is waited for had applied the delta in every shard
 * @param applied until {@code await_applied} confirmed it for all
 */
record Timing(
    long delta, long bytes, double acknowledged, Map<String, Double> engines, double applied) {}
