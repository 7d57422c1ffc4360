package io.isochron.core.schema;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * An expression in a table's definition, as it was written. It keeps its meaning when what it names
 * is renamed.
 *
 * @param zone the id of the time zone in which its literals were written
 * @param columns the id of each column that it reads, by the name that it uses
 * @param sequences the id of each sequence that it names in a literal, by that literal
 * @param types each enum that it names, by the name that it uses
 */
public record StoredExpression(
    String text,
    String zone,
    Map<String, Integer> columns,
    Map<String, Integer> sequences,
    Map<String, DataType> types) {
  /** One that names only built-in types. */
  public StoredExpression(
      String text, String zone, Map<String, Integer> columns, Map<String, Integer> sequences) {
    this(text, zone, columns, sequences, Map.of());
  }

  /** Whether it names an enum. */
  public boolean names(DataType type) {
    return types.values().stream().anyMatch(it -> isCopyOf(type, it));
  }

  /** The same after an enum has got another name or more labels. */
  public StoredExpression following(DataType old, DataType now) {
    Map<String, DataType> current = new TreeMap<>(types);
    current.replaceAll((_, it) -> isCopyOf(old, it) ? now : it);
    return new StoredExpression(text, zone, columns, sequences, current);
  }

  /** Format 3 added no labels to a copy, and could give its id to another type. */
  private static boolean isCopyOf(DataType type, DataType copy) {
    return copy.isSameEnum(type) && copy.toString().equals(type.toString());
  }

  public StoredExpression renumbered(IntUnaryOperator ids) {
    Map<String, Integer> moved = new TreeMap<>(columns);
    moved.replaceAll((_, id) -> ids.applyAsInt(id));
    return new StoredExpression(text, zone, moved, sequences, types);
  }
}
