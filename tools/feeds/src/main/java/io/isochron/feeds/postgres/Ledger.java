package io.isochron.feeds.postgres;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.postgres.Plan.Creation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The table that lists what an unfinished import has made, and which run may go on with it. It is
 * created in the same transaction as those things, and dropped in the one that finishes them.
 */
final class Ledger {
  private static final String TABLE = "isochron_import";
  private static final List<String> COLUMNS = List.of("kind", "name", "id", "definition");

  /** The kind of the one row that has the source as its name, and the run as its id. */
  private static final String RUN = "RUN";

  /** In the order in which they can be dropped. */
  enum Kind {
    TABLE,
    TYPE
  }

  /** Something that an earlier run made, and that is still there. */
  record Made(Kind kind, String name, String definition) {}

  private final String table;
  private final String source;
  private final String run = UUID.randomUUID().toString();

  Ledger(String schema, String source) {
    table = schema + "." + TABLE;
    this.source = source;
  }

  /** Why these cannot be imported beside the ledger, if so. */
  List<String> obstacles(List<Creation> creations) {
    return creations.stream().anyMatch(it -> it.name().equals(table))
        ? List.of(table + ": an import needs that name for itself")
        : List.of();
  }

  boolean exists(WireConnection cluster) throws SQLException {
    return !id(cluster, Kind.TABLE, table).isEmpty();
  }

  /** Empty if there is none. No id is used twice. */
  private static String id(WireConnection cluster, Kind kind, String name) throws SQLException {
    String lookup = kind == Kind.TABLE ? "to_regclass" : "to_regtype";
    return cluster.run("SELECT %s(%s)::oid".formatted(lookup, Sql.literal(name))).getFirst();
  }

  /** Holds the ledger to the end of the transaction, if there is one. */
  List<Made> read(WireConnection cluster) throws SQLException {
    if (!exists(cluster)) {
      return List.of();
    }
    if (!columns(cluster, table).equals(COLUMNS)) {
      throw SqlState.DUPLICATE_TABLE.error("an import needs the name " + table + " for itself");
    }
    cluster.run("LOCK TABLE " + table);
    List<String> began = cluster.run("SELECT name FROM %s WHERE kind = '%s'".formatted(table, RUN));
    if (!began.equals(List.of(source))) {
      throw SqlState.OBJECT_IN_USE.error(
          "an import of %s is unfinished. Finish it, or drop %s and what that lists"
              .formatted(String.join(", ", began), table));
    }
    List<Made> made = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      List<String> rows =
          cluster.run(
              "SELECT name, id, definition FROM %s WHERE kind = '%s'".formatted(table, kind));
      for (int at = 0; at < rows.size(); at += 3) {
        if (id(cluster, kind, rows.get(at)).equals(rows.get(at + 1))) {
          made.add(new Made(kind, rows.get(at), rows.get(at + 2)));
        }
      }
    }
    return made;
  }

  static List<String> columns(WireConnection cluster, String table) throws SQLException {
    return cluster.describe("SELECT * FROM " + table).stream()
        .map(WireConnection.Field::name)
        .toList();
  }

  /** Fails if someone else has made something rest on them. */
  static void drop(WireConnection cluster, List<Made> made) throws SQLException {
    for (Made it : made) {
      cluster.run("DROP " + it.kind + " " + it.name);
    }
  }

  /** Of what was made, all that no longer has the definition that it would get now. */
  static List<Made> outdated(List<Made> made, List<Creation> wanted) {
    Set<String> definitions = wanted.stream().map(Creation::definition).collect(Collectors.toSet());
    List<Made> outdated = made.stream().filter(it -> !definitions.contains(it.definition)).toList();
    // A table may rest on a type.
    return outdated.stream().anyMatch(it -> it.kind == Kind.TYPE) ? made : outdated;
  }

  /** Lists these, and makes this run the only one that may go on. */
  void write(WireConnection cluster, List<Creation> creations) throws SQLException {
    List<String> rows = new ArrayList<>(List.of(row(RUN, source, run, "")));
    for (Creation it : creations) {
      rows.add(
          row(it.kind().name(), it.name(), id(cluster, it.kind(), it.name()), it.definition()));
    }
    cluster.run(
        exists(cluster)
            ? "DELETE FROM " + table
            : "CREATE TABLE %s (kind TEXT, name TEXT, id TEXT, definition TEXT, PRIMARY KEY (kind, name)) WITH (shards = 1)"
                .formatted(table));
    cluster.run("UPSERT INTO " + table + " VALUES " + String.join(", ", rows));
  }

  private static String row(String... values) {
    return Stream.of(values).map(Sql::literal).collect(Collectors.joining(", ", "(", ")"));
  }

  /** Takes a table for the rest of the transaction, if this run may go on and the table is its. */
  void take(WireConnection cluster, String name) throws SQLException {
    cluster.run("LOCK TABLE " + name);
    requireOwnRun(cluster);
    if (!lists(cluster, Kind.TABLE.name(), name, id(cluster, Kind.TABLE, name))) {
      throw SqlState.OBJECT_IN_USE.error("someone has put another table in the place of " + name);
    }
  }

  private void requireOwnRun(WireConnection cluster) throws SQLException {
    if (!exists(cluster) || !lists(cluster, RUN, source, run)) {
      throw SqlState.OBJECT_IN_USE.error("another run has taken this import over");
    }
  }

  private boolean lists(WireConnection cluster, String kind, String name, String id)
      throws SQLException {
    String query =
        "SELECT id FROM %s WHERE kind = '%s' AND name = %s"
            .formatted(table, kind, Sql.literal(name));
    return cluster.run(query).equals(List.of(id));
  }

  /** Has the open write remember that an import left these rows in a table. */
  static void sign(WireConnection cluster, String table, Contents contents) throws SQLException {
    cluster.run("SET LOCAL fingerprint = " + Sql.literal(signature(table, contents)));
  }

  private static String signature(String table, Contents contents) {
    return "import " + table + ": " + contents;
  }

  /** A table's contents, which must be nothing or what an import left there. */
  static Contents ownContents(WireConnection cluster, String table) throws SQLException {
    Contents contents = Contents.of(cluster, table);
    String query =
        "SELECT 1 FROM sys.deltas WHERE fingerprint = " + Sql.literal(signature(table, contents));
    if (!contents.equals(Contents.NONE) && cluster.run(query).isEmpty()) {
      throw SqlState.OBJECT_IN_USE.error(
          "table %s has rows that are not as the import wrote them. To let it fill that table again, TRUNCATE it"
              .formatted(table));
    }
    return contents;
  }

  /** The delta in which this run finished, or empty. */
  String finishedAt(WireConnection cluster) throws SQLException {
    return String.join("", cluster.run("SELECT delta FROM sys.deltas WHERE label = " + label()));
  }

  /** Ends the import with the open transaction. False if an earlier try has done so. */
  boolean close(WireConnection cluster, List<SourceTable> tables) throws SQLException {
    try {
      cluster.run("SET LOCAL label = " + label() + "; LOCK TABLE " + table);
    } catch (ServerError e) {
      if (!ServerError.is(e, SqlState.UNDEFINED_TABLE)
          && !ServerError.is(e, SqlState.UNIQUE_VIOLATION)) {
        throw e;
      }
      cluster.answer();
      cluster.run("ROLLBACK");
      if (!finishedAt(cluster).isEmpty()) {
        return false;
      }
    }
    requireOwnRun(cluster);
    for (SourceTable each : tables) {
      take(cluster, each.name());
    }
    cluster.run("DROP TABLE " + table);
    return true;
  }

  private String label() {
    return Sql.literal("import " + run);
  }
}
