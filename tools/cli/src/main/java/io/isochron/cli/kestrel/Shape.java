package io.isochron.cli.kestrel;

import java.util.ArrayList;
import java.util.List;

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
    return "(" + String.join(", ", columns()) + ")";
  }

  /** The same for a load. */
  public List<String> columns() {
    List<String> names = new ArrayList<>(List.of(key.columns.split(", *", -1)));
    width.definitions.forEach(column -> names.add(column.substring(0, column.indexOf(' '))));
    names.add("sys_op");
    return names;
  }
}
