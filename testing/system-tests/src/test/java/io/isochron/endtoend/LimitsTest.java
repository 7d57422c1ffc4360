package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyIn;

/** Whatever its clients send or keep open, a gateway with a small heap refuses it and goes on. */
class LimitsTest extends OnCluster {
  private static final String NO_MEMORY = "53200";

  private final List<Client> crowd = new ArrayList<>();

  /** What one of many clients does, and then keeps open. */
  private interface Holding {
    void begin(Client client, int number) throws Exception;
  }

  @Override
  long memoryMb(String node) {
    return node.startsWith("gateway") ? 256 : super.memoryMb(node);
  }

  @BeforeEach
  void makeTable() throws SQLException {
    first.run("CREATE TABLE IF NOT EXISTS t (id bigint PRIMARY KEY, note text)");
  }

  /** The connection is older than the test, so its gateway has not been restarted. */
  @AfterEach
  void stillServes() throws SQLException {
    assertThat(first.number("SELECT count(*) FROM t WHERE id = -1")).isZero();
    leave();
  }

  private void leave() throws SQLException {
    for (Client client : crowd) {
      client.connection().abort(Runnable::run);
    }
    crowd.clear();
  }

  /** Adds clients until one is refused; and again once they have left, which needs their memory. */
  private void crowdUntilRefused(Holding holding) throws Exception {
    int taken = crowd(holding);
    assertThat(taken).isGreaterThan(1);
    assertThat(first.number("SELECT count(*) FROM t WHERE id = -1")).isZero();
    do {
      leave();
    } while (crowd(holding) < Math.max(2, taken / 2));
  }

  private int crowd(Holding holding) throws Exception {
    for (int number = 0; number < 1000; number++) {
      crowd.add(connectTo(0));
      try {
        holding.begin(crowd.getLast(), number);
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(NO_MEMORY);
        return number;
      }
    }
    throw new AssertionError("no client was refused");
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }

  private static ResultSet suspend(Client client, String sql) throws SQLException {
    client.connection().setAutoCommit(false);
    PreparedStatement statement = client.connection().prepareStatement(sql);
    statement.setFetchSize(1);
    return statement.executeQuery();
  }

  @Test
  void preparedStatementsShareOneBound() throws Exception {
    String text = "x".repeat(200_000);
    crowdUntilRefused(
        (client, _) -> {
          for (int i = 0; i < 5; i++) {
            PreparedStatement kept =
                client.connection().prepareStatement("SELECT length('" + text + i + "')");
            kept.unwrap(PGStatement.class).setPrepareThreshold(1);
            kept.execute();
          }
        });
  }

