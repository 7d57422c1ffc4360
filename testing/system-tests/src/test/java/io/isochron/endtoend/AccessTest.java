package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.NodeConfig;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Credentials;
import io.isochron.rpc.NettyNetwork;
import io.isochron.sql.statement.Alteration;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statements;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Nothing can be done without the right to it, and no port used without a credential. */
class AccessTest extends OnCluster {
  private static final String PASSWORD = "a-password-that-no-file-holds";

  /** Each has the rights on {@code t} and {@code v} of those before, and more. */
  private static final List<String> RANKS =
      List.of("anyone", "reader", "writer", "keeper", "chief");

  /** In an order in which they can run, statements and the lowest rank that may run each. */
  private static final String STATEMENTS =
      """
      anyone BEGIN
      anyone SET TRANSACTION READ ONLY
      anyone ROLLBACK
      anyone COMMIT
      anyone SET max_wait = '60s'
      anyone RESET delta
      anyone SHOW delta
      anyone DEALLOCATE ALL
      anyone DISCARD TEMP
      anyone DISCARD PLANS
      anyone DISCARD SEQUENCES
      anyone UNLISTEN *
      anyone BEGIN; SAVEPOINT s; ROLLBACK TO s; RELEASE s; COMMIT
      anyone CREATE EXTENSION pgcrypto
      anyone GRANT CONNECT ON DATABASE isochron TO PUBLIC
      anyone BEGIN; SET TRANSACTION SNAPSHOT '#'; COMMIT
      anyone VACUUM ANALYZE t
      anyone ALTER USER CURRENT_USER SET max_wait = '60s'
      reader PREPARE p AS TABLE t; EXECUTE p
      reader BEGIN; LOCK TABLE t IN ACCESS SHARE MODE; COMMIT
      keeper COMMENT ON COLUMN t.n IS 'a number'
      chief  GRANT anyone TO chief
      chief  SET ROLE chief
      chief  ALTER DEFAULT PRIVILEGES FOR ROLE chief GRANT SELECT ON TABLES TO reader
      reader SELECT * FROM t
      reader SELECT n FROM t WHERE id = 1
      reader SELECT (SELECT max(n) FROM t)
      reader WITH hidden AS (TABLE t) SELECT 1 UNION SELECT n FROM hidden
      reader SELECT * FROM t FOR SYSTEM_TIME AS OF DELTA # WHERE id = 1
      reader SELECT * FROM t FOR SYSTEM_TIME AS OF TIMESTAMPTZ '@'
      reader SELECT * FROM t FOR SYSTEM_TIME ALL
      reader SELECT * FROM changes('t', 0, #)
      reader SELECT * FROM gone FOR SYSTEM_TIME AS OF DELTA #
      reader SELECT sys_old_n FROM each_change('t', 0, #)
      reader SELECT sys_to FROM each_version('t', 0, #)
      reader SELECT table_origin('t')
      anyone SELECT await_delta_after(0)
      reader CREATE CONSUMER c FOR TABLE t
      reader PEEK CONSUMER c
      reader ALTER CONSUMER c ADVANCE TO DELTA #
      reader DROP CONSUMER c
      keeper CREATE CONSUMER slow FOR TABLE t WITH (max_lag = '1 year')
      keeper DROP CONSUMER slow
      reader TABLE v
      reader BEGIN; DECLARE c CURSOR FOR TABLE t; FETCH 1 FROM c; CLOSE c; COMMIT
      reader EXPLAIN TABLE t
      reader EXPLAIN ANALYZE TABLE t
      reader CHECK TABLE t
      reader CHECK TABLE gone AS OF DELTA #
      reader COPY t TO STDOUT
      reader COPY (TABLE v) TO STDOUT
      reader UPSERT INTO common SELECT id FROM t
      reader DELETE FROM common WHERE id IN (SELECT n FROM t)
      writer INSERT INTO t VALUES (2, 20)
      writer UPSERT INTO t VALUES (3, 30)
      writer UPDATE t SET n = 0 WHERE id = 1
      writer DELETE FROM t WHERE id = 2
      writer MERGE INTO t USING common c ON c.id = t.id WHEN MATCHED THEN UPDATE SET n = 1
      reader MERGE INTO common c USING t ON c.id = t.id WHEN MATCHED THEN DELETE
      reader DELETE FROM common c USING t WHERE c.id = t.id
      writer EXPLAIN DELETE FROM t
      writer COPY t FROM STDIN
      writer BEGIN; LOCK TABLE t; COMMIT
      writer BEGIN; SELECT * FROM t FOR UPDATE; COMMIT
      writer TRUNCATE t
      writer RESTORE TABLE t TO DELTA #
      writer REVERT DELTA #
      keeper CREATE TABLE made (id INT PRIMARY KEY)
      keeper CREATE SCHEMA own
      keeper ALTER SCHEMA own OWNER TO keeper
      keeper DROP SCHEMA own
      keeper CREATE TABLE copied AS TABLE t
      keeper CREATE INDEX by_n ON t (n)
      keeper ALTER INDEX by_n RENAME TO on_n
      keeper DROP INDEX on_n
      keeper CREATE UNIQUE INDEX by_both ON t (n, id)
      keeper DROP INDEX by_both
      keeper ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0)
      keeper ALTER TABLE t DROP CONSTRAINT positive
      anyone SET CONSTRAINTS ALL DEFERRED
      keeper CREATE SEQUENCE numbers
      keeper GRANT USAGE ON SEQUENCE numbers TO writer
      writer SELECT nextval('numbers')
      keeper SELECT setval('numbers', 5)
      keeper ALTER SEQUENCE numbers RESTART
      keeper DROP SEQUENCE numbers
      keeper CREATE VIEW shown AS SELECT 1
      keeper CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE n > 0
      keeper DROP VIEW v
      keeper CREATE MATERIALIZED VIEW totals AS SELECT sum(n) FROM t
      keeper REFRESH MATERIALIZED VIEW totals
      keeper DROP MATERIALIZED VIEW totals
      anyone CREATE TEMP TABLE scratch (LIKE common)
      reader CREATE TEMP TABLE alike (LIKE t)
      keeper ALTER TABLE t ADD COLUMN extra INT
      keeper ALTER TABLE t RENAME COLUMN extra TO more
      keeper ALTER TABLE t ALTER more TYPE BIGINT
      keeper ALTER TABLE t ALTER more DROP NOT NULL
      keeper ALTER TABLE t DROP COLUMN more
      keeper CREATE TYPE mood AS ENUM ('calm')
      keeper ALTER TYPE mood ADD VALUE 'cross'
      keeper DROP TYPE mood
      keeper BEGIN; ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t; COMMIT
      keeper ALTER TABLE t SET (engines = 'row,column,memory', hot_history = '7 days')
      keeper ALTER TABLE t RESET (hot_history)
      keeper ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA #
      keeper CREATE TAG kept FOR TABLE t
      keeper DROP TAG kept
      keeper CREATE TAG closed FOR TABLE sealable SEALED
      reader VERIFY TAG closed DIGEST 'RECEIPT'
      chief  CREATE TAG everything
      chief  DROP TAG everything
      keeper ALTER TABLE t TRUNCATE HISTORY BEFORE DELTA #
      keeper GRANT SELECT ON t TO reader
      keeper REVOKE SELECT ON t FROM anyone
      keeper ALTER TABLE t OWNER TO keeper
      keeper ALTER TABLE t OWNER TO keeper, RESET (hot_history)
      keeper DROP TABLE gone PURGE
      keeper DROP TABLE t
      chief  GRANT CREATE ON SCHEMA public TO reader
      chief  CREATE USER guest
      chief  ALTER USER guest PASSWORD 'x'
      chief  ALTER ROLE guest LIMIT (reports = 1)
      chief  DROP USER guest
      """;

