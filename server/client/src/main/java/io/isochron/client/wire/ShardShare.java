package io.isochron.client.wire;

import io.isochron.client.Sql;
import java.util.List;
import java.util.stream.IntStream;

/** The shards of a table that one of several connections reads, however many the table has. */
public record ShardShare(int part, int parts) {
  public static List<ShardShare> split(int parts) {
    return IntStream.range(0, parts).mapToObj(part -> new ShardShare(part, parts)).toList();
  }

  /** The COPY that reads these shards. */
  public String copy(String table, String selectList, String format) {
    return "COPY (SELECT %s FROM %s WHERE sys_shard %% %s = %s) TO STDOUT (FORMAT %s)"
        .formatted(selectList, Sql.table(table), parts, part, format);
  }
}
