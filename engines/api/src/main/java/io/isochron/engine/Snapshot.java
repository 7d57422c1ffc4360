package io.isochron.engine;

import io.isochron.core.schema.Schema;

/**
 * Where a restored copy begins.
 *
 * @param delta becomes its applied and durable delta
 * @param historyFloor becomes its {@link Copy#historyFloor}
 * @param schema the table's columns at that delta, for an engine that stores typed rows
 */
public record Snapshot(long delta, long historyFloor, Schema schema) {}