  private static Stream<List<String>> statements() {
    return STATEMENTS.lines().map(line -> List.of(line.split(" +", 2)));
  }

  @Test
  void everyKindOfStatementHasItsRuleAbove() {
    Set<Class<?>> tried = new HashSet<>();
    for (List<String> line : statements().toList()) {
      for (Statement statement :
          Statements.parse(line.getLast().replace('#', '1').replace("RECEIPT", "0".repeat(64)))) {
        tried.add(statement.getClass());
        if (statement instanceof Statement.AlterTable alter) {
          alter.alterations().forEach(change -> tried.add(change.getClass()));
        }
      }
    }
    assertThat(tried)
        .containsAll(Stream.concat(kinds(Statement.class), kinds(Alteration.class)).toList());
  }

  private static Stream<Class<?>> kinds(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(AccessTest::kinds)
        : Stream.of(type);
  }

  @Test
  void eachStatementIsRefusedToEveryUserWithoutItsRight() throws Exception {
    for (String rank : RANKS) {
      first.run("CREATE USER %s PASSWORD '%s'".formatted(rank, PASSWORD));
    }
    long delta =
        first.commit(
            "CREATE TABLE t (id INT PRIMARY KEY, n INT)",
            "CREATE TABLE gone (id INT PRIMARY KEY)",
            "CREATE TABLE common (id INT PRIMARY KEY)",
            "CREATE TABLE sealable (id INT PRIMARY KEY)",
            "CREATE VIEW v AS SELECT id FROM t",
            "INSERT INTO t VALUES (1, 10)");
    String time = first.rows("SELECT max(committed_at) FROM sys.deltas").getFirst();
    first.run(
        "GRANT ALL ON common TO PUBLIC",
        "GRANT SELECT ON t, gone, v, sealable TO reader, writer",
        "GRANT WRITE ON t, gone TO writer",
        "GRANT OWNER ON t, gone, v, sealable TO keeper",
        "GRANT CREATE ON SCHEMA public TO keeper",
        "ALTER USER chief SUPERUSER",
        "DROP TABLE gone");
    List<Client> users = new ArrayList<>();
    try {
      for (String rank : RANKS) {
        users.add(logIn(rank, PASSWORD, users.size() % 2));
      }
      for (List<String> line : statements().toList()) {
        String receipt =
            String.join("", first.rows("SELECT digest FROM sys.tags WHERE name = 'closed'"));
        String sql =
            line.getLast()
                .replace("#", Long.toString(delta))
                .replace("@", time)
                .replace("RECEIPT", receipt);
        int rank = RANKS.indexOf(line.getFirst());
        for (Client user : users.subList(0, rank)) {
          assertRefused("42501", sql, () -> run(user, sql));
          user.run("ROLLBACK");
        }
        run(users.get(rank), sql);
      }
    } finally {
      for (Client user : users) {
        user.close();
      }
    }
  }

