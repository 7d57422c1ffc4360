package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.isochron.testkit.postgres.PostgresPrograms;
import io.isochron.testkit.tools.Tools;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The programs and drivers that people already have work unchanged. */
class ClientsTest extends OnCluster {

  @TempDir private Path folder;

  /** Runs a program that connects to the first gateway, and gives its output if it succeeds. */
  private String run(Map<String, String> more, Path program, String... arguments)
      throws IOException {
    Map<String, String> variables = new HashMap<>(cluster.connection().variables());
    List.of("PGHOST", "PGPORT")
        .forEach(name -> variables.compute(name, (_, all) -> all.split(",", -1)[0]));
    variables.putAll(more);
    return Tools.run(
        folder,
        Stream.concat(Stream.of(program.toString()), Stream.of(arguments)).toList(),
        variables);
  }

  private String psql(String command) throws IOException {
    return run(Map.of(), PostgresPrograms.folder().resolve("psql"), "-X", "-c", command)
        .replaceAll(" +", " ");
  }

  private String script(String name) throws IOException {
    try (InputStream text = getClass().getResourceAsStream(name)) {
      return Files.write(folder.resolve(name), text.readAllBytes()).toString();
    }
  }

  @Test
  void psqlListsAndDescribes() throws Exception {
    first.run(
        "CREATE TABLE parcels (zone VARCHAR(3), id BIGINT, charge DECIMAL(12,2) DEFAULT 0, PRIMARY KEY (id, zone))",
        "CREATE VIEW free_parcels AS SELECT id FROM parcels WHERE charge = 0");
    assertThat(psql("\\dt")).contains("public | parcels | table").doesNotContain("free_", "pg_");
    assertThat(psql("\\dv")).contains("public | free_parcels | view").doesNotContain("table |");
    assertThat(psql("\\d")).contains("parcels | table", "free_parcels | view");
    for (String command : List.of("\\d parcels", "\\d+ parcels")) {
      assertThat(psql(command))
          .containsSubsequence(
              "Table \"public.parcels\"",
              "zone | character varying(3) | | not null |",
              "id | bigint | | not null |",
              "charge | numeric(12,2) | | | 0" + (command.contains("+") ? " |" : "\n"),
              "\"parcels_pkey\" PRIMARY KEY, btree (id, zone)");
    }
    assertThat(psql("\\d+ free_parcels")).contains("id | bigint", "WHERE charge = 0;");
    assertThat(psql("\\d sys.deltas")).contains("committed_at | timestamp with time zone");
    assertThat(psql("\\dt+")).contains("parcels | table");
    assertThat(psql("\\di")).contains("parcels_pkey | index");
    assertThat(psql("\\dn")).contains("public |", "sys |").doesNotContain("pg_catalog");
    assertThat(psql("\\l")).contains(cluster.connection().database() + " |", "UTF8");
    assertThat(psql("\\du")).contains("Superuser");
  }

  @Test
  void pgbenchReadsAndWritesInEveryQueryMode() throws Exception {
    first.run(
        "CREATE TABLE tills (id INTEGER PRIMARY KEY, n INTEGER)",
        "INSERT INTO tills VALUES (1, 0), (2, 0)");
    Files.writeString(
        folder.resolve("till.sql"),
        """
        \\set id random(1, 2)
        SELECT n FROM tills WHERE id = :id \\gset
        BEGIN;
        UPDATE tills SET n = :n + 1 WHERE id = :id;
        END;
        """);
    for (String mode : List.of("simple", "extended", "prepared")) {
      assertThat(
              run(
                  Map.of(),
                  PostgresPrograms.folder().resolve("pgbench"),
                  "-n",
                  "-M",
                  mode,
                  "-t",
                  "10",
                  "-f",
                  "till.sql"))
          .contains("processed: 10/10");
    }
    assertThat(second.number("SELECT sum(n) FROM tills")).isEqualTo(30);
  }

  @Test
  void psycopgWorks() throws Exception {
    run(Map.of(), python(), script("psycopg_client.py"));
    assertThat(second.number("SELECT count(*) FROM python")).isEqualTo(49);
  }

  @Test
  void odbcKeepsEveryRowThatItWasToldIsIn() throws Exception {
    first.run("CREATE TABLE payments (id INTEGER PRIMARY KEY)");
    run(Map.of(), odbcPython(), script("odbc_client.py"));
    assertThat(second.rows("SELECT id FROM payments ORDER BY id")).containsExactly("1", "2", "3");
  }

