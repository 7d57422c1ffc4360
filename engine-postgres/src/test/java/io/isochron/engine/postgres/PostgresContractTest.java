package io.isochron.engine.postgres;

import io.isochron.engine.server.ServerProvider;
import io.isochron.testkit.engine.ServerContract;
import io.isochron.testkit.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

class PostgresContractTest extends ServerContract {
  private static PostgresServer server;

  @BeforeAll
  static void start() throws IOException {
    server = new PostgresServer(0, List.of("max_connections=300"));
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Override
  protected ServerProvider plugin() {
    return new PostgresProvider();
  }

  @Override
  protected String url() {
    return server.url();
  }

  @Override
  protected List<Consumer<String>> losses() {
    return List.of(
        schema -> execute("DROP SCHEMA " + schema + " CASCADE"),
        schema -> forTables(schema, "current", "TRUNCATE " + schema + ".%I"),
        schema -> forTables(schema, "history", "DELETE FROM " + schema + ".%I"));
  }

  @Override
  protected Runnable backUp(String schema) {
    String saved = schema + "_saved";
    execute("CREATE SCHEMA " + saved);
    forTables(schema, "", "CREATE TABLE " + saved + ".%1$I AS TABLE " + schema + ".%1$I");
    return () ->
        execute("DROP SCHEMA %s CASCADE; ALTER SCHEMA %s RENAME TO %1$s".formatted(schema, saved));
  }

  private static void forTables(String schema, String suffix, String statement) {
    execute(
        """
        DO $$ DECLARE t text; BEGIN
          FOR t IN SELECT tablename FROM pg_tables WHERE schemaname = '%s' AND tablename ~ '%s$' LOOP
            EXECUTE format('%s', t);
          END LOOP;
        END $$
        """
            .formatted(schema, suffix, statement));
  }

  private static void execute(String sql) {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
