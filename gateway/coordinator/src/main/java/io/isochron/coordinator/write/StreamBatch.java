package io.isochron.coordinator.write;

/** Some changes to a table that have not left the gateway, and the stream that they belong to. */
record StreamBatch(long stream, int table, ShardedBatch changes) {}
