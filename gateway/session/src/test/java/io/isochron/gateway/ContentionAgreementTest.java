package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.testkit.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Many connections compete for a few keys, unique values and parents. A real PostgreSQL then runs
 * what they saved in the order of its deltas, and must give the same answers and tables. {@code
 * -Dseed} chooses the statements, though not how they meet.
 */
class ContentionAgreementTest extends GatewayTest {
  private static final int CLIENTS = 16;
  private static final int TURNS = Integer.getInteger("turns", 80);
  private static final String TABLES =
      """
      CREATE TABLE #_p (k INT PRIMARY KEY, name INT UNIQUE, n INT);
      CREATE TABLE #_c (k INT PRIMARY KEY, code INT, n INT, parent INT REFERENCES #_p ON DELETE CASCADE,
        named INT REFERENCES #_p (name) ON UPDATE CASCADE ON DELETE SET NULL, UNIQUE (code, parent));
      CREATE INDEX ON #_c (parent); CREATE INDEX ON #_c (named)""";

  private record Answered(String sql, String answer) {}

  private final Map<Long, List<Answered>> byDelta = new ConcurrentSkipListMap<>();

  @Test
  void whatWasSavedIsWhatPostgresGivesInTheOrderOfTheDeltas() throws Exception {
    long seed = Long.getLong("seed", new Random().nextInt(1_000_000_000));
    SplittableRandom random = new SplittableRandom(seed);
    one.run(TABLES);
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int client = 0; client < CLIENTS; client++) {
        Sql sql = open(client % 2, "");
        SplittableRandom own = random.split();
        clients.add(threads.submit(() -> compete(sql, own)));
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
    assertThat(byDelta).hasSizeGreaterThan(CLIENTS * TURNS / 3);
    try (PostgresServer server = new PostgresServer();
        Connection connection = server.connect()) {
      Sql postgres = new Sql(connection, table);
      postgres.run(TABLES);
      for (var delta : byDelta.entrySet()) {
        for (Answered each : delta.getValue()) {
          assertThat(each.answer)
              .as("-Dseed=%d, delta %d: %s", seed, delta.getKey(), each.sql)
              .isEqualTo(postgres.run(each.sql));
        }
      }
      for (String rows : List.of("SELECT * FROM #_p ORDER BY k", "SELECT * FROM #_c ORDER BY k")) {
        assertThat(one.run(rows)).isEqualTo(postgres.run(rows));
      }
    }
  }

  private int compete(Sql sql, SplittableRandom random) throws SQLException {
    for (int turn = 0; turn < TURNS; turn++) {
      String change = anyChange(random);
      boolean isBatch = random.nextInt(25) == 0;
      try {
        List<Answered> done =
            isBatch ? batch(sql, random) : List.of(new Answered(change, sql.run(change)));
        assertThat(byDelta.put(Long.valueOf(sql.run("SELECT last_commit_delta()")), done)).isNull();
      } catch (SQLException e) {
        // A batch whose client is slow is an open write, and two that take both tables may meet.
        assertThat(e.getSQLState()).as(e.getMessage()).isIn("23503", "23505", "55P03");
        assertThat(!isBatch && change.contains("DO NOTHING") && e.getSQLState().equals("23505"))
            .as(change)
            .isFalse();
      }
    }
    return TURNS;
  }

  private static String anyChange(SplittableRandom random) {
    int key = random.nextInt(12);
    int code = random.nextInt(4);
    int parent = random.nextInt(3);
    int name = random.nextInt(4);
    String insert =
        "INSERT INTO #_c AS c VALUES (%d, %d, 0, %d, %s)"
            .formatted(key, code, parent, random.nextBoolean() ? "NULL" : name);
    return switch (random.nextInt(16)) {
      case 0, 1 -> insert;
      case 2, 3 -> insert + " ON CONFLICT DO NOTHING";
      case 4 -> insert + " ON CONFLICT (k) DO UPDATE SET n = c.n + 1 RETURNING *";
      case 5 -> insert + " ON CONFLICT (code, parent) DO UPDATE SET n = c.n + 1 RETURNING *";
      case 6 ->
          "UPDATE #_c SET n = n + 1 WHERE code = %d AND parent = %d RETURNING *"
              .formatted(code, parent);
      case 7 -> "UPDATE #_c SET code = %d WHERE k = %d RETURNING *".formatted(code, key);
      case 8 ->
          "UPDATE #_c SET n = (SELECT n FROM #_p WHERE k = %d) WHERE k = %d RETURNING *"
              .formatted(parent, key);
      case 9, 10 -> "DELETE FROM #_c WHERE k = %d RETURNING *".formatted(key);
      case 11 ->
          random.nextBoolean()
              ? "DELETE FROM #_p WHERE k = " + parent
              : "UPDATE #_p SET name = %d WHERE k = %d".formatted(name, parent);
      default ->
          "INSERT INTO #_p AS p VALUES (%d, %d, 0) ON CONFLICT (k) DO UPDATE SET n = p.n + 1 RETURNING *"
              .formatted(parent, name);
    };
  }

  private static List<Answered> batch(Sql sql, SplittableRandom random) throws SQLException {
    String update = "UPDATE %s_c SET n = n + 100 WHERE k = ".formatted(sql.table());
    int[] keys = random.ints(6, 0, 12).toArray();
    try (PreparedStatement statement = sql.connection().prepareStatement(update + "?")) {
      for (int key : keys) {
        statement.setInt(1, key);
        statement.addBatch();
      }
      int[] counts = statement.executeBatch();
      return IntStream.range(0, keys.length)
          .mapToObj(i -> new Answered(update + keys[i], Integer.toString(counts[i])))
          .toList();
    }
  }
}
