package io.isochron.catalog.state;

/** What a stream, or a whole write, staged for one shard. */
public record Staged(int table, int shard, Manifest manifest) {}