  /** Downloads do not count against a test's time limit here. */
  @BeforeAll
  static void installClients() throws IOException {
    python();
    odbcPython();
    nodeModules();
  }

  static Path odbcPython() throws IOException {
    return Tools.install("python", "pyodbc", "psqlodbc");
  }

  private static Path nodeModules() throws IOException {
    return Tools.nodeModules("node-postgres", "pg@8.23.1");
  }

  static Path python() throws IOException {
    return Tools.install("python", "psycopg", "psycopg2", "sqlalchemy", "alembic", "django");
  }

  @Test
  void sqlAlchemyConnectsReflectsAndStreams() throws Exception {
    for (String driver : List.of("psycopg", "psycopg2")) {
      run(Map.of(), python(), script("sqlalchemy_client.py"), driver);
      assertThat(second.number("SELECT count(*) FROM alchemy_" + driver)).isEqualTo(3000);
    }
  }

  /** A row of the table that Hibernate is given. */
  @Entity(name = "Booking")
  @Table(name = "bookings")
  static class Booking {
    @Id long id;

    @Column(length = 12)
    String port;

    @Column(precision = 12, scale = 2)
    BigDecimal charge;

    Instant booked;
    UUID token;
  }

  private SessionFactory hibernate() throws SQLException {
    Configuration settings =
        new Configuration()
            .addAnnotatedClass(Booking.class)
            .setProperty("hibernate.hbm2ddl.auto", "validate")
            .setProperty("hibernate.connection.url", first.connection().getMetaData().getURL());
    cluster
        .connection()
        .jdbcProperties()
        .forEach(
            (name, value) ->
                settings.setProperty("hibernate.connection." + name, value.toString()));
    return settings.buildSessionFactory();
  }

  @Test
  void hibernateValidatesASchemaAndKeepsRowsInIt() throws Exception {
    first.run(
        "CREATE TABLE bookings (id BIGINT PRIMARY KEY, port VARCHAR(12), charge DECIMAL(12,2), booked TIMESTAMPTZ)");
    assertThatThrownBy(this::hibernate).hasMessageContaining("missing column [token]");
    first.run("ALTER TABLE bookings ADD COLUMN token UUID");

    try (SessionFactory sessions = hibernate()) {
      Booking booking = new Booking();
      booking.id = 7;
      booking.port = "RTM";
      booking.charge = BigDecimal.TEN;
      booking.booked = Instant.EPOCH;
      booking.token = new UUID(0, 1);
      sessions.inTransaction(session -> session.persist(booking));
      sessions.inTransaction(session -> session.find(Booking.class, 7L).port = "HAM");
      assertThat(sessions.<Booking>fromSession(session -> session.find(Booking.class, 7L)))
          .usingRecursiveComparison()
          .withComparatorForType(BigDecimal::compareTo, BigDecimal.class)
          .ignoringFields("port")
          .isEqualTo(booking);
    }
    assertThat(second.rows("SELECT port FROM bookings")).containsExactly("HAM");
  }

  @Test
  void nodePostgresWorks() throws Exception {
    run(
        Map.of("NODE_PATH", nodeModules().toString()),
        Tools.find("node", "nodejs"),
        script("node_client.js"));
    assertThat(second.number("SELECT count(*) FROM node")).isEqualTo(2);
  }

  @Test
  void aPoolAcrossBothGatewaysReadsItsOwnBatchesAndOutlivesOneOfThem() throws Exception {
    first.run("CREATE TABLE pooled (id INTEGER PRIMARY KEY, round INTEGER)");
    String gateways =
        cluster.connection().gateways().stream()
            .map(Object::toString)
            .collect(Collectors.joining(","));
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(
        "jdbc:postgresql://%s/%s?loadBalanceHosts=true"
            .formatted(gateways, cluster.connection().database()));
    config.setDataSourceProperties(cluster.connection().jdbcProperties());
    config.setMaximumPoolSize(6);
    try (HikariDataSource pool = new HikariDataSource(config)) {
      for (int round = 0; round < 6; round++) {
        if (round == 3) {
          cluster.kill("gateway-2");
          // The pool tests only those connections that have been idle for half a second.
          Thread.sleep(600);
        }
        try (Client writer = new Client(pool.getConnection());
            Client reader = new Client(pool.getConnection())) {
          long before = reader.number("SELECT read_delta()");
          writeBatch(writer.connection(), round);
          assertThat(
                  reader.rows("SELECT read_delta(), count(*) FROM pooled WHERE round = ?", round))
              .containsExactly(before + 1 + ",200");
        }
      }
    } finally {
      cluster.start("gateway-2");
      cluster.awaitServing("gateway-2");
    }
  }

