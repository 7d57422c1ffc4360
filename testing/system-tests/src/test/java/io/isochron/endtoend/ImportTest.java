package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.testkit.postgres.PostgresServer;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code import} from a real PostgreSQL, whose own settings would print values otherwise. */
class ImportTest extends OnCluster {
  private static final String ODD = "tms.\"Odd\"\";DROP TABLE x; {fn a} ? %s $1 \\\"";

  private PostgresServer postgres;
  private Client source;
  private String password;
  private int port;

  @BeforeAll
  void startPostgres() throws Exception {
    postgres = new PostgresServer();
    source = new Client(postgres.connect());
    URI url = URI.create(postgres.url());
    password = url.getUserInfo().split(":", 2)[1];
    port = url.getPort();
    try (InputStream in = requireNonNull(getClass().getResourceAsStream("/import/source.sql"))) {
      source.run(new String(in.readAllBytes(), UTF_8), "RESET search_path");
    }
    for (String setting :
        List.of(
            "DateStyle = 'SQL, DMY'",
            "IntervalStyle = sql_standard",
            "extra_float_digits = -5",
            "bytea_output = escape",
            "TimeZone = 'Asia/Kathmandu'",
            "client_encoding = LATIN1",
            "standard_conforming_strings = off",
            "quote_all_identifiers = on",
            "idle_in_transaction_session_timeout = 100",
            "search_path = tms")) {
      source.run("ALTER DATABASE postgres SET " + setting);
    }
  }

  @AfterAll
  void stopPostgres() throws SQLException {
    source.close();
    postgres.close();
  }

  private ProcessBuilder command(String user, String schema, String... more) {
    return commandFor("postgres", user, schema, more);
  }

  private ProcessBuilder commandFor(String database, String user, String schema, String... more) {
    List<String> arguments = new ArrayList<>(List.of("import", "--schema", schema, "--from"));
    arguments.add("postgres://%s@127.0.0.1:%s/%s".formatted(user, port, database));
    arguments.addAll(List.of(more));
    ProcessBuilder builder = Run.builder(cluster.folder(), ".", arguments.toArray(String[]::new));
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("PGPASSWORD", password);
    return builder;
  }

  private Run run(String schema, String... more) throws Exception {
    return Run.of(command("postgres", schema, more));
  }

