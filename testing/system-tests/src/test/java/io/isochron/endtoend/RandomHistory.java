package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Random changes of every kind to one schema, and the comparison of a copy with their source. */
final class RandomHistory {
  /** In one line, $ is the schema, each of @ and ~ a number below 3, and # a larger one. */
  private static final List<String> CHANGES =
      """
      UPSERT INTO $.t@ (id, n) SELECT g, # FROM generate_series(#, # + 20) g
      UPSERT INTO $.t@ (id, n, note) SELECT g, #, md5(g || ' #') FROM generate_series(1, 5000) g
      UPDATE $.t@ SET n = # WHERE id % 5 = ~
      DELETE FROM $.t@ WHERE id % 7 = ~
      BEGIN; UPSERT INTO $.followed (id, n) VALUES (@, #), (#, ~); UPSERT INTO $.t@ (id, n) VALUES (#, 1); COMMIT
      BEGIN; SET LOCAL label = '$ #'; DELETE FROM $.followed WHERE id % 3 = @; SAVEPOINT s; DELETE FROM $.t@; ROLLBACK TO s; COMMIT
      ALTER TABLE $.followed ADD COLUMN c@ INTEGER DEFAULT #
      TRUNCATE $.t@ RESTART IDENTITY CASCADE
      DROP TABLE $.t@ CASCADE
      UPDATE $.t@ SET n = #; DROP TABLE $.t@ CASCADE PURGE
      UPDATE $.t@ SET n = #; CREATE OR REPLACE VIEW $.inner_view AS SELECT id FROM $.t~; DROP TABLE $.t@ PURGE
      BEGIN; ALTER TABLE $.t@ RENAME TO swapped; ALTER TABLE $.t~ RENAME TO t@; ALTER TABLE $.swapped RENAME TO t~; COMMIT
      BEGIN; ALTER TABLE $.t@ ADD COLUMN c~ $.mood DEFAULT 'sad'; UPDATE $.t@ SET n = # WHERE id < 9; COMMIT
      ALTER TABLE $.t@ DROP COLUMN c~
      ALTER TABLE $.t@ ALTER COLUMN n TYPE BIGINT
      ALTER TABLE $.t@ ALTER COLUMN n TYPE INTEGER USING n + 1
      ALTER TABLE $.t@ ADD CONSTRAINT k# FOREIGN KEY (parent) REFERENCES $.t~ NOT ENFORCED; ALTER TABLE $.t@ ADD FOREIGN KEY (n) REFERENCES $.t~ NOT ENFORCED; ALTER TABLE $.t@ ALTER CONSTRAINT k# ENFORCED
      ALTER TYPE $.mood ADD VALUE 'm#'
      CREATE INDEX i# ON $.t@ (n)
      CREATE OR REPLACE VIEW $.inner_view AS SELECT id FROM $.t@; CREATE OR REPLACE VIEW $.outer_view AS TABLE $.inner_view
      CREATE MATERIALIZED VIEW $.totals AS SELECT parent, count(*) AS n FROM $.t@ GROUP BY parent
      GRANT SELECT ON $.t@ TO $; GRANT SELECT ON $.inner_view TO $; COMMENT ON VIEW $.inner_view IS '#'
      CREATE TAG $_@ FOR TABLE $.followed
      DROP TAG $_@
      CREATE TEMP TABLE scratch (id INTEGER PRIMARY KEY) WITH (shards = 1); INSERT INTO scratch VALUES (#); DISCARD TEMP
      ALTER TABLE $.t@ ARCHIVE HISTORY BEFORE DELTA latest
      """
          .lines()
          .toList();

  private final Client source;
  private final Random random;
  private final String schema;
  private final long firstDelta;

  /** What the source has answered since its last change. */
  private final Map<String, List<String>> answers = new HashMap<>();

  RandomHistory(Client source, int seed) throws SQLException {
    this.source = source;
    random = new Random(seed);
    schema = "random" + seed;
    run("CREATE SCHEMA $; CREATE USER $; CREATE TYPE $.mood AS ENUM ('sad')");
    run("CREATE TABLE $.followed (id INTEGER PRIMARY KEY, n INTEGER) WITH (shards = 2)");
    firstDelta = latest();
  }

