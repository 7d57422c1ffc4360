package io.isochron.cli.kestrel;

import java.util.stream.Collectors;

/**
 * What kind of table and deltas a workload has, whatever its size.
 *
 * @param newPercent the share of a delta that adds shipments
 * @param even whether updates and deletes are spread evenly, and do not lean to recent shipments
 */
public record Shape(Key key, Width width, int newPercent, boolean even) {
  /** The main job's mix: 35% new shipments, 60% updates and 5% deletes. */
  public static final int USUAL_NEW_PERCENT = 35;

  /** What follows the name in {@code CREATE TABLE}. */
  public String definition() {
    return "(%s, %s, PRIMARY KEY (%s))"
        .formatted(key.definition, String.join(", ", width.definitions), key.columns);
  }

  /** The columns of a line of a delta, for {@code COPY}. */
  public String copyColumns() {
    return width.definitions.stream()
        .map(column -> column.substring(0, column.indexOf(' ')))
        .collect(Collectors.joining(", ", "(" + key.columns + ", ", ", sys_op)"));
  }
}
