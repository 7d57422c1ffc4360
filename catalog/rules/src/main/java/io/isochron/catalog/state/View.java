package io.isochron.catalog.state;

import io.isochron.core.schema.Column;
import java.util.List;
import java.util.Map;

/**
 * A query under a name. It has no history: whatever delta is read, its latest text counts.
 *
 * @param id differs from that of every other view
 * @param columns of which only the names and types matter
 * @param madeAt the delta whose columns and names of columns its query means
 * @param tables the ids of those that it reads itself, by name
 * @param used for each of those tables, the ids of the columns that its query names
 * @param views those that it reads itself, each with the number of columns that it had then
 */
public record View(
    int id,
    String name,
    String query,
    List<Column> columns,
    long madeAt,
    Map<String, Integer> tables,
    Map<String, List<Integer>> used,
    Map<String, Integer> views) {}
