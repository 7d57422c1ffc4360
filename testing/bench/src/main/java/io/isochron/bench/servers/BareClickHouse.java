package io.isochron.bench.servers;

import static java.util.stream.Collectors.joining;

import io.isochron.testkit.tools.ClickHouseServer;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * The same changes in one plain MergeTree, as ClickHouse's own users would keep them: inserted from
 * blocks that are already encoded and sorted, and reported on with {@code argMax}.
 */
record BareClickHouse(ClickHouseServer server) {
  /** As many as a node sends. */
  private static final int INSERTS_AT_ONCE = 16;

  // Places among the columns of the usual shipments.
  private static final int ID = 0;
  private static final int ORIGIN = 2;
  private static final int STATUS = 4;
  private static final int CHARGE = 6;

  void time(long delta, int tries) {
    List<String> shards =
        server.run(
            "SELECT concat('kestrel.', name) FROM system.tables WHERE match(name, '_t[0-9]+_s[0-9]+_')");
    List<String[]> columns =
        server.run("DESCRIBE TABLE " + shards.getFirst()).stream()
            .map(line -> line.split("\t", 3))
            .filter(column -> !column[0].startsWith("sys_"))
            .toList();
    List<String> names = columns.stream().map(column -> column[0]).toList();
    String select = "SELECT " + String.join(", ", names) + ", sys_from, sys_op FROM ";
    String create =
        "CREATE TABLE bare (%s, sys_from Int64, sys_op Int8) ENGINE = MergeTree ORDER BY (%s, sys_from)"
            .formatted(
                columns.stream().map(it -> it[0] + " " + it[1]).collect(joining(", ")),
                names.get(ID));
    String changes = " WHERE sys_key != ''";
    String ofDelta = changes + " AND sys_from = " + delta + " ORDER BY sys_key FORMAT Native";
    List<byte[]> blocks =
        shards.parallelStream().map(it -> server.post(select + it + ofDelta, new byte[0])).toList();
    for (int i = 0; i < tries; i++) {
      server.run(create);
      print("bare insert", () -> insert(blocks));
      server.run("DROP TABLE bare");
    }
    server.run(create);
    shards.parallelStream().forEach(it -> server.run("INSERT INTO bare " + select + it + changes));
    for (int i = 0; i < tries; i++) {
      print("own report", () -> server.run(report(names, delta)));
    }
    server.run("DROP TABLE bare");
  }

  private void insert(List<byte[]> blocks) {
    blocks.stream()
        .gather(
            Gatherers.mapConcurrent(
                INSERTS_AT_ONCE, block -> server.post("INSERT INTO bare FORMAT Native", block)))
        .forEach(_ -> {});
  }

  private static String report(List<String> names, long delta) {
    return """
        SELECT o, s, sum(c), count() FROM (
          SELECT argMax(%s, sys_from) AS o, argMax(%s, sys_from) AS s, argMax(%s, sys_from) AS c
          FROM bare WHERE sys_from <= %s GROUP BY %s HAVING argMax(sys_op, sys_from) = 0)
        GROUP BY o, s SETTINGS max_threads = %s
        """
        .formatted(
            names.get(ORIGIN),
            names.get(STATUS),
            names.get(CHARGE),
            delta,
            names.get(ID),
            Runtime.getRuntime().availableProcessors());
  }

  private static void print(String what, Runnable work) {
    long start = System.nanoTime();
    work.run();
    System.out.printf("clickhouse %s: %.2f s%n", what, (System.nanoTime() - start) / 1e9);
  }
}
