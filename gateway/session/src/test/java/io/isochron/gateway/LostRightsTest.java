package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGStatement;

/** However a right is lost, another gateway at once refuses each statement that it had run. */
class LostRightsTest extends WithUsers {
  private static final String GRANT =
      "GRANT ALL ON ~t, ~v, ~m TO ?; GRANT ALL ON SEQUENCE ~s TO ?; GRANT CREATE ON SCHEMA #_app TO ?";
  private static final String REVOKE = GRANT.replace("GRANT", "REVOKE").replace(" TO ", " FROM ");
  private static final String GIVE =
      "ALTER TABLE ~t OWNER TO ?; ALTER VIEW ~v OWNER TO ?; ALTER MATERIALIZED VIEW ~m OWNER TO ?;"
          + " ALTER SEQUENCE ~s OWNER TO ?; ALTER TYPE ~e OWNER TO ?; ALTER SCHEMA #_app OWNER TO ?";
  private static final String JOIN = "; GRANT #_staff TO #_ann";
  private static final String LEAVE = "REVOKE #_staff FROM #_ann";

  enum Way {
    OWN_GRANT(to(GRANT, "#_ann"), to(REVOKE, "#_ann"), false),
    PUBLIC_GRANT(to(GRANT, "PUBLIC"), to(REVOKE, "PUBLIC"), false),
    GRANT_OF_ROLE(to(GRANT, "#_staff") + JOIN, to(REVOKE, "#_staff"), false),
    USAGE_OF_SCHEMA(to(GRANT, "#_ann"), "REVOKE ALL ON SCHEMA #_app FROM PUBLIC, #_ann", false),
    MEMBERSHIP(to(GIVE, "#_staff") + JOIN, LEAVE, true),
    ROLE_THAT_IS_SET(to(GIVE, "#_staff") + JOIN, LEAVE, true),
    MEMBERSHIP_OF_ROLE(
        to(GIVE, "#_bob") + "; GRANT #_bob TO #_staff" + JOIN, "REVOKE #_bob FROM #_staff", true),
    DROPPED_ROLE(to(GIVE, "#_bob") + "; GRANT #_bob TO #_staff" + JOIN, "DROP ROLE #_staff", true),
    OWNERSHIP(to(GIVE, "#_ann"), to(GIVE, "#_bob"), true),
    SUPERUSER("ALTER USER #_ann SUPERUSER", "ALTER USER #_ann NOSUPERUSER", true),
    ROLE_THAT_A_SUPERUSER_SET(
        to(GIVE, "#_staff") + "; ALTER USER #_ann SUPERUSER", "ALTER USER #_ann NOSUPERUSER", true);

    private final String gain;
    private final String loss;
    private final boolean owns;

    Way(String gain, String loss, boolean owns) {
      this.gain = gain;
      this.loss = loss;
      this.owns = owns;
    }
  }

  /** {@code ~} is the schema, and {@code @} a delta. */
  private static final String USES =
      """
      SELECT n FROM ~t WHERE id = 1
      SELECT id FROM ~t WHERE n = 10
      SELECT sum(n) FROM ~t
      SELECT 1 WHERE EXISTS (SELECT 1 FROM ~t)
      SELECT n FROM ~t FOR SYSTEM_TIME AS OF DELTA @ WHERE id = 1
      SELECT n FROM ~t FOR SYSTEM_TIME ALL
      SELECT * FROM changes('~t', @, @)
      SELECT n FROM ~t FOR UPDATE
      SELECT n FROM ~v WHERE id = 1
      TABLE ~m
      TABLE ~s
      EXECUTE named
      EXPLAIN SELECT n FROM ~t
      DECLARE fresh CURSOR WITH HOLD FOR TABLE ~t
      CHECK TABLE ~t
      COPY ~t TO STDOUT
      COPY ~t FROM STDIN
      INSERT INTO ~t VALUES (3, 30)
      INSERT INTO ~t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 0
      UPSERT INTO ~t VALUES (1, 0)
      UPDATE ~t SET n = n + 1
      DELETE FROM ~t WHERE id = 1
      MERGE INTO ~t USING (VALUES (1)) x (k) ON id = k WHEN MATCHED THEN DELETE
      TRUNCATE ~t
      LOCK TABLE ~t
      RESTORE TABLE ~t TO DELTA @
      SELECT nextval('~s')
      SELECT currval('~s')
      SELECT setval('~s', 50)
      CREATE TABLE ~other (id INT PRIMARY KEY) WITH (shards = 1)
      CREATE VIEW ~other AS SELECT 1
      CREATE SEQUENCE ~other
      CREATE TYPE ~other AS ENUM ('a')
      """;

