package io.isochron.engine.clickhouse;

import io.isochron.testkit.tools.ClickHouseServer;
import java.io.IOException;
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
}
