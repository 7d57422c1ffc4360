package io.isochron.engine.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Locks;
import io.isochron.core.schema.Schema;
import io.isochron.engine.server.Generation;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.Store;
import io.isochron.engine.server.Views;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The one schema that a node has in the server. */
final class Namespace implements Server {
  private static final String FLAW =
      """
      SELECT CASE
        WHEN current_setting('server_version_num')::int < 130000 THEN 'it is older than version 13'
        WHEN current_setting('server_encoding') <> 'UTF8' THEN 'its database is not encoded in UTF8'
        WHEN pg_is_in_recovery() THEN 'it is a standby'
        WHEN current_setting('fsync') = 'off' THEN 'it has fsync = off, so it cannot count as a disk'
        WHEN NOT has_database_privilege(current_database(), 'CREATE')
          THEN 'the user may not create a schema in its database'
      END
      """;

  private final Sessions sessions;
  private final String name;
  private final WriterToken writer;

  /** Two sessions that create the same schema at once collide, IF NOT EXISTS or not. */
  private final ReentrantLock creating = new ReentrantLock();

  Namespace(Sessions sessions, String name) {
    this.sessions = sessions;
    this.name = name;
    writer = WriterToken.of(name);
  }

  @Override
  public void check() {
    for (byte[] flaw : sessions.read(session -> session.query(FLAW))) {
      throw SqlState.BAD_CONFIGURATION.error("the server is unfit: " + new String(flaw, UTF_8));
    }
  }

  @Override
  public List<Generation> list() {
    String tables =
        """
        SELECT DISTINCT regexp_replace(relname, '_(current|history)$', '')
        FROM pg_class WHERE relkind = 'r' AND relnamespace = to_regnamespace(?)
        """;
    return sessions.read(session -> session.query(tables, name)).stream()
        .flatMap(table -> Generation.parse(new String(table, UTF_8)).stream())
        .toList();
  }

  @Override
  public Store create(Generation generation, Schema schema) {
    ensureSchema();
    return PostgresStore.create(sessions, Tables.of(name, generation), writer, schema);
  }

  private void ensureSchema() {
    if (isMissing()) {
      Locks.holding(creating, this::createIfMissing);
    }
  }

  /** A write waits behind every apply, so the lock must not cover one for each new copy. */
  private void createIfMissing() {
    if (isMissing()) {
      sessions.write(session -> session.update("CREATE SCHEMA IF NOT EXISTS " + name));
    }
  }

  private boolean isMissing() {
    return sessions.read(session -> session.query("SELECT to_regnamespace(?)", name)).isEmpty();
  }

  @Override
  public Store open(Generation generation) {
    sessions.read(Sessions::requireSyncing);
    return PostgresStore.open(sessions, Tables.of(name, generation), writer);
  }

  @Override
  public void drop(Generation generation) {
    Tables tables = Tables.of(name, generation);
    String drop = "DROP TABLE IF EXISTS %s, %s".formatted(tables.current(), tables.history());
    sessions.write(session -> session.update(drop));
  }

  @Override
  public Optional<String> note() {
    String comment = "SELECT obj_description(to_regnamespace(?), 'pg_namespace')";
    return sessions.read(session -> session.query(comment, name)).stream()
        .map(text -> new String(text, UTF_8))
        .findFirst();
  }

  @Override
  public void setNote(long number) {
    if (!isMissing()) {
      sessions.write(
          session -> session.update("COMMENT ON SCHEMA " + name + " IS '" + number + "'"));
    }
  }

  @Override
  public Optional<String> writer() {
    return sessions
        .read(
            session ->
                writer.hasTable(session)
                    ? session.query("SELECT token FROM " + writer.table())
                    : List.<byte[]>of())
        .stream()
        .map(text -> new String(text, UTF_8))
        .findFirst();
  }

  @Override
  public boolean replaceWriter(@Nullable String expected, String next) {
    String table = writer.table();
    if (expected != null) {
      String update = "UPDATE " + table + " SET token = ? WHERE token = ?";
      return sessions.write(session -> session.update(update, next, expected)) == 1;
    }
    ensureSchema();
    return sessions.write(
        session -> {
          session.execute(
              "CREATE TABLE IF NOT EXISTS "
                  + table
                  + " (one boolean PRIMARY KEY, token text NOT NULL)");
          return session.update(
                  "INSERT INTO " + table + " VALUES (true, ?) ON CONFLICT DO NOTHING", next)
              == 1;
        });
  }

  @Override
  public String nameAsRead(String view) {
    CharBuffer name = CharBuffer.wrap(view);
    UTF_8.newEncoder().encode(name, ByteBuffer.allocate(Layout.MOST_NAME_BYTES), true);
    return name.flip().toString();
  }

  @Override
  public Optional<Views> views() {
    return Optional.of(new Functions(sessions, name, this::ensureSchema));
  }

  @Override
  public void close() {
    sessions.close();
  }
}
