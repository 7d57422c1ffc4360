package io.isochron.core.schema;

import java.util.List;

/**
 * A type that CREATE TYPE ... AS ENUM has made.
 *
 * @param id tells it from every other, whatever it is called
 * @param labels in the order in which they sort
 */
public record EnumType(int id, String name, List<String> labels) {}