  private long latest() throws SQLException {
    return source.number("SELECT read_delta()");
  }

  void change(int steps) throws SQLException {
    answers.clear();
    for (int step = 0; step < steps; step++) {
      source.run(
          "CREATE TABLE IF NOT EXISTS %s.t%d (id INTEGER PRIMARY KEY, no SERIAL, n INTEGER, parent INTEGER, note TEXT) WITH (shards = 2)"
              .formatted(schema, step % 3));
      try {
        run(CHANGES.get(random.nextInt(CHANGES.size())));
      } catch (SQLException e) {
        assertThat(e.getSQLState())
            .as(e.getMessage())
            .matches("42P01|42P07|4270[134]|42710|2BP01|0A000");
        source.run("ROLLBACK");
      }
    }
  }

  private void run(String line) throws SQLException {
    source.run(
        line.replace("$", schema)
            .replace("@", "" + random.nextInt(3))
            .replace("~", "" + random.nextInt(3))
            .replace("#", "" + (3 + random.nextInt(1000)))
            .replace("latest", "" + latest())
            .split(";", -1));
  }

  void assertHeldBy(Client copy, List<String> engines) throws SQLException {
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT * FROM sys.deltas WHERE delta >= " + firstDelta,
                "TABLE sys.tags",
                "TABLE sys.grants",
                "SELECT viewname, viewowner, definition FROM pg_views WHERE schemaname = '$'",
                "SELECT indexdef FROM pg_indexes WHERE schemaname = '$'",
                "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint",
                "SELECT description FROM pg_description",
                "SELECT sum(id) FROM $.outer_view",
                "TABLE $.totals"));
    long last = latest();
    for (String table : List.of("t0", "t1", "t2", "followed")) {
      queries.add(
          "SELECT sys_from, sys_to, * FROM $.%s FOR SYSTEM_TIME ALL WHERE id < 1100"
              .formatted(table));
      queries.add("SELECT sys_from, * FROM $.%s WHERE id < 1100".formatted(table));
      for (long delta = firstDelta; delta <= last; delta++) {
        queries.add(
            "SELECT count(*), sum(id), sum(n), sum(sys_from) FROM $.%s FOR SYSTEM_TIME AS OF DELTA %d"
                .formatted(table, delta));
      }
    }
    int answered = 0;
    for (String query : queries) {
      if (!answers.containsKey(query)) {
        answers.put(query, outcome(source, query));
      }
      List<String> wanted = answers.get(query);
      answered += wanted.contains("42P01") ? 0 : 1;
      copy.run("SET engine = '%s'".formatted(engines.get(random.nextInt(engines.size()))));
      assertThat(outcome(copy, query)).as(query).isEqualTo(wanted);
    }
    assertThat(answered).isGreaterThan(queries.size() / 4);
  }

  /** The rows in order, or else the code for a missing table or for history past a conversion. */
  private List<String> outcome(Client client, String query) throws SQLException {
    try {
      return client.rows(query.replace("$", schema)).stream().sorted().toList();
    } catch (SQLException e) {
      if (!e.getSQLState().matches(query.contains("SYSTEM_TIME ALL") ? "42P01|0A000" : "42P01")) {
        throw e;
      }
      return List.of(e.getSQLState());
    }
  }

  void assertFollowedFrom(Path cluster) throws Exception {
    String table = schema + ".followed";
    FollowedCopy copy = new FollowedCopy();
    Run run =
        Run.of(cluster, ".", "follow", table, "--name", schema, "--until-delta", "" + latest());
    for (String event : run.succeeded().lines().filter(it -> it.startsWith("{")).toList()) {
      long before = copy.ended();
      copy.apply(event);
      if (copy.ended() != before) {
        assertThat(copy.rows()).isEqualTo(rowsAt(table, copy.ended()));
      }
    }
    assertThat(copy.rows()).isEqualTo(rowsAt(table, latest()));
  }

  private List<String> rowsAt(String table, long delta) throws SQLException {
    return source
        .rows("SELECT * FROM %s FOR SYSTEM_TIME AS OF DELTA %d ORDER BY id".formatted(table, delta))
        .stream()
        .map(it -> it.replace(',', '|'))
        .toList();
  }
}
