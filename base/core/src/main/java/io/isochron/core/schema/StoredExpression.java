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

  public StoredExpression renumbered(IntUnaryOperator ids) {
    Map<String, Integer> moved = new TreeMap<>(columns);
    moved.replaceAll((_, id) -> ids.applyAsInt(id));
    return new StoredExpression(text, zone, moved, sequences, types);
  }
}
