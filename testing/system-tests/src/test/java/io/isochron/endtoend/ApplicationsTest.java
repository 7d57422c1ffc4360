package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.rpc.Address;
import io.isochron.testkit.postgres.PostgresPrograms;
import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import liquibase.command.CommandScope;
import liquibase.exception.CommandExecutionException;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.flywaydb.core.api.output.MigrateResult;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Migration tools, ORMs and PostgreSQL's own programs run unchanged, each as a user who has only
 * the defaults of docs/applications.md.
 */
class ApplicationsTest extends OnCluster {
  @TempDir private Path folder;

  @BeforeAll
  static void installApplications() throws Exception {
    ClientsTest.installClients();
    TrinoServer.home();
  }

  private Application application(String name) throws SQLException {
    return Application.create(first, cluster.connection().gateways().getFirst(), name);
  }

  private String resource(String name) throws URISyntaxException {
    return Path.of(getClass().getResource(name).toURI()).toString();
  }

  private static Path postgres(String program) throws IOException {
    return PostgresPrograms.folder().resolve(program);
  }

  /** What each tool's three good migrations leave, with no trace of its fourth. */
  private static void assertMigrated(Application app) throws SQLException {
    try (Client client = app.connect()) {
      assertThat(
              client.rows(
                  "SELECT name, total, currency FROM invoice JOIN customer c ON c.id = customer_id ORDER BY 1"))
          .containsExactly("Ada,10.00,EUR", "Bo,20.00,EUR");
      assertThat(client.rows("SELECT obj_description('customer'::regclass)"))
          .containsExactly("Who is billed");
      client.refusal("42P01", "SELECT * FROM leftover");
      client.refusal("42703", "SELECT leftover FROM invoice");
      assertThat(
              client.number("INSERT INTO customer (name) VALUES (repeat('x', 200)) RETURNING id"))
          .isGreaterThan(2);
      assertThat(client.rows("SELECT * FROM pg_locks")).isEmpty();
    }
  }

  private void assertEdited(Application app) throws SQLException {
    assertThat(
            second.rowsOfEveryEngine(
                "SELECT total FROM %s.invoice ORDER BY id".formatted(app.user())))
        .containsExactly("50.00", "20.00");
  }

  private static Flyway flyway(Application app, String target) {
    return Flyway.configure()
        .dataSource(app.url(), app.user(), app.password())
        .locations("io/isochron/endtoend/flyway")
        .cleanDisabled(false)
        .target(target)
        .load();
  }

