package io.isochron.engine.clickhouse;

import io.isochron.testkit.tools.ClickHouseServer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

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
}
