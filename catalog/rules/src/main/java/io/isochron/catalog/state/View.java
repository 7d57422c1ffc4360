package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query under a name. It has no history: whatever delta is read, its latest text counts.
 *
 * @param id differs from that of every other view
 * @param columns of which only the names and types matter
 * @param madeAt the delta whose columns and names of columns its query means
 * @param tables the ids of those that it reads itself, by name
 * @param used for each of those tables, the ids of the columns that its query names
 * @param views those that it reads itself, each with the number of columns that it had then
 * @param pastTables the ids of those that it reads itself at a delta that it names
 * @param zone the id of its writer's time zone; null in a view of format 1, which recorded neither
 *     this nor its past tables and tags
 * @param tags the delta of each that its query names
 * @param schemas in place of those at {@code madeAt}, the columns of the tables that its own
 *     transaction had created or altered, by id
 * @param homes the schema of each name that its query leaves bare, unless that is {@code public}
 * @param materialized whether engine nodes keep its groups
 * @param sequences the id of each that its query names in a string, by that string, or in FROM, by
 *     {@link #inFrom}
 * @param types those that its query names
 * @param since the first delta at which its name hides a table further along a search path
 */
public record View(
    int id,
    String name,
    String query,
    List<Column> columns,
    long madeAt,
    Map<String, Integer> tables,
    Map<String, List<Integer>> used,
    Map<String, Integer> views,
    @Since(2) List<Integer> pastTables,
    @Since(2) @Nullable String zone,
    @Since(2) Map<String, Long> tags,
    @Since(3) Map<Integer, Schema> schemas,
    @Since(3) Map<String, String> homes,
    @Since(3) boolean materialized,
    @Since(4) Map<String, Integer> sequences,
    @Since(4) List<String> types,
    @Since(4) long since) {
  /** A view over tables as they were at {@code madeAt}. */
  public View(
      int id,
      String name,
      String query,
      List<Column> columns,
      long madeAt,
      Map<String, Integer> tables,
      Map<String, List<Integer>> used,
      Map<String, Integer> views,
      List<Integer> pastTables,
      @Nullable String zone,
      Map<String, Long> tags) {
    this(
        id,
        name,
        query,
        columns,
        madeAt,
        tables,
        used,
        views,
        pastTables,
        zone,
        tags,
        Map.of(),
        Map.of(),
        false,
        Map.of(),
        List.of(),
        0);
  }

  public View withId(int other) {
    return with(other, since);
  }

  public View withSince(long delta) {
    return with(id, delta);
  }

  private View with(int newId, long newSince) {
    return new View(
        newId,
        name,
        query,
        columns,
        madeAt,
        tables,
        used,
        views,
        pastTables,
        zone,
        tags,
        schemas,
        homes,
        materialized,
        sequences,
        types,
        newSince);
  }

  /** Whether its query names a column of a table, whatever either is called now. */
  public boolean uses(Table table, Column column) {
    return tables.entrySet().stream()
        .anyMatch(
            it ->
                it.getValue() == table.id()
                    && used.getOrDefault(it.getKey(), List.of()).contains(column.id()));
  }

  /** Refuses a change of type, if its query names the column. */
  public void requireFreeToRetype(Table table, Column column) {
    if (uses(table, column)) {
      throw SqlState.NOT_SUPPORTED.error(
          "cannot alter type of column \"%s\", which view \"%s\" uses; drop that view and create it again, in the same transaction"
              .formatted(column.name(), name));
    }
  }

  /**
   * The key in {@link #sequences} of one that had a stored name. No string that is a name is so.
   */
  public static String inFrom(String sequence) {
    return "from " + sequence;
  }

  /** The id of the sequence that its query reads under a stored name, if it does. */
  public Optional<Integer> sequenceRead(String written) {
    return Optional.ofNullable(sequences.get(inFrom(written)));
  }

  /** Whether it is a materialized view of a table. */
  public boolean summarizes(int table) {
    return materialized && tables.containsValue(table);
  }

  /** The columns that its query means by one of its tables. */
  public Schema schemaOf(Table table) {
    return schemas.getOrDefault(table.id(), table.schemaAt(madeAt));
  }

  /** The ids of the tables that it reads itself, at any delta. */
  public Stream<Integer> allTables() {
    return Stream.concat(tables.values().stream(), pastTables.stream());
  }

  /**
   * The same view, once a table that it reads has been succeeded by another with its columns.
   *
   * @param lasts whether a generation will still be there after the commit
   */
  public View following(Table old, int successor, IntPredicate lasts) {
    Map<String, Integer> read = new TreeMap<>(tables);
    Map<Integer, Schema> meant = new TreeMap<>(schemas);
    if (tables.containsValue(old.id())) {
      read.replaceAll((_, table) -> table == old.id() ? successor : table);
      meant.remove(old.id());
      meant.put(successor, schemaOf(old));
    }
    List<Integer> past =
        Stream.concat(
                pastTables.stream(),
                Stream.of(successor).filter(_ -> pastTables.contains(old.id())))
            .filter(lasts::test)
            .toList();
    return new View(
        id,
        name,
        query,
        columns,
        madeAt,
        read,
        used,
        views,
        past,
        zone,
        tags,
        meant,
        homes,
        materialized,
        sequences,
        types,
        since);
  }
}
