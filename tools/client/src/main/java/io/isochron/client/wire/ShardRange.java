package io.isochron.client.wire;

import io.isochron.client.Sql;
import io.isochron.core.batch.Shards;
import java.util.List;
import java.util.stream.IntStream;

/** Some of a table's shards, which one of several connections reads. */
public record ShardRange(int part, int from, int to) {
  public static List<ShardRange> split(int parts) {
    return IntStream.range(0, parts)
        .mapToObj(
            part ->
                new ShardRange(
                    part, Shards.COUNT * part / parts, Shards.COUNT * (part + 1) / parts))
        .toList();
  }

  /** The COPY that reads these shards. */
  public String copy(String table, String selectList, String format) {
    return "COPY (SELECT %s FROM %s WHERE sys_shard >= %s AND sys_shard < %s) TO STDOUT (FORMAT %s)"
        .formatted(selectList, Sql.table(table), from, to, format);
  }
}
