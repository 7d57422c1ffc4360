package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.isochron.sql.statement.Footprint;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Damaged statements of every kind never stop a gateway. {@code -Dseed} and {@code -Drounds}. */
@Order(Integer.MAX_VALUE) // It makes and drops many tables in the cluster that all tests share.
class StatementFuzzTest {
  private static final List<String> SAMPLES =
      """
      CREATE TABLE IF NOT EXISTS fz (id int PRIMARY KEY, s varchar(5) DEFAULT 'x', d numeric(9,2) NOT NULL DEFAULT 1.5)
      CREATE TABLE fy (a text, b timestamptz DEFAULT '2027-01-05', PRIMARY KEY (a, b)) WITH (engines = 'row')
      DROP TABLE IF EXISTS fy, fz CASCADE
      ALTER TABLE fz ADD COLUMN n bigint DEFAULT -3
      ALTER TABLE fz DROP COLUMN IF EXISTS n
      ALTER TABLE fz RENAME COLUMN s TO s2
      ALTER TABLE fz ALTER COLUMN d SET DEFAULT 2e1
      ALTER TABLE fz SET (engines = 'row,column')
      CREATE OR REPLACE VIEW fv (x) AS SELECT id FROM fz
      DROP VIEW IF EXISTS fv
      CREATE TAG ft AT DELTA 1
      DROP TAG IF EXISTS ft
      RESTORE TABLE fz TO DELTA 2
      CHECK TABLE fz
      UPSERT INTO fz VALUES (1, E'\\u00e9\\x41\\n', 2.5), (2, $a$b$a$, -1::int)
      INSERT INTO fz (id) VALUES (3) ON CONFLICT (id) DO UPDATE SET d = 0 RETURNING *
      DELETE FROM fz WHERE "id" = 1 /* a /* b */ */ -- c
      TRUNCATE fz
      BEGIN ISOLATION LEVEL REPEATABLE READ, READ WRITE; LOCK TABLE fz; SELECT write_id(); ROLLBACK
      SET LOCAL statement_timeout = '5s'; SHOW statement_timeout
      SET TIME ZONE -3.5; SELECT now(); RESET ALL
      SET TIME ZONE 'Europe/Paris'; SET delta = 1; SELECT * FROM fz; RESET ALL
      SET max_wait TO '10ms'; SET write = '12'; SET engine = 'row'; DISCARD ALL
      SELECT set_config('label', 'fl', true); DEALLOCATE ALL; SHOW ALL
      EXPLAIN (ANALYZE true, FORMAT text) SELECT * FROM fz FOR SYSTEM_TIME AS OF DELTA 1
      COPY fz (id, s) FROM STDIN (FORMAT csv, DEFAULT 'D', ON_ERROR ignore, REJECT_LIMIT 3) WHERE id > 0
      COPY fz TO STDOUT WITH DELIMITER '|' CSV HEADER FORCE QUOTE * ENCODING 'latin1'
      """
          .lines()
          .toList();

  private static final List<String> ODDITIES =
      List.of(
          "'",
          "\"",
          "$",
          "$1",
          "\\",
          "(",
          ")",
          ",",
          ";",
          "-",
          ".",
          "''",
          "é",
          "😀",
          "/*",
          "E'\\",
          "0",
          "1e999",
          "99999999999999999999",
          "NULL");

  private static String mutate(Random random) {
    Supplier<List<String>> sample =
        () -> List.of(SAMPLES.get(random.nextInt(SAMPLES.size())).split("\\b", -1));
    List<String> pieces = new ArrayList<>(sample.get());
    for (int edits = random.nextInt(3); edits > 0; edits--) {
      List<String> from = random.nextBoolean() ? ODDITIES : sample.get();
      int at = random.nextInt(pieces.size());
      String piece = from.get(random.nextInt(from.size()));
      switch (random.nextInt(4)) {
        case 0 -> pieces.set(at, "");
        case 1 -> pieces.add(at, piece);
        default -> pieces.set(at, piece);
      }
    }
    return String.join("", pieces);
  }

  @Test
  void eachGetsAnAnswerOrAnSqlState() throws SQLException {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    try (Connection connection = SmallCluster.connect(0, "preferQueryMode=simple")) {
      for (int round = Integer.getInteger("rounds", 1500); round > 0; round--) {
        String sql = mutate(random);
        try (Statement statement = connection.createStatement()) {
          statement.setEscapeProcessing(false);
          statement.execute(sql);
          assertThat(Footprint.of(sql)).isPositive();
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(sql).isNotEqualTo(SqlState.INTERNAL.code());
        }
        assertThat(SmallCluster.HALTS).as(sql).isEmpty();
        new Sql(connection, "").run("ROLLBACK; RESET ALL");
      }
    }
  }
}
