package io.isochron.engine.clickhouse;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Schema;
import io.isochron.engine.server.Generation;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.Store;
import io.isochron.engine.server.Views;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The tables that a node has in a database: one for each copy, all with the same prefix. */
final class Namespace implements Server {
  private static final String WRITER = "writer";
  private static final int MOST_LISTINGS = 20;

  private final Http http;
  private final String database;
  private final String prefix;
  private final Writers writers;

  Namespace(Http http, String database, String namespace) {
    this.http = http;
    this.database = database;
    prefix = namespace + "_";
    writers = new Writers(http, qualified(WRITER));
  }

  String prefix() {
    return prefix;
  }

  String inDatabase(String name) {
    return Sql.name(database) + "." + Sql.name(name);
  }

  String qualified(String suffix) {
    return inDatabase(prefix + suffix);
  }

  /** The table from which the views learn which deltas they can answer. */
  String progress() {
    return qualified("progress");
  }

  /** Only a trial shows what a user may do, so this makes a table and drops it again. */
  @Override
  public void check() {
    http.texts("SELECT version()"); // A server that is away, or a wrong login, is not "unfit".
    String trial = qualified("trial_" + Long.toHexString(new SecureRandom().nextLong()));
    try {
      createDatabaseIfMissing();
      Writers table = new Writers(http, trial);
      table.createIfMissing();
      try {
        table.replace(null, "trial");
        http.execute("ALTER TABLE " + trial + " ADD COLUMN added Int8");
        http.execute("OPTIMIZE TABLE " + trial + " FINAL");
      } finally {
        http.execute("DROP TABLE " + trial);
      }
    } catch (IsochronException e) {
      throw SqlState.BAD_CONFIGURATION.error("the server is unfit: " + e.getMessage(), e);
    }
  }

  void createDatabaseIfMissing() {
    if (http.texts("SELECT name FROM system.databases WHERE name = " + Sql.literal(database))
        .isEmpty()) {
      http.execute("CREATE DATABASE IF NOT EXISTS " + Sql.name(database));
    }
  }

  /** The names of the tables, less the prefix. */
  private List<String> suffixes() {
    return tables("name", "startsWith(name, " + Sql.literal(prefix) + ")").stream()
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  /** A text for some of the database's tables. An old server fails if any is dropped meanwhile. */
  List<String> tables(String text, String condition) {
    String sql =
        "SELECT %s FROM system.tables WHERE database = %s AND %s"
            .formatted(text, Sql.literal(database), condition);
    for (int tries = 1; ; tries++) {
      try {
        return http.texts(sql);
      } catch (IsochronException e) {
        if (e.state() != SqlState.DAMAGED) {
          throw e;
        }
        if (tries == MOST_LISTINGS) {
          throw SqlState.NODE_UNREACHABLE.error("its server cannot list its tables", e);
        }
      }
    }
  }

  @Override
  public List<Generation> list() {
    return suffixes().stream().flatMap(name -> Generation.parse(name).stream()).toList();
  }

  @Override
  public Store create(Generation generation, Schema schema) {
    createWritersIfMissing();
    return ClickHouseStore.create(table(generation), schema);
  }

  private void createWritersIfMissing() {
    if (writer().isEmpty()) {
      createDatabaseIfMissing();
      writers.createIfMissing();
    }
  }

  @Override
  public Store open(Generation generation) {
    return ClickHouseStore.open(table(generation));
  }

  private Table table(Generation generation) {
    return new Table(http, qualified(generation.toString()), writers, _ -> {});
  }

  @Override
  public void drop(Generation generation) {
    http.execute("DROP TABLE IF EXISTS " + qualified(generation.toString()));
  }

  @Override
  public Optional<String> writer() {
    try {
      return writers.read();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      // Another thread may have made the table since.
      return suffixes().contains(WRITER) ? writers.read() : Optional.empty();
    }
  }

  @Override
  public boolean replaceWriter(@Nullable String expected, String next) {
    if (expected == null) {
      createWritersIfMissing();
    }
    return writers.replace(expected, next);
  }

  /** Each insert makes a part, which in an old server is two to four files for each column. */
  @Override
  public Duration gathering() {
    return Duration.ofSeconds(2);
  }

  @Override
  public Optional<Views> views() {
    return Optional.of(new TableViews(http, this));
  }

  @Override
  public void close() {
    http.close();
  }
}