  @Test
  void flywayMigratesOnceFromTwoGatewaysAndAFailedMigrationLeavesNothing() throws Exception {
    Application app = application("flyway");
    Application twin =
        new Application(
            cluster.connection().gateways().getLast(), app.database(), app.user(), app.password());
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<MigrateResult> other = thread.submit(flyway(twin, "3")::migrate);
      assertThat(flyway(app, "3").migrate().migrationsExecuted + other.get().migrationsExecuted)
          .isEqualTo(3);
    }
    Flyway flyway = flyway(app, "4");
    assertThatThrownBy(flyway::migrate)
        .isInstanceOf(FlywayException.class)
        .hasMessageContaining("23505");
    assertThat(flyway.info().pending()).hasSize(1);
    assertMigrated(app);
    flyway.clean();
    assertThat(
            first.rows("SELECT relname FROM pg_class WHERE relnamespace = 'flyway'::regnamespace"))
        .isEmpty();
  }

  private static void liquibase(Application app, int changeSets) throws CommandExecutionException {
    System.setProperty("liquibase.analytics.enabled", "false");
    new CommandScope("updateCount")
        .addArgumentValue("count", changeSets)
        .addArgumentValue("changelogFile", "io/isochron/endtoend/liquibase.yaml")
        .addArgumentValue("url", app.url())
        .addArgumentValue("username", app.user())
        .addArgumentValue("password", app.password())
        .execute();
  }

  @Test
  void liquibaseMigratesAndAFailedChangeSetLeavesNothing() throws Exception {
    Application app = application("liquibase");
    liquibase(app, 1);
    liquibase(app, 2);
    assertThatThrownBy(() -> liquibase(app, 1)).hasMessageContaining("duplicate key");
    assertThat(second.rows("SELECT id FROM liquibase.databasechangelog ORDER BY orderexecuted"))
        .containsExactly("customers", "invoices", "currencies");
    assertThat(second.rows("SELECT id FROM liquibase.databasechangeloglock WHERE locked"))
        .isEmpty();
    assertMigrated(app);
  }

  @Test
  void alembicMigratesFindsNoDifferenceAndAFailedRevisionLeavesNothing() throws Exception {
    Application app = application("alembic");
    app.run(folder, ClientsTest.python(), resource("alembic_migrations.py"));
    assertMigrated(app);
  }

  @Test
  void hibernateFlushesNestsAndLocks() throws Exception {
    Application app = application("hibernate");
    HibernateService.run(app);
    assertEdited(app);
  }

  @Test
  void sqlAlchemyFlushesNestsAndLocks() throws Exception {
    Application app = application("sqlalchemy");
    app.run(folder, ClientsTest.python(), resource("sqlalchemy_orm.py"));
    assertEdited(app);
  }

  @Test
  void djangoMigratesNestsAndLocks() throws Exception {
    Application app = application("django");
    app.run(folder, ClientsTest.python(), resource("django_orm.py"));
    assertEdited(app);
  }

  @Test
  void odbcDescribesTablesPagesAndLocks() throws Exception {
    Application app = application("odbc");
    app.run(folder, ClientsTest.odbcPython(), resource("odbc_application.py"));
    assertEdited(app);
  }

  @Test
  void pgbenchsBalancesAddUpAfterNodesAreKilled() throws Exception {
    Application app = application("bank");
    Application doomed =
        new Application(
            cluster.connection().gateways().getLast(), app.database(), app.user(), app.password());
    first.run("ALTER USER bank SET max_wait = '5min'");
    app.run(folder, postgres("pgbench"), "-i");
    String leader = first.rows("SELECT name FROM sys.nodes WHERE is_leader").getFirst();
    List<String> victims = List.of("memory-1", leader, "gateway-2");
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Client bank = app.connect()) {
      Future<String> cutOff =
          threads.submit(
              () -> doomed.run(folder, postgres("pgbench"), "-n", "-c2", "-t100000", "-Mprepared"));
      try {
        while (!cutOff.isDone() && bank.number("SELECT count(*) FROM pgbench_history") < 10) {
          Thread.sleep(50);
        }
        Future<String> survivor =
            threads.submit(() -> app.run(folder, postgres("pgbench"), "-n", "-c4", "-t25"));
        for (String victim : victims) {
          Thread.sleep(300);
          cluster.kill(victim);
        }
        assertThat(survivor.get()).contains("processed: 100/100");
      } finally {
        victims.forEach(cluster::kill);
        victims.forEach(cluster::start);
        victims.forEach(cluster::awaitServing);
      }
      assertThatThrownBy(cutOff::get).hasMessageContaining("perhaps the backend died");
      assertThat(bank.number("SELECT count(*) FROM pgbench_history")).isGreaterThanOrEqualTo(110);
      List<String> moved = bank.rowsOfEveryEngine("SELECT sum(delta) FROM pgbench_history");
      for (String table : List.of("accounts", "tellers", "branches")) {
        assertThat(
                bank.rowsOfEveryEngine(
                    "SELECT sum(%cbalance) FROM pgbench_%s".formatted(table.charAt(0), table)))
            .isEqualTo(moved);
      }
    }
    assertThat(app.run(folder, postgres("pgbench")))
        .contains("processed: 10/10")
        .doesNotContain("error");
  }

  @Test
  void anAdvisoryLockPassesOnWhenItsGatewayIsPausedOrKilled() throws Exception {
    first.run("CREATE TABLE guarded (id INT PRIMARY KEY)");
    second.run("SELECT pg_advisory_lock(7)", "INSERT INTO guarded VALUES (1)");
    assertThat(first.rows("SELECT pg_try_advisory_lock(7)")).containsExactly("f");
    String pid = cluster.pids().get("gateway-2").toString();
    Tools.run(folder, List.of("kill", "-STOP", pid));
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<Long> late = thread.submit(() -> second.commit("INSERT INTO guarded VALUES (2)"));
      try {
        first.run("SELECT pg_advisory_xact_lock(7)");
      } finally {
        Tools.run(folder, List.of("kill", "-CONT", pid));
      }
      assertThatThrownBy(late::get).hasCauseInstanceOf(SQLException.class);
    }
    try (Client doomed = connectTo(1)) {
      doomed.run("SELECT pg_advisory_lock(7)");
      cluster.kill("gateway-2");
      first.run("SELECT pg_advisory_xact_lock(7)");
    } finally {
      cluster.start("gateway-2");
      cluster.awaitServing("gateway-2");
    }
    assertThat(first.rows("SELECT id FROM guarded")).containsExactly("1");
  }

  /** A PostgreSQL that has invoicing.sql in the schema of a user like the application's. */
  private Application invoicing(PostgresServer server, Application like) throws Exception {
    try (Client admin = new Client(server.connect())) {
      admin.run(
          "CREATE USER %s SUPERUSER PASSWORD '%s'".formatted(like.user(), like.password()),
          "CREATE SCHEMA AUTHORIZATION " + like.user());
      Application app =
          new Application(
              new Address("127.0.0.1", (int) admin.number("SELECT inet_server_port()")),
              "postgres",
              like.user(),
              like.password());
      psql(app, resource("invoicing.sql"));
      return app;
    }
  }

  private void psql(Application app, String file) throws IOException {
    app.run(folder, postgres("psql"), "-X", "-vON_ERROR_STOP=1", "-f", file);
  }

  private static List<String> invoicingRows(Application app, String schema) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Client client = app.connect()) {
      for (String table : List.of("currency", "customer", "invoice", "line", "log", "debts")) {
        client.rows("SELECT * FROM %s.%s".formatted(schema, table)).stream()
            .sorted()
            .forEach(rows::add);
      }
    }
    return rows;
  }

  @Test
  void pgDumpCarriesASchemaAndItsRowsInAndBackOut() throws Exception {
    Application app = application("dumped");
    first.run("DROP SCHEMA dumped", "ALTER USER dumped SUPERUSER");
    try (PostgresServer server = new PostgresServer()) {
      Application origin = invoicing(server, app);
      List<String> rows = invoicingRows(origin, "dumped");
      List<String> shape = shape(origin);
      origin.run(folder, postgres("pg_dump"), "-f", "in.sql");
      psql(app, "in.sql");
      assertThat(invoicingRows(app, "dumped")).hasSize(8009).isEqualTo(rows);
      assertThat(shape(app)).isEqualTo(shape);

      app.run(folder, postgres("pg_dump"), "--schema=dumped", "--clean", "-f", "out.sql");
      psql(origin, "out.sql");
      assertThat(invoicingRows(origin, "dumped")).isEqualTo(rows);
      assertThat(shape(origin)).isEqualTo(shape);
      for (Application side : List.of(app, origin)) {
        try (Client client = side.connect()) {
          assertThat(
                  client.rows(
                      "INSERT INTO invoice (customer_id, currency) VALUES (1, 'NOK') RETURNING id, number, status, total"))
              .containsExactly("5001,55000,draft,0.00");
          client.refusal("23514", "UPDATE invoice SET status = 'lost' WHERE id = 1");
        }
      }
    }
  }

  /** What the catalogs say of the user's schema, as far as PostgreSQL's must say the same. */
  private static List<String> shape(Application app) throws SQLException {
    List<String> facts = new ArrayList<>();
    try (Client client = app.connect()) {
      for (String query :
          List.of(
              "SELECT table_name, column_name, ordinal_position, data_type, is_nullable, character_maximum_length, numeric_precision, numeric_scale, datetime_precision, identity_generation, column_default IS NULL FROM information_schema.columns WHERE table_schema = current_user AND table_name <> 'debts'",
              "SELECT conname, contype, conkey, confkey, CASE WHEN contype <> 'c' THEN pg_get_constraintdef(oid) END FROM pg_constraint WHERE connamespace = 'dumped'::regnamespace AND contype <> 'n'",
              "SELECT indexdef FROM pg_indexes WHERE schemaname = current_user",
              "SELECT sequencename, start_value, increment_by, max_value, last_value FROM pg_sequences WHERE schemaname = current_user",
              "SELECT relname, objsubid, description FROM pg_description JOIN pg_class c ON c.oid = objoid WHERE relnamespace = 'dumped'::regnamespace")) {
        client.rows(query).stream().sorted().forEach(facts::add);
      }
    }
    return facts;
  }

  @Test
  void postgresFdwImportsASchemaReadsAndWrites() throws Exception {
    Application app = application("fdw");
    psql(app, resource("invoicing.sql"));
    try (PostgresServer server = new PostgresServer()) {
      Application local = invoicing(server, app);
      try (Client client = local.connect()) {
        client.run(
            "CREATE EXTENSION postgres_fdw",
            "CREATE SERVER isochron FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '%s', port '%d', dbname '%s')"
                .formatted(app.server().host(), app.server().port(), app.database()),
            "CREATE USER MAPPING FOR fdw SERVER isochron OPTIONS (user 'fdw', password '%s')"
                .formatted(app.password()),
            "CREATE SCHEMA remote",
            "IMPORT FOREIGN SCHEMA fdw FROM SERVER isochron INTO remote");
        assertThat(invoicingRows(local, "remote")).isEqualTo(invoicingRows(app, "fdw"));
        assertThat(
                client.rows(
                    "SELECT \"Name\", sum(total) FROM remote.invoice JOIN remote.customer c ON c.id = customer_id WHERE currency = 'EUR' GROUP BY 1 ORDER BY 1"))
            .isEqualTo(client.rows("SELECT * FROM debts ORDER BY 1"));
        client.run(
            "ANALYZE remote.currency",
            "BEGIN",
            "INSERT INTO remote.currency VALUES ('SEK', 'Krona')",
            "SAVEPOINT s",
            "UPDATE remote.currency SET name = ''",
            "ROLLBACK TO s",
            "UPDATE remote.currency SET name = 'Euro' WHERE code = 'EUR'",
            "DELETE FROM remote.currency WHERE code = 'NOK'",
            "COMMIT");
      }
    }
    assertThat(second.rows("SELECT * FROM fdw.currency ORDER BY 1"))
        .containsExactly("EUR,Euro", "SEK,Krona");
  }

  @Test
  void trinoListsReadsAndWrites() throws Exception {
    Application app = application("trino");
    psql(app, resource("invoicing.sql"));
    try (TrinoServer server = new TrinoServer(app, folder);
        Client trino = server.connect()) {
      assertThat(trino.rows("SHOW TABLES"))
          .containsExactly("currency", "customer", "debts", "invoice", "line", "log", "unpaid");
      assertThat(
              trino.rows(
                  "SELECT c.name, sum(total) FROM invoice JOIN customer c ON c.id = customer_id WHERE status = 'draft' GROUP BY 1 ORDER BY 1"))
          .isEqualTo(first.rows("SELECT * FROM trino.debts ORDER BY 1"));
      assertThat(trino.rows("SELECT id FROM invoice WHERE total < 100 ORDER BY total DESC LIMIT 2"))
          .containsExactly("79", "78");
      trino.run(
          "CREATE TABLE totals AS SELECT customer_id, sum(total) AS total FROM invoice GROUP BY 1",
          "INSERT INTO currency VALUES ('SEK', 'Krona')",
          "DELETE FROM currency WHERE name = 'Krone'");
    }
    assertThat(second.rows("SELECT * FROM trino.totals ORDER BY 1"))
        .containsExactly("1,7815625.00", "2,7812500.00");
    assertThat(second.rows("SELECT code FROM trino.currency ORDER BY 1"))
        .containsExactly("EUR", "SEK");
  }
}
