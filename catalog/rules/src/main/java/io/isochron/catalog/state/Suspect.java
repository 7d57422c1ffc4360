package io.isochron.catalog.state;

/** A copy that others have outvoted. */
public record Suspect(int table, int shard, String node) {}
