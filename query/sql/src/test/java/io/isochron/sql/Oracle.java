package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.sql.MemoryDatabase.Mode;
import io.isochron.testkit.postgres.Answer;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/** A real PostgreSQL and a {@link MemoryDatabase}, given the same statements. */
final class Oracle implements AutoCloseable {
  private static final Pattern ENDS_ORDERED =
      Pattern.compile("(?is).*order by(?:[^()]|\\([^()]*\\))*+");

  private static final Pattern CHANGES =
      Pattern.compile("(?i)\\b(insert|upsert|update|delete|create|truncate)\\s");

  final MemoryDatabase ours = new MemoryDatabase();
  private final PostgresServer server;
  private final Connection connection;

  Oracle() throws IOException, SQLException {
    server = new PostgresServer();
    connection = server.connect();
  }

  /** Runs on both something that must succeed. */
  void prepare(String sql) {
    assertThat(postgres(sql).state()).isEmpty();
    ours.run(sql);
  }

  /**
   * Checks that both give the same names, types and rows, or the same SQLSTATE. A query must do so
   * also when all its work is split and spilled, and then in one order whatever it runs on.
   */
  Answer check(String sql) {
    Answer expected = postgres(sql);
    Answer actual = ours.attempt(sql);
    if (!actual.state().isEmpty() && expected.state().isEmpty()) {
      ours.run(sql); // Shows the error itself.
    }
    boolean ordered = ENDS_ORDERED.matcher(sql).matches();
    assertThat(ordered ? actual : actual.sorted())
        .as(sql)
        .isEqualTo(ordered ? expected : expected.sorted());
    if (!CHANGES.matcher(sql).find()) {
      Answer spilled = ours.attempt(Mode.SPILLED, sql);
      assertThat(ordered ? spilled : spilled.sorted())
          .as("spilled: %s", sql)
          .isEqualTo(ordered ? expected : expected.sorted());
      for (Mode mode : List.of(Mode.SPLIT_ON_ONE_THREAD, Mode.SPLIT_ON_THREADS, Mode.SLICED)) {
        assertThat(ours.attempt(mode, sql)).as("%s: %s", mode, sql).isEqualTo(spilled);
      }
    }
    return actual;
  }

  Answer postgres(String sql) {
    return Answer.of(connection, sql);
  }

  @Override
  public void close() throws SQLException {
    try (PostgresServer _ = server) {
      connection.close();
    }
  }
}
