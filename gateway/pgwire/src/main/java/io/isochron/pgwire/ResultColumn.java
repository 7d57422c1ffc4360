package io.isochron.pgwire;

import io.isochron.core.schema.DataType;

/** A column of a result. */
public record ResultColumn(String name, DataType type) {}
