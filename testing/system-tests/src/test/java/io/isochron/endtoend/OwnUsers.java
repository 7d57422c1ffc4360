package io.isochron.endtoend;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.tools.ClickHouseServer;
import io.isochron.testkit.tools.TarantoolServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;

/** Reads a table as each server's own users do, with that server's own client. */
record OwnUsers(PostgresServer postgres, ClickHouseServer clickHouse, TarantoolServer tarantool) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** For each server, a read of some columns at a delta, with commas between fields. */
  private Map<String, Callable<List<String>>> reads(
      String table, long delta, List<String> columns) {
    String list = String.join(", ", columns);
    return Map.of(
        "postgres",
        () -> inPostgres(table, delta, list),
        "clickhouse",
        () ->
            clickHouse.read(table, delta, list).stream()
                .map(row -> row.replace("\\N", "null").replace('\t', ','))
                .toList(),
        "tarantool",
        () ->
            tarantool.run(
                """
                local rows, place = {}
                repeat
                  local page
                  page, place = box.func['%s']:call({%sLL, 7, place})
                  for _, row in ipairs(page) do
                    local fields = {}
                    for name in ('%s'):gmatch('[%%w_]+') do
                      table.insert(fields, row[name] == nil and 'null' or tostring(row[name]))
                    end
                    table.insert(rows, table.concat(fields, ','))
                  end
                until place == nil
                return rows
                """
                    .formatted(table, delta, list)));
  }

  private List<String> inPostgres(String table, long delta, String columns) throws SQLException {
    try (Client dba = new Client(postgres.connect())) {
      String schema =
          dba.rows("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'isochron%'").getFirst();
      return dba.rows("SELECT %s FROM %s.%s(%s)".formatted(columns, schema, table, delta));
    }
  }

  /** Each server must give these rows as soon as it gives any. */
  void awaitRows(List<String> expected, String table, long delta, String... columns) {
    reads(table, delta, List.of(columns))
        .forEach(
            (server, read) ->
                assertThat(once(read))
                    .as("%s at delta %s", server, delta)
                    .containsExactlyInAnyOrderElementsOf(expected));
  }

  void awaitRowsIn(
      String server, List<String> expected, String function, long delta, String... columns) {
    assertThat(once(requireNonNull(reads(function, delta, List.of(columns)).get(server))))
        .isEqualTo(expected);
  }

  void assertRefused(String table, long delta, String column) {
    for (Callable<List<String>> read : reads(table, delta, List.of(column)).values()) {
      assertThatThrownBy(read::call).hasMessageFindingMatch("has not applied|throwIf");
    }
  }

  /** Waits until no server answers at a delta. */
  void awaitRefusal(String table, long delta, String column) {
    for (Callable<List<String>> read : reads(table, delta, List.of(column)).values()) {
      once(() -> assertThatThrownBy(read::call));
    }
  }

  /** The first result of a call that fails until a node has told its server of a change. */
  static <T> T once(Callable<T> call) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return call.call();
      } catch (Exception | AssertionError e) {
        if (System.nanoTime() - deadline > 0) {
          throw new AssertionError("still: " + e.getMessage(), e);
        }
        LockSupport.parkNanos(100_000_000);
      }
    }
  }
}