  private static final String OWNERS_USES =
      """
      ALTER TABLE ~t ADD more INT
      ALTER TABLE ~t ADD CHECK (n > 0)
      ALTER TABLE ~t RENAME TO other
      CREATE INDEX ON ~t (n, id)
      COMMENT ON TABLE ~t IS 'mine'
      GRANT SELECT ON ~t TO PUBLIC
      DROP TABLE ~t CASCADE
      CREATE OR REPLACE VIEW ~v AS TABLE ~t
      DROP VIEW ~v
      DROP MATERIALIZED VIEW ~m
      DROP INDEX ~i
      ALTER SEQUENCE ~s RESTART
      DROP SEQUENCE ~s
      ALTER TYPE ~e ADD VALUE 'b'
      DROP TYPE ~e
      DROP SCHEMA #_app CASCADE
      """;

  private final Map<String, PreparedStatement> prepared = new HashMap<>();

  private static String to(String statements, String role) {
    return inSchema(statements.replace("?", role));
  }

  private static String inSchema(String statements) {
    return statements.replace("~", "#_app.");
  }

  @ParameterizedTest
  @EnumSource
  void eachStatementIsRefusedOnceItsRightIsLost(Way way) throws Exception {
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed + way.name().hashCode());
    long delta = createThings();
    List<String> uses =
        new ArrayList<>(
            inSchema(way.owns ? USES + OWNERS_USES : USES)
                .replace("@", Long.toString(delta))
                .replace("#", table)
                .lines()
                .toList());
    one.run(way.gain);
    if (way == Way.ROLE_THAT_IS_SET || way == Way.ROLE_THAT_A_SUPERUSER_SET) {
      ann.run("SET ROLE #_staff");
    }
    ann.run(inSchema("PREPARE named AS TABLE ~t; SELECT nextval('~s')"));
    for (String use : uses) {
      ann.run("BEGIN");
      run(use);
      ann.run("ROLLBACK");
    }
    Collections.shuffle(uses, random);
    one.run(way.loss);
    SoftAssertions all = new SoftAssertions();
    for (String use : uses) {
      boolean inBlock = random.nextBoolean();
      for (int i = 0; i < 2; i++, inBlock = !inBlock) {
        ann.run(inBlock || use.startsWith("LOCK") ? "BEGIN" : "");
        all.assertThat(catchThrowable(() -> run(use)))
            .as("seed %d, %s: %s", seed, way, use)
            .hasFieldOrPropertyWithValue("SQLState", "42501");
        ann.run("ROLLBACK");
      }
    }
    all.assertAll();
    assertThat(one.run(inSchema("SELECT * FROM ~t ORDER BY id"))).isEqualTo("1,10;2,20");
  }

  private long createThings() throws SQLException {
    one.run(
        inSchema(
            """
            CREATE ROLE #_staff; CREATE SCHEMA #_app; GRANT USAGE ON SCHEMA #_app TO PUBLIC;
            CREATE TABLE ~t (id INT PRIMARY KEY, n INT) WITH (shards = 2); CREATE INDEX i ON ~t (n);
            CREATE VIEW ~v AS TABLE ~t; CREATE SEQUENCE ~s CACHE 10; CREATE TYPE ~e AS ENUM ('a')"""));
    one.run(inSchema("CREATE MATERIALIZED VIEW ~m AS SELECT n, count(*) FROM ~t GROUP BY n"));
    return one.commit(inSchema("INSERT INTO ~t VALUES (1, 10), (2, 20)"));
  }

  private void run(String use) throws SQLException, IOException {
    if (use.endsWith("STDOUT")) {
      ann.copies().copyOut(use, new StringWriter());
    } else if (use.endsWith("STDIN")) {
      ann.copies().copyIn(use, new StringReader("3\t30\n"));
    } else {
      PreparedStatement statement = prepared.get(use);
      if (statement == null) {
        statement = ann.connection().prepareStatement(use);
        statement.unwrap(PGStatement.class).setPrepareThreshold(1);
        prepared.put(use, statement);
      }
      statement.execute();
    }
  }
}
