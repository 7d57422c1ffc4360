package io.isochron.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Tables with constraints, and batches of one statement whose runs meet each other's rows. */
final class RandomBatches {
  /** A statement whose every {@code ?} is an integer, with the values of each run. */
  record Batch(String sql, List<List<Integer>> runs) {
    String written(int run) {
      String text = sql;
      for (Integer value : runs.get(run)) {
        text = text.replaceFirst("\\?", String.valueOf(value));
      }
      return text;
    }

    /** PostgreSQL has no UPSERT. */
    Batch forPostgres() {
      if (!sql.startsWith("UPSERT")) {
        return this;
      }
      String update =
          sql.contains("(k, v)")
              ? "v = excluded.v"
              : "u = excluded.u, v = excluded.v, p = excluded.p";
      return new Batch(
          sql.replace("UPSERT", "INSERT") + " ON CONFLICT (k) DO UPDATE SET " + update, runs);
    }
  }

  static final List<String> CONTENTS =
      List.of(
          "SELECT * FROM #_p ORDER BY k",
          "SELECT * FROM #_t ORDER BY k",
          "SELECT * FROM #_s ORDER BY id",
          "SELECT * FROM #_c ORDER BY a, b",
          "SELECT * FROM #_h ORDER BY id");

  /** A letter stands for a value: a key, a unique one, a parent, or any. */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO #_t VALUES (K, U, V, P)",
          "INSERT INTO #_t (k, v) VALUES (K, 100 / V) RETURNING *",
          "INSERT INTO #_t VALUES (K, U, V, P) ON CONFLICT DO NOTHING",
          "INSERT INTO #_t VALUES (K, U, V, P) ON CONFLICT (k) DO NOTHING RETURNING k, u + V",
          "INSERT INTO #_t AS t VALUES (K, U, V, P) ON CONFLICT (k) DO UPDATE SET v = t.v + V",
          "INSERT INTO #_t AS t VALUES (K, U, V, P) ON CONFLICT (k) DO UPDATE SET u = excluded.u WHERE t.v > V RETURNING *",
          "UPSERT INTO #_t VALUES (K, U, V, P)",
          "UPSERT INTO #_t (k, v) VALUES (K, V)",
          "INSERT INTO #_t (k, v) SELECT K, v FROM #_t WHERE k = K ON CONFLICT DO NOTHING",
          "UPDATE #_t SET v = v + V WHERE k = K",
          "UPDATE #_t SET v = v + 1 WHERE k = K AND v > V RETURNING k, v",
          "UPDATE #_t SET u = U WHERE k = K",
          "UPDATE #_t SET u = u + 1, p = P WHERE k = K RETURNING *",
          "UPDATE #_t SET k = K WHERE k = K",
          "UPDATE #_t SET v = V WHERE u = U",
          "DELETE FROM #_t WHERE k = K",
          "DELETE FROM #_t WHERE k = K AND v > V RETURNING *",
          "DELETE FROM #_p WHERE k = P",
          "INSERT INTO #_p VALUES (P) ON CONFLICT DO NOTHING",
          "INSERT INTO #_s (u, v) VALUES (U, V)",
          "INSERT INTO #_s (u, v) VALUES (U, V) RETURNING *",
          "INSERT INTO #_s VALUES (nextval('#_s_id_seq'), U, nextval('#_s_id_seq')) RETURNING *",
          "INSERT INTO #_s (u, v) VALUES (U, V) RETURNING id, currval('#_s_id_seq')",
          "INSERT INTO #_s AS s (u, v) VALUES (U, V) ON CONFLICT (u) DO UPDATE SET v = s.v + V RETURNING *",
          "INSERT INTO #_s (u, v) VALUES (U, V) ON CONFLICT (u) DO NOTHING RETURNING id",
          "INSERT INTO #_c AS c VALUES (P, K, V) ON CONFLICT (a, b) DO UPDATE SET v = c.v + 1 RETURNING *",
          "UPDATE #_c SET v = v * 2 % 1000 + V WHERE b = K AND a = P RETURNING v",
          "DELETE FROM #_c WHERE a = P AND b = K",
          "INSERT INTO #_h VALUES (K, K) ON CONFLICT DO NOTHING",
          "UPDATE #_h SET up = K WHERE id = K",
          "DELETE FROM #_h WHERE id = K");

  private final SplittableRandom random;

  /** Of keys. The fewer, the more often runs meet. */
  private final int range;

  RandomBatches(SplittableRandom random) {
    this.random = random;
    range = List.of(4, 12, 40, 400).get(random.nextInt(4));
  }

  List<String> tables() {
    return List.of(
        "CREATE TABLE #_p (k INT PRIMARY KEY)",
        "CREATE TABLE #_t (k BIGINT PRIMARY KEY, u INT %s, v INT %s, p INT %s)"
            .formatted(
                any("", "UNIQUE", "UNIQUE"),
                any("", "NOT NULL", "CHECK (v < 150)"),
                any(
                    "",
                    "REFERENCES #_p",
                    "REFERENCES #_p ON DELETE CASCADE",
                    "REFERENCES #_p ON DELETE SET NULL")),
        "CREATE TABLE #_s (id SERIAL PRIMARY KEY, u INT UNIQUE, v INT)",
        "CREATE TABLE #_c (a SMALLINT, b INT, v INT, PRIMARY KEY (a, b))",
        "CREATE TABLE #_h (id INT PRIMARY KEY, up INT REFERENCES #_h %s)"
            .formatted(any("", "ON DELETE CASCADE")),
        "INSERT INTO #_p SELECT i FROM generate_series(0, 8) g(i)",
        "INSERT INTO #_t SELECT i, i, i %% 90, i %% 5 FROM generate_series(0, %d, 2) g(i)"
            .formatted(range),
        "INSERT INTO #_h SELECT i, i / 4 * 2 FROM generate_series(0, %d, 2) g(i)".formatted(range));
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  Batch next() {
    String statement = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
    List<String> words = List.of(statement.split("\\b", -1));
    List<List<Integer>> runs = new ArrayList<>();
    for (int left = random.nextInt(2, random.nextBoolean() ? 5 : 40); left > 0; left--) {
      List<Integer> values = new ArrayList<>();
      for (String word : words) {
        boolean isNull = random.nextInt(150) == 0;
        switch (word) {
          case "K", "U" -> values.add(isNull ? null : random.nextInt(range));
          case "P" -> values.add(isNull ? null : random.nextInt(10));
          case "V" -> values.add(isNull ? null : random.nextInt(60));
          default -> {}
        }
      }
      runs.add(values);
    }
    return new Batch(statement.replaceAll("\\b[KUPV]\\b", "?"), runs);
  }
}