  private static void run(Client user, String sql) throws SQLException, IOException {
    if (sql.endsWith(" TO STDOUT")) {
      user.copyOut(sql.replaceAll("^COPY | TO STDOUT", ""));
    } else if (sql.endsWith(" FROM STDIN")) {
      user.copyIn("t", "4,40\n");
    } else {
      user.run(sql);
    }
  }

  @Test
  void usersOutliveARestartAndNoFileHoldsTheirPasswords() throws Exception {
    first.run(
        "CREATE USER lasting PASSWORD '" + PASSWORD + "'",
        "CREATE TABLE ledger (id INT PRIMARY KEY)",
        "GRANT SELECT ON ledger TO lasting");
    first.refusal("42710", "CREATE USER lasting PASSWORD '" + PASSWORD + "'");
    cluster.down();
    try (Stream<Path> files = Files.walk(cluster.folder())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String text = Files.readString(file, ISO_8859_1);
        assertThat(text.contains(PASSWORD)).as("the password is in %s", file).isFalse();
        assertThat(file.endsWith("node.log") && text.contains("SCRAM-SHA-256$"))
            .as("a verifier is in %s", file)
            .isFalse();
      }
    }
    cluster.up();
    try (Client lasting = logIn("lasting", PASSWORD, 1)) {
      assertThat(lasting.rows("TABLE ledger")).isEmpty();
      lasting.refusal("42501", "TRUNCATE ledger");
    }
  }

  @Test
  void everyPortOfEveryNodeNeedsACredential() throws Exception {
    CompletableFuture<Throwable> halted = new CompletableFuture<>();
    Credentials guess = new Credentials("gateway-1", new byte[32], null);
    try (NettyNetwork stranger = new NettyNetwork(guess, 1, 1, halted::complete)) {
      for (NodeConfig node : cluster.config().nodes()) {
        for (NodeConfig.Port port : node.ports().toList()) {
          String address = port.address().toString();
          if (port.equals(node.sql())) {
            refusesSql(cluster.connection().gateways().indexOf(port.address()));
          } else if (port.equals(node.http())) {
            refusesHttp(address, node.sql() != null);
          } else {
            var call =
                stranger.call(address, CatalogMethods.LAST_SEEN, Done.DONE, Duration.ofMinutes(1));
            assertThatThrownBy(() -> Futures.join(call))
                .hasMessageContaining("same cluster secret");
          }
        }
      }
    }
    assertThat(halted).isNotDone();
  }

  private void refusesSql(int gateway) throws SQLException {
    first.run("CREATE USER silent_" + gateway);
    for (String user : List.of("isochron", "unknown", "public", "silent_" + gateway)) {
      assertRefused("28P01", user, () -> logIn(user, "guess", gateway));
      assertThatThrownBy(() -> logIn(user, "", gateway)).isInstanceOf(SQLException.class);
    }
  }

  private static void refusesHttp(String address, boolean hasConsole) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (String path : List.of("/metrics", "/ready", "/api/overview")) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create("http://" + address + path)).build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .as(address + path)
            .isEqualTo(hasConsole || !path.startsWith("/api") ? 401 : 404);
      }
    }
  }

  private Client logIn(String user, String password, int gateway) throws SQLException {
    Map<String, String> variables = new HashMap<>(cluster.connection().variables());
    variables.putAll(Map.of("PGUSER", user, "PGPASSWORD", password));
    return new Client(ConnectionSettings.of(variables).connect(gateway));
  }

  private static void assertRefused(String state, String what, ThrowingCallable action) {
    assertThatThrownBy(action, "%s", what)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as("%s: %s", what, e).isEqualTo(state));
  }
}