  private static Run outcome(Process process) throws Exception {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), output);
  }

  private static void await(Process process, Callable<Boolean> moment) throws Exception {
    while (!moment.call()) {
      assertThat(process.isAlive() ? "" : outcome(process).output()).isEmpty();
      Thread.sleep(5);
    }
  }

  /** The gateway of the write that has a table, and has rows. */
  private List<String> writer(String table) throws SQLException {
    return first.rows("SELECT gateway FROM sys.writes WHERE tables = ? AND row_count > 0", table);
  }

  private void assertEqualToSource(String... queries) throws Exception {
    for (String query : queries) {
      assertThat(first.copyOut("(" + query + ")").lines())
          .as(query)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(source.copyOut("(" + query + ")").lines().toList());
    }
  }

  private void createLarge(String schema) throws SQLException {
    source.run(
        "CREATE SCHEMA " + schema,
        "CREATE TABLE %s.large (id int PRIMARY KEY, n int, pad text)".formatted(schema),
        "INSERT INTO %s.large SELECT i, 1, repeat(md5(i::text), 3) FROM generate_series(1, 500000) i"
            .formatted(schema));
  }

  @Test
  void aPlanSaysWhatDiffersAndTheImportCarriesTheRest(@TempDir Path folder) throws Exception {
    String events = "SELECT count(*) + read_delta() FROM sys.events";
    long before = first.number(events);
    String plan = run("tms", "--plan").succeeded();
    assertThat(plan)
        .containsSubsequence("differs: users", "table tms.invoice: 0.0 MB, shards = 1")
        .contains(
            "column tms.customer.seen: inet becomes text",
            "column tms.invoice.gross: its values are copied, but are no longer generated",
            "column tms.invoice.net: tms.money_amount becomes numeric(12,2)",
            "the default of column tms.invoice.token is left out",
            "index tms.by_lower is left out",
            "trigger touched of tms.invoice is left out",
            "view tms.by_address is left out",
            "view tms.fleet is left out",
            "constraint login_alias_key of tms.login is left out",
            "collation folded",
            "table tms.scan: its partitions become one table",
            ODD + ": its primary key becomes a unique constraint");
    assertThat(first.number(events)).isEqualTo(before);

    Path passwords = folder.resolve("pgpass");
    Files.writeString(passwords, "127.0.0.1:%s:*:postgres:%s%n".formatted(port, password));
    ProcessBuilder command = command("postgres", "tms");
    command.environment().remove("PGPASSWORD");
    command.environment().put("PGPASSFILE", passwords.toString());
    assertThat(Run.of(command).succeeded())
        .contains(plan.lines().filter(line -> line.startsWith("differs")).toList())
        .contains("9 tables and 15 rows")
        .doesNotContain(password);
    assertEqualToSource(
        "SELECT * FROM tms.\"values\"",
        "SELECT * FROM " + ODD,
        "SELECT * FROM tms.customer",
        "SELECT * FROM tms.invoice",
        "SELECT * FROM tms.scan",
        "SELECT * FROM tms.truck",
        "SELECT * FROM tms.large_totals",
        "SELECT nextval('tms.unused'), obj_description('tms.invoice'::regclass, 'pg_class')",
        "SELECT indexname FROM pg_indexes WHERE indexname IN ('by_customer', 'by_place')");
    assertThat(first.rows("SELECT id FROM tms.vehicle")).containsExactly("1");
    assertThat(first.rows("INSERT INTO tms.customer (vat) VALUES ('x') RETURNING id"))
        .containsExactly("20");
    assertThat(
            first.rows("INSERT INTO tms.invoice (customer) VALUES (20) RETURNING id, state, net"))
        .containsExactly("3,BOOKED,0.00");
    first.refusal("23505", "INSERT INTO tms.customer (vat) VALUES ('NO1')");
    first.refusal("23505", "INSERT INTO " + ODD + " VALUES (1.00)");
    first.refusal("23503", "INSERT INTO tms.invoice (customer) VALUES (99)");
    first.refusal("23503", "INSERT INTO tms.scan_note VALUES (9, '2027-01-01')");
    first.refusal("23514", "UPDATE tms.invoice SET net = 1000");
    first.refusal("23502", "UPDATE tms.invoice SET net = NULL");
    first.refusal("42P01", "SELECT * FROM tms.isochron_import");

    assertThat(run("tms").failed()).contains("refused: table tms.invoice", "already exists");
    assertThat(first.number("SELECT count(*) FROM tms.invoice")).isEqualTo(3);
  }

  @Test
  void whatCannotBeATrueCopyIsRefusedBeforeAnyChange() throws Exception {
    source.run(
        "CREATE SCHEMA guarded",
        "CREATE USER clerk PASSWORD '" + password + "'",
        "CREATE TABLE guarded.hidden AS SELECT 1 AS id",
        "CREATE TABLE guarded.reserved (sys_op int)",
        "CREATE TABLE guarded.isochron_import (id int)",
        "CREATE TABLE guarded.bare ()",
        "CREATE TABLE guarded.wide AS SELECT "
            + IntStream.range(0, 1500)
                .mapToObj(i -> i + " AS c" + i)
                .collect(Collectors.joining(", ")),
        "ALTER TABLE guarded.hidden ENABLE ROW LEVEL SECURITY",
        "GRANT USAGE ON SCHEMA guarded TO clerk",
        "GRANT SELECT ON ALL TABLES IN SCHEMA guarded TO clerk",
        "CREATE TABLE guarded.closed (id serial)");
    long before = first.number("SELECT read_delta()");
    assertThat(Run.of(command("clerk", "guarded", "--schema=none", "--exclude=typo")).failed())
        .contains(
            "refused: table guarded.hidden: row security",
            "refused: table guarded.closed: this user may not read",
            "refused: sequence guarded.closed_id_seq",
            "refused: table guarded.reserved",
            "refused: guarded.isochron_import: an import needs that name",
            "refused: table guarded.bare: it has no columns",
            "refused: schema \"none\"",
            "refused: --exclude typo");
    assertThat(Run.of(command("clerk:wrong-word", "guarded")).failed())
        .contains("28P01")
        .doesNotContain("wrong-word");
    assertThat(Run.of(command("clerk:wrong/word", "guarded")).failed())
        .contains("--from takes")
        .doesNotContain("wrong");
    assertThat(first.number("SELECT read_delta()")).isEqualTo(before);

    source.run("DROP TABLE guarded.isochron_import, guarded.bare");
    String[] without = {"--exclude=hidden", "--exclude=guarded.closed", "--exclude=reserved"};
    assertThat(Run.of(command("clerk", "guarded", without)).succeeded()).contains("1 tables");
    assertEqualToSource("SELECT * FROM guarded.wide");
  }

  @Test
  void aValueThatDoesNotFitStopsItAndOthersRowsAreNeverOverwritten() throws Exception {
    source.run(
        "CREATE SCHEMA misfit",
        "CREATE TABLE misfit.fine AS SELECT generate_series(1, 1000) AS id",
        "CREATE TABLE misfit.bad (n numeric(5,2), d date, a int[], ok numeric, t timestamp[])",
        "INSERT INTO misfit.bad VALUES ('NaN', 'infinity', '[0:1]={1,2}', 1, '{294247-01-01}')");
    assertThat(run("misfit", "--plan").failed())
        .contains("misfit.bad.\"n\"", "misfit.bad.\"d\"", "misfit.bad.\"a\"", "misfit.bad.\"t\"")
        .doesNotContain("\"ok\"");
    assertThat(run("misfit", "--streams=1").failed()).contains("table misfit.bad", "NaN");
    assertThat(first.rows("SELECT * FROM misfit.bad")).isEmpty();

    source.run("ALTER TABLE misfit.bad ALTER n TYPE float8, DROP d, DROP a, DROP t");
    first.run("UPDATE misfit.fine SET id = -1 WHERE id = 1");
    assertThat(run("misfit").failed()).contains("misfit.fine has rows that are not as the import");
    assertThat(first.number("SELECT min(id) FROM misfit.fine")).isEqualTo(-1);

    first.run("DROP TABLE misfit.fine", "CREATE TABLE misfit.fine (id int)");
    assertThat(run("misfit").failed()).contains("refused: table misfit.fine", "already exists");
    first.run("DROP TABLE misfit.fine");
    run("misfit").succeeded();
    assertEqualToSource("SELECT * FROM misfit.fine", "SELECT * FROM misfit.bad");
  }

  @Test
  void anErrorInReadingTheSourceNamesItsTable() throws Exception {
    source.run("CREATE DATABASE bytes TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE 'C'");
    String url = "jdbc:postgresql://127.0.0.1:" + port + "/bytes";
    try (Client bytes = new Client(DriverManager.getConnection(url, "postgres", password))) {
      bytes.run(
          "CREATE SCHEMA latin", "CREATE TABLE latin.towns AS SELECT 'Troms' || E'\\xf8' AS name");
    }
    assertThat(Run.of(commandFor("bytes", "postgres", "latin")).failed())
        .contains("table latin.towns: the source", "invalid byte sequence");
  }

  @Test
  void afterAKillItKeepsWhatEqualsItsNewSnapshotAndCopiesTheRest() throws Exception {
    createLarge("killed");
    source.run(
        "CREATE TABLE killed.same AS SELECT 1 AS id",
        "CREATE TABLE killed.moved AS SELECT generate_series(1, 2) AS id");
    // A foreign key that fails holds the end back, however late the kill comes.
    source.run(
        "CREATE TABLE killed.child AS SELECT -1 AS id",
        "ALTER TABLE killed.child ADD FOREIGN KEY (id) REFERENCES killed.large NOT VALID",
        "UPDATE pg_constraint SET convalidated = true WHERE conrelid = 'killed.child'::regclass");
    Process process = command("postgres", "killed").start();
    String filled =
        "SELECT count(*) FROM sys.deltas WHERE tables IN ('killed.same', 'killed.moved')";
    await(process, () -> first.number(filled) == 2);
    process.destroyForcibly().waitFor();
    long same = first.number("SELECT sys_from FROM killed.same");

    source.run(
        "DELETE FROM killed.moved WHERE id = 1",
        "DELETE FROM killed.large WHERE id = 1",
        "UPDATE killed.child SET id = 2");
    assertThat(run("killed").succeeded())
        .contains("killed.same is kept", "killed.moved has changed in the source");
    assertThat(first.number("SELECT sys_from FROM killed.same")).isEqualTo(same);
    assertEqualToSource(
        "SELECT * FROM killed.moved",
        "SELECT * FROM killed.child",
        "SELECT count(*), sum(id) FROM killed.large");
    assertThat(first.rows("SELECT shards FROM sys.tables WHERE table_name ~ 'killed.(large|same)'"))
        .containsExactlyInAnyOrder("4", "1");
  }

  @Test
  void itOutlivesAGatewayAndSeesNoLaterChangeOfTheSource() throws Exception {
    createLarge("busy");
    source.run("CREATE TABLE busy.small AS SELECT 1 AS id");
    Process process = command("postgres", "busy", "--streams=1").start();
    await(process, () -> !writer("busy.large").isEmpty());
    String gateway = writer("busy.large").getFirst();
    cluster.kill(gateway);
    source.run("UPDATE busy.large SET n = 2 WHERE id IN (1, 500000)");
    // This waits for the import, and no new reader of that table gets past it.
    var truncation = new FutureTask<Void>(() -> truncate("busy.small"));
    Thread.ofPlatform().start(truncation);

    assertThat(outcome(process).succeeded()).contains("trying again", "2 tables and 500001 rows");
    truncation.get();
    cluster.start(gateway);
    cluster.awaitServing(gateway);
    try (Client client = connectTo(0)) {
      assertThat(client.rowsOfEveryEngine("SELECT count(*), sum(n) FROM busy.large"))
          .containsExactly("500000,500000");
      assertThat(client.rows("SELECT id FROM busy.small")).containsExactly("1");
    }
  }

  @Test
  void aPartitionThatIsBeingDetachedIsCopiedOnceAndSharedSequencesAreKept() throws Exception {
    source.run(
        "CREATE SCHEMA parted",
        "CREATE TABLE parted.old (id serial)",
        "CREATE TABLE parted.gone (id serial, own serial)",
        "CREATE TABLE parted.whole (LIKE parted.old INCLUDING DEFAULTS) PARTITION BY LIST (id)",
        "ALTER TABLE parted.whole ATTACH PARTITION parted.old DEFAULT",
        "CREATE TABLE parted.leaving PARTITION OF parted.whole FOR VALUES IN (-1)",
        "CREATE TABLE parted.sharing (id int DEFAULT nextval('parted.gone_id_seq'))",
        "INSERT INTO parted.whole VALUES (DEFAULT), (-1)",
        // What a DETACH PARTITION CONCURRENTLY leaves while it waits, or if it is cancelled.
        "UPDATE pg_inherits SET inhdetachpending = true WHERE inhrelid = 'parted.leaving'::regclass");
    run("parted", "--exclude=gone").succeeded();
    assertThat(first.rows("SELECT id FROM parted.leaving")).containsExactly("-1");
    first.run(
        "INSERT INTO parted.whole DEFAULT VALUES", "INSERT INTO parted.sharing DEFAULT VALUES");
    assertThat(first.rows("SELECT id FROM parted.whole ORDER BY id")).containsExactly("1", "2");
    assertThat(first.rows("SELECT id FROM parted.sharing")).containsExactly("1");
    first.refusal("42P01", "SELECT nextval('parted.gone_own_seq')");
  }

  @Test
  void schemasThatSwapTheirNamesMeanwhileStopIt() throws Exception {
    createLarge("live");
    source.run(
        "CREATE TABLE live.small AS SELECT 1 AS id",
        "CREATE SCHEMA staged",
        "CREATE TABLE staged.large (LIKE live.large)",
        "CREATE TABLE staged.small AS SELECT 2 AS id");
    Process process = command("postgres", "live", "--streams=1").start();
    await(process, () -> !writer("live.large").isEmpty());
    source.run("ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staged RENAME TO live");

    assertThat(outcome(process).failed()).contains("was renamed in the source");
    assertThat(first.rows("SELECT id FROM live.small")).isEmpty();
    assertThat(run("live").succeeded()).contains("2 tables and 1 rows");
  }

  @Test
  void moreDefinitionsThanOneTransactionHoldsAreRefusedWithAdvice() throws Exception {
    String labels =
        IntStream.range(0, 10_000).mapToObj("'%063d'"::formatted).collect(Collectors.joining(", "));
    source.run("CREATE SCHEMA vast");
    for (int i = 0; i < 5; i++) {
      source.run("CREATE TYPE vast.e%s AS ENUM (%s)".formatted(i, labels));
    }
    assertThat(run("vast").failed()).contains("Name fewer schemas", "at most 2 MB");
  }

  private Void truncate(String table) throws SQLException {
    source.run("TRUNCATE " + table);
    return null;
  }
}
