package io.isochron.engine.clickhouse;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.engine.server.ServerUrl;
import io.isochron.testkit.tools.ClickHouseServer;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class EmbeddedClickHouseTest extends ClickHouseContract {
  private static ClickHouseServer server;

  @BeforeAll
  static void start() throws IOException {
    server = new ClickHouseServer(0, ClickHouseServer.Build.EMBEDDED);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Override
  ClickHouseServer server() {
    return server;
  }

  @Override
  List<String> showcase() {
    return List.of(
        "Int32\tNullable(Bool)\tNullable(Decimal(5, 2))\tNullable(Date32)\tNullable(DateTime64(6, \\'UTC\\'))\tNullable(UUID)\tNullable(String)",
        "true\t-32768\t-9223372036854775808\t-999.99\t-9999999999999999999999999999.9999999999\t0.1"
            + "\t1969-12-31\t1969-12-31 23:59:59.999999\tf0112233-4455-6677-e899-aabbccddeeff\té\\'");
  }

  @Test
  void noLimitInTheUsersProfileCutsAnAnswerShort() throws IOException {
    String modes = "SELECT name FROM system.settings WHERE name LIKE '%overflow_mode%'";
    String cutting = modes + " AND value != 'throw'";
    try (ClickHouseServer own = new ClickHouseServer(0, ClickHouseServer.Build.EMBEDDED);
        Http http = new Http(ServerUrl.parse(own.url()), false)) {
      own.restartWithProfile(
          own.run(modes).stream()
              .map("<%1$s>break</%1$s>"::formatted)
              .collect(Collectors.joining()));
      assertThat(own.run(cutting)).contains("read_overflow_mode_leaf");
      assertThat(http.texts(cutting)).isEmpty();
    }
  }

  @Test
  void aQueryCacheInTheUsersProfileIsNotUsed() throws IOException {
    try (ClickHouseServer own = new ClickHouseServer(0, ClickHouseServer.Build.EMBEDDED);
        Http http = new Http(ServerUrl.parse(own.url()), false)) {
      own.restartWithProfile(
          "<use_query_cache>1</use_query_cache>"
              + "<query_cache_nondeterministic_function_handling>ignore"
              + "</query_cache_nondeterministic_function_handling>");
      assertThat(http.texts("SELECT value FROM system.settings WHERE name = 'use_query_cache'"))
          .containsExactly("0");
    }
  }
}