  @Test
  void aCrowdOfScansWaitsItsTurn() throws Exception {
    first.run("CREATE TABLE few (id int PRIMARY KEY)", "INSERT INTO few VALUES (1), (2), (3)");
    List<Callable<Long>> counts = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      Client client = connectTo(0);
      crowd.add(client);
      counts.add(() -> client.number("SELECT count(*) FROM few"));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> count : threads.invokeAll(counts)) {
        assertThat(count.get()).isEqualTo(3);
      }
    }
  }

  @Test
  void aListOfKeysMayNameMoreRowsThanFitInTheHeap() throws Exception {
    first.run("CREATE TABLE huge (id int PRIMARY KEY, note text) WITH (engines = 'row,memory')");
    for (int id = 0; id < 45; id++) {
      first.run("UPSERT INTO huge VALUES (" + id + ", repeat('x', 7000000))");
    }
    assertThat(
            first.number(
                "SELECT sum(length(note)) FROM huge WHERE id IN ("
                    + list(45, ", ", String::valueOf)
                    + ")"))
        .isEqualTo(45 * 7_000_000L);
    for (String engine : List.of("row", "memory")) {
      first.run("SET engine = '" + engine + "'");
      assertThat(first.number("SELECT sum(length(note)) FROM huge")).isEqualTo(45 * 7_000_000L);
    }
    first.run("RESET engine", "DROP TABLE huge PURGE");
  }

  @Test
  void oneWriteMayHaveMoreLargeRowsThanFitInTheHeap() throws Exception {
    first.run("CREATE TABLE heavy (id int PRIMARY KEY, note text) WITH (engines = 'row,memory')");
    byte[] noise = new byte[5_250_000];
    new Random(1).nextBytes(noise);
    byte[] note = Base64.getEncoder().encode(noise);
    CopyIn copy = first.copies().copyIn("COPY heavy FROM STDIN (FORMAT csv)");
    for (int id = 0; id < 36; id++) {
      for (byte[] piece : List.of((id + ",").getBytes(UTF_8), note, new byte[] {'\n'})) {
        copy.writeToCopy(piece, 0, piece.length);
      }
    }
    copy.endCopy();
    first.run("SET engine = 'memory'");
    assertThat(first.number("SELECT sum(length(note)) FROM heavy")).isEqualTo(36L * note.length);
    first.run("RESET engine", "DROP TABLE heavy PURGE");
  }

  @Test
  void aRangeOfRowsThatAreMostlyNullFitsInTheHeap() throws Exception {
    first.run(
        "CREATE TABLE sparse (k int PRIMARY KEY, "
            + list(500, ", ", n -> "c" + n + " bigint")
            + ") WITH (engines = 'row,memory')",
        "UPSERT INTO sparse (k, c7) SELECT i, i FROM generate_series(1, 300000) i");
    for (String engine : List.of("row", "memory")) {
      first.run("SET engine = '" + engine + "'");
      assertThat(first.rows("SELECT * FROM sparse WHERE k BETWEEN 1 AND 300000 LIMIT 10"))
          .hasSize(10);
    }
    first.run("RESET engine", "DROP TABLE sparse PURGE");
  }

  @Test
  void suspendedSortsShareOneBound() throws Exception {
    crowdUntilRefused(
        (client, _) -> suspend(client, "SELECT n FROM generate_series(1, 300000) n ORDER BY -n"));
  }

  @Test
  void suspendedScansShareOneBound() throws Exception {
    first.run("CREATE TABLE wide (id bigint PRIMARY KEY, note text) WITH (engines = 'row')");
    first.copyIn(
        "wide", list(60_000, "\n", i -> i + "," + UUID.randomUUID().toString().repeat(20)));
    crowdUntilRefused((client, _) -> suspend(client, "SELECT * FROM wide"));
  }

  @Test
  void openWritesLeaveTheirChangesToTheNodesRatherThanFillTheHeap() throws Exception {
    String rows = list(20_000, "\n", i -> i + "," + "x".repeat(1000));
    for (int i = 0; i < 6; i++) {
      Client client = connectTo(0);
      crowd.add(client);
      client.run(
          "CREATE TABLE w" + i + " (id bigint PRIMARY KEY, note text) WITH (engines = 'row')",
          "BEGIN");
      client.copyIn("w" + i, rows);
    }
    for (int i = 0; i < crowd.size(); i++) {
      String update =
          "UPDATE w%d SET note = note || 'y' WHERE id = 1 RETURNING length(note)".formatted(i);
      assertThat(crowd.get(i).rows(update)).containsExactly("1001");
    }
  }

  @Test
  void openCopiesShareOneBoundAndThoseThatGotInSaveTheirRows() throws Exception {

    byte[] unfinished = ("1," + "x".repeat(3 << 20)).getBytes(UTF_8);
    List<CopyIn> copies = new ArrayList<>();
    for (int i = 0; i < 32; i++) {
      first.run(
          "CREATE TABLE c" + i + " (id bigint PRIMARY KEY, note text) WITH (engines = 'row')");
      crowd.add(connectTo(0));
      copies.add(crowd.getLast().copies().copyIn("COPY c" + i + " FROM STDIN (FORMAT csv)"));
      copies.getLast().writeToCopy(unfinished, 0, unfinished.length);
      copies.getLast().flushCopy();
    }
    List<String> outcomes = new ArrayList<>();
    for (int i = 0; i < copies.size(); i++) {
      SQLException error = catchThrowableOfType(SQLException.class, copies.get(i)::endCopy);
      outcomes.add(
          error == null
              ? first.rows("SELECT length(note) FROM c" + i).toString()
              : error.getSQLState());
    }
    assertThat(outcomes).containsOnly("[" + (3 << 20) + "]", NO_MEMORY);
  }

  @Test
  void copiesThatRunAtOnceAreHeldUpAndAllSucceed() throws Exception {
    first.run(
        "CREATE TABLE busy (id bigint PRIMARY KEY, note text) WITH (engines = 'row')", "BEGIN");
    long write = first.number("SELECT write_id()");
    List<Future<Void>> streams = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int stream = 0; stream < 16; stream++) {
        Client client = connectTo(0);
        crowd.add(client);
        client.run("SET write = '" + write + "'");
        int from = stream * 100_000;
        String rows = list(100_000, "\n", i -> from + i + "," + "x".repeat(80));
        streams.add(
            threads.submit(
                () -> {
                  client.copyIn("busy", rows);
                  return null;
                }));
      }
    }
    for (Future<Void> stream : streams) {
      stream.get();
    }
    first.run("COMMIT");
    assertThat(first.number("SELECT count(*) FROM busy")).isEqualTo(1_600_000);
  }

  @Test
  void aStatementPastEachLimitIsRefused() {
    first.refusal("54000", "INSERT INTO t VALUES (1, '" + "x".repeat((8 << 20) + 1) + "')");
    first.refusal("54001", "SELECT " + "(".repeat(101) + "1" + ")".repeat(101));
    first.refusal("54001", "SELECT " + "NOT ".repeat(301) + "true");
    first.refusal("54001", "SELECT 1" + " + 1".repeat(10_001));
    first.refusal("54001", "SELECT 1 FROM " + list(101, ",", i -> "t t" + i));
    first.refusal("54011", "SELECT " + list(1665, ",", _ -> "1"));
    first.refusal(
        "54011",
        "CREATE TABLE u (" + list(1601, ",", i -> "c" + i + " int") + ", PRIMARY KEY (c0))");
    first.refusal("42P02", "SELECT $65536");
    first.refusal("42622", "SELECT 1 AS " + "n".repeat(64));
    first.refusal("54000", "CREATE VIEW v AS SELECT '" + "x".repeat(1_000_001) + "' AS x");
    first.refusal(NO_MEMORY, "SELECT array_agg(n) FROM generate_series(1, 10000000) n");
  }

  @Test
  void aStatementThatIsWithinTheLimitsButNotTheHeapIsRefused() {
    first.refusal(NO_MEMORY, "SELECT '" + "x".repeat(60 << 20) + "'");
    first.refusal(NO_MEMORY, "SELECT '" + "x".repeat(20 << 20) + "'");
    first.refusal(
        NO_MEMORY, "INSERT INTO t (id) VALUES " + list(1_000_000, ",", i -> "(" + i + ")"));
    first.refusal(
        NO_MEMORY, "SELECT 1 FROM t WHERE id IN (" + list(400_000, ",", i -> "" + i) + ")");
    first.refusal(NO_MEMORY, "SELECT length(repeat('x', 120000000))");
  }

  @Test
  void theLargestStatementsThatASmallGatewayTakesRun() throws SQLException {
    first.run("CREATE TABLE big (id bigint PRIMARY KEY, note text) WITH (engines = 'row')");
    first.run("UPSERT INTO big VALUES " + list(130_000, ",", i -> "(" + i + ",'note')"));
    assertThat(
            first.number(
                "SELECT count(*) FROM big WHERE id IN (" + list(50_000, ",", i -> "" + i) + ")"))
        .isEqualTo(50_000);
    first.run("UPSERT INTO big VALUES " + list(15_000, ",", i -> "(" + i + "+1,'note')"));
  }

  @Test
  void aCopyPastEachLimitIsRefused() throws SQLException {
    first.run("CREATE TABLE k (id text PRIMARY KEY, note text)");
    Map<String, String> inputs =
        Map.of(
            "k".repeat(4097) + ",",
            "54000",
            "k," + "x".repeat((8 << 20) + 1),
            "54000",
            "k,\"" + "x".repeat(40 << 20),
            "54000",
            ",".repeat(4 << 20),
            "22P04",
            "\n".repeat(4 << 20),
            "22P04");
    inputs.forEach(
        (csv, state) -> {
          SQLException error =
              catchThrowableOfType(SQLException.class, () -> first.copyIn("k", csv));
          assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state);
        });
  }
}