  private static void writeBatch(Connection connection, int round) throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement upsert =
        connection.prepareStatement("UPSERT INTO pooled VALUES (?, ?)")) {
      for (int id = 0; id < 200; id++) {
        upsert.setInt(1, id);
        upsert.setInt(2, round);
        upsert.addBatch();
      }
      assertThat(upsert.executeBatch()).containsOnly(1);
    }
    connection.commit();
  }

  @Test
  void aTimeoutOrACancelStopsAQueryOrAChangeAndLeavesTheSessionUsable() throws Exception {
    first.run("CREATE TABLE slow (id BIGINT PRIMARY KEY)", "INSERT INTO slow VALUES (1)");
    String endless =
        "SELECT count(*) FROM generate_series(1, 1000000000000) b WHERE b + (SELECT max(id) FROM slow) < 0";
    first.run("SET statement_timeout = '200ms'");
    for (String sql : List.of(endless, "INSERT INTO slow " + endless)) {
      assertThat((Throwable) first.refusal("57014", sql)).hasMessageContaining("statement timeout");
    }
    assertThatThrownBy(() -> first.copyOut("(" + endless + ")"))
        .hasMessageContaining("statement timeout");
    first.run("RESET statement_timeout");
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<SQLException> refusal = thread.submit(() -> first.refusal("57014", endless));
      while (!refusal.isDone()) {
        first.connection().unwrap(PGConnection.class).cancelQuery();
        Thread.sleep(100);
      }
      assertThat((Throwable) refusal.get()).hasMessageContaining("user request");
    }
    second.run("INSERT INTO slow VALUES (2)");
    assertThat(first.rows("SELECT id FROM slow ORDER BY id")).containsExactly("1", "2");
  }

  /** These are the statements that Spark 4 sends for the example in docs/clients.md. */
  @Test
  void sparksPartitionsTogetherReadOneDeltaOnce() throws Exception {
    first.run("CREATE TABLE spread (id BIGINT PRIMARY KEY, note TEXT)");
    long delta = first.commit("UPSERT INTO spread SELECT i, 'old' FROM generate_series(1, 3000) i");
    first.run("UPDATE spread SET note = 'new'");
    String source = "(SELECT *, sys_shard FROM spread FOR SYSTEM_TIME AS OF DELTA " + delta + ") t";
    assertThat(first.rows("SELECT * FROM " + source + " WHERE 1=0")).isEmpty();
    first.connection().setAutoCommit(false);
    List<Long> ids = new ArrayList<>();
    for (String shards :
        List.of(
            "\"sys_shard\" < 16 or \"sys_shard\" is null",
            "\"sys_shard\" >= 16 AND \"sys_shard\" < 32",
            "\"sys_shard\" >= 32 AND \"sys_shard\" < 48",
            "\"sys_shard\" >= 48")) {
      try (Statement select = first.connection().createStatement()) {
        select.setFetchSize(100);
        ResultSet rows =
            select.executeQuery(
                "SELECT \"id\" FROM %s WHERE ((\"note\" IS NOT NULL) AND (\"note\" = 'old')) AND (%s)"
                    .formatted(source, shards));
        while (rows.next()) {
          ids.add(rows.getLong(1));
        }
      }
      first.connection().commit();
    }
    assertThat(ids.stream().sorted())
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 3000).boxed().toList());
  }

  /** {@code -Drows=50000000 -Dwidth=8} makes the table long and narrow. */
  @Test
  void aGatewayExportsATableLargerThanItsMemory() throws Exception {
    long rows = Long.getLong("rows", 400_000);
    first.run(
        "CREATE TABLE large (id BIGINT PRIMARY KEY, note TEXT) WITH (engines = 'column,analytic')",
        "UPSERT INTO large SELECT i, repeat('x', %d) || i FROM generate_series(1, %d) i"
            .formatted(Integer.getInteger("width", 1000), rows));
    cluster.kill("gateway-2");
    cluster.configure("gateway-2", node -> node.withMemoryMb(256L));
    cluster.start("gateway-2");
    cluster.awaitServing("gateway-2");
    try (Client small = connectTo(1)) {
      small.run("SET max_wait = '10min'");
      assertThat(small.copies().copyOut("COPY large TO STDOUT", OutputStream.nullOutputStream()))
          .isEqualTo(rows);
    }
  }
}
