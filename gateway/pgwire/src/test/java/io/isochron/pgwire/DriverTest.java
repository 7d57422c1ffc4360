package io.isochron.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** The protocol as stock pgJDBC speaks it. */
class DriverTest extends ServerTest {
  @Test
  void aWrongPasswordAndAnUnknownUserAreRefusedAlike() {
    assertRefused(SqlState.INVALID_PASSWORD, () -> connect("", FakeBackend.USER, "guess"));
    assertRefused(SqlState.INVALID_PASSWORD, () -> connect("", "eve", FakeBackend.PASSWORD));
    assertThat(backend.startup).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(strings = {"loop", "library", "thread", "row"})
  void aBugFailsOnlyItsStatement(String place) throws SQLException {
    try (Connection connection = connect("")) {
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      assertRefused(
          SqlState.INTERNAL,
          place.equals("thread")
              ? () -> copies.copyOut("bug thread", Writer.nullWriter())
              : () -> connection.createStatement().execute("bug " + place));

      assertThat(count(connection.createStatement().executeQuery("count 3"))).isEqualTo(3);
      assertThat(bugs).hasSize(1);
      bugs.clear();
    }
  }

  @Test
  void aBugInEndingAStatementEndsOnlyItsSession() throws SQLException {
    try (Connection other = connect("");
        Connection connection = connect("")) {
      assertRefused(SqlState.INTERNAL, () -> connection.createStatement().execute("bug sync"));

      backend.closed.join();
      assertThat(count(other.createStatement().executeQuery("count 3"))).isEqualTo(3);
      assertThat(bugs).hasSize(2);
      bugs.clear();
    }
  }

  @Test
  void onlySessionsThatReadByKeyAreOnTheLookupLoops() throws Exception {
    try (Connection connection = connect("");
        PreparedStatement echo = connection.prepareStatement("echo ?")) {
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      for (int round = 0; round < 200; round++) {
        connection.createStatement().execute("where");
        assertThat(backend.threads.getLast()).startsWith("test");

        echo.setLong(1, round);
        ResultSet rows = echo.executeQuery();
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(round);
        connection.createStatement().execute("where");
        connection.createStatement().execute("where");
        assertThat(backend.threads.getLast()).startsWith("net");

        assertThat(copies.copyIn("load", new StringReader("x".repeat(100_000)))).isEqualTo(100_000);
      }
    }
    backend.closed.join();
  }

  @Test
  void aSessionLosesNoReadAsLoopsAreAddedAndGivenUp() throws Exception {
    AtomicInteger wanted = new AtomicInteger(1);
    lookups.follow(_ -> wanted.get());
    try (Connection one = connect("");
        Connection other = connect("")) {
      for (int change = 1; change <= 20; change++) {
        wanted.set(1 + change % 2);
        Set<String> loops = new HashSet<>();
        for (long read = 0; loops.size() != wanted.get(); read++) {
          loops.clear();
          for (Connection connection : List.of(one, other)) {
            try (PreparedStatement echo = connection.prepareStatement("echo ?")) {
              echo.setLong(1, read);
              ResultSet rows = echo.executeQuery();
              assertThat(rows.next()).isTrue();
              assertThat(rows.getLong(1)).isEqualTo(read);
            }
            connection.createStatement().execute("where");
            loops.add(backend.threads.getLast());
          }
        }
      }
    }
  }

  @Test
  void optionsBecomeSettings() throws SQLException {
    connect("options=-c+engine=row+--max-wait=1\\+s+-cdelta=7").close();

    assertThat(backend.startup.join().database()).isEqualTo("db");
    assertThat(backend.startup.join().settings())
        .containsAllEntriesOf(Map.of("engine", "row", "max_wait", "1 s", "delta", "7"));
  }

  @Test
  void requiredTlsRefusesPlainClientsAndBindsTheLogin() throws Exception {
    var bundle =
        new CertificateBuilder()
            .subject("CN=test")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    restart(
        SslContextBuilder.forServer(bundle.toKeyManagerFactory()).build(),
        10,
        Duration.ofMinutes(1));

    assertRefused(SqlState.INVALID_AUTHORIZATION, () -> connect("sslmode=disable"));
    try (Connection connection = connect("sslmode=require&channelBinding=require")) {
      assertThat(count(connection.createStatement().executeQuery("count 50000"))).isEqualTo(50_000);
    }
  }

  @Test
  void connectionsBeyondTheLimitAreRefusedUntilOneCloses() throws SQLException {
    restart(null, 1, Duration.ofMinutes(1));
    try (Connection _ = connect("")) {
      assertRefused(SqlState.TOO_MANY_CONNECTIONS, () -> connect(""));
    }
    backend.closed.join();
    connect("").close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
  void valuesComeBackAsTheyWereSent(String options) throws SQLException {
    List<Object> values =
        List.of(
            true,
            7,
            Long.MIN_VALUE,
            new BigDecimal("-120.50"),
            0.1,
            "żółw 🐢",
            UUID.fromString("00112233-4455-6677-8899-aabbccddeeff"),
            LocalDateTime.of(2027, 1, 5, 12, 0, 1, 500_000));
    try (Connection connection = connect(options);
        PreparedStatement echo = connection.prepareStatement("echo" + " ?".repeat(10))) {
      for (int i = 0; i < values.size(); i++) {
        echo.setObject(i + 1, values.get(i));
      }
      echo.setFloat(9, 1.5f);
      echo.setNull(10, Types.INTEGER);
      ResultSet row = echo.executeQuery();

      assertThat(row.next()).isTrue();
      for (int i = 0; i < values.size(); i++) {
        assertThat(row.getObject(i + 1, values.get(i).getClass())).isEqualTo(values.get(i));
      }
      assertThat(row.getDouble(9)).isEqualTo(1.5);
      assertThat(row.getObject(10)).isNull();
    }
  }

  @Test
  void aCursorMakesRowsOnlyAsTheyAreFetchedAndEndsWithItsTransaction() throws SQLException {
    try (Connection connection = connect("");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(70);
      ResultSet rows = statement.executeQuery("count 1000000");
      for (long expected = 0; expected < 250; expected++) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(expected);
      }
      assertThat(backend.rowsMade).hasValue(300);

      connection.commit();
      backend.sourceClosed.join();
    }
  }

  @Test
  void cancelStopsTheRunningStatementAndKeepsTheConnection() throws SQLException {
    try (Connection connection = connect("");
        Statement statement = connection.createStatement()) {
      // Not on the common pool: with two cores it has one thread, which the backend needs.
      var sleep =
          CompletableFuture.runAsync(
              () -> assertRefused(SqlState.CANCELLED, () -> statement.execute("sleep")),
              Thread::startVirtualThread);
      backend.sleeping.join();
      statement.cancel();
      sleep.join();

      assertThat(count(statement.executeQuery("count 3"))).isEqualTo(3);
    }
  }

  @Test
  void aCancelWithoutTheSecretKeyDoesNothing() throws Exception {
    try (Connection connection = connect("");
        RawClient stranger = new RawClient(server)) {
      int processId = connection.unwrap(PGConnection.class).getBackendPID();
      stranger.send(Message.UNTYPED, 1234 << 16 | 5678, processId, 0);
      assertThat(stranger.receive()).isEqualTo(".");
      assertThat(backend.cancels).hasValue(0);
    }
  }

  @Test
  void copyCarriesEveryByteBothWays() throws Exception {
    try (Connection connection = connect("")) {
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      CopyIn in = copies.copyIn("load");
      byte[] big = new byte[PgServer.MAX_MESSAGE_BYTES + 1];
      in.writeToCopy(big, 0, 1);
      in.writeToCopy(big, 0, big.length);
      assertThat(in.endCopy()).isEqualTo(big.length + 1);

      StringWriter out = new StringWriter();
      assertThat(copies.copyOut("unload 100000", out)).isEqualTo(100_000);
      assertThat(out.toString().lines().mapToLong(Long::parseLong).toArray())
          .isEqualTo(LongStream.range(0, 100_000).toArray());
    }
  }

  private static long count(ResultSet rows) throws SQLException {
    long count = 0;
    while (rows.next()) {
      count++;
    }
    return count;
  }
}
