package io.isochron.feeds.postgres;

import io.isochron.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table of the source.
 *
 * @param name with its schema, as SQL
 * @param key its primary key's clause, or empty
 * @param heaps where its rows are: itself, or its partitions
 */
record SourceTable(String name, List<Column> columns, String key, List<Heap> heaps) {
  private static final long BYTES_A_SHARD = 16L << 20;
  private static final long ROWS_A_LARGE_SHARD = 25_000_000;
  private static final int USUAL_SHARDS = 64;
  private static final int MOST_SHARDS = 1024;
  private static final long FEWEST_PAGES = 1 << 10;
  private static final long MOST_PAGES = 1 << 15;

  /**
   * @param type the one that it gets in the cluster
   * @param misfit a condition for the values that the cluster cannot hold, or empty
   */
  record Column(String name, String type, boolean isRequired, String misfit) {}

  /**
   * @param pages 0 if it cannot be read in ranges
   * @param rows an estimate
   */
  record Heap(String name, long pages, long bytes, long rows, String oid) {}

  /** Some rows, which one COPY reads. */
  record Range(Heap heap, String query, long bytes) {}

  String columnList() {
    return Sql.identifiers(columns.stream().map(Column::name).toList());
  }

  /** Leaves out the shards, since they follow from the size, which is no part of the definition. */
  String definition(boolean withKey) {
    return columns.stream()
        .map(it -> Sql.identifier(it.name) + " " + it.type + (it.isRequired ? " NOT NULL" : ""))
        .collect(
            Collectors.joining(
                ", ",
                "CREATE TABLE " + name + " (",
                withKey && !key.isEmpty() ? ", " + key + ")" : ")"));
  }

  long bytes() {
    return heaps.stream().mapToLong(Heap::bytes).sum();
  }

  /** Few for a small table, the usual number for most, and more only for billions of rows. */
  int shards() {
    long rows = heaps.stream().mapToLong(Heap::rows).sum();
    long wanted =
        Math.max(Math.min(bytes() / BYTES_A_SHARD, USUAL_SHARDS), rows / ROWS_A_LARGE_SHARD);
    return Integer.highestOneBit(2 * Math.clamp(wanted, 1, MOST_SHARDS) - 1);
  }

  /** Together they hold each row once, however the table has grown since it was measured. */
  List<Range> ranges(int streams) {
    List<Range> ranges = new ArrayList<>();
    for (Heap heap : heaps) {
      long step = Math.clamp(Math.ceilDiv(heap.pages, streams), FEWEST_PAGES, MOST_PAGES);
      long count = Math.max(1, Math.ceilDiv(heap.pages, step));
      for (long i = 0; i < count; i++) {
        String query =
            "SELECT %s FROM ONLY %s WHERE true%s%s"
                .formatted(
                    columnList(),
                    heap.name,
                    i == 0 ? "" : " AND ctid >= '(" + i * step + ",0)'",
                    i == count - 1 ? "" : " AND ctid < '(" + (i + 1) * step + ",0)'");
        ranges.add(new Range(heap, query, heap.bytes / count));
      }
    }
    return ranges;
  }
}
