package io.isochron.feeds.follow;

import static java.util.Objects.requireNonNullElse;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A consumer as the catalog has it.
 *
 * @param identity tells it from any other that has had its name
 * @param delta after which to go on, as far as the catalog and the user's options say
 * @param mayHaveSent whether it has moved, or is so old that Kafka may have forgotten a first move
 */
public record Registration(String name, String identity, long delta, boolean mayHaveSent) {
  /** Creates the consumer, or checks that the one of its name follows the same tables. */
  static Registration of(Follow follow, GatewayLink link) throws SQLException {
    String name = Sql.identifier(follow.consumer());
    String find =
        "SELECT created_at, delta, advanced_at > created_at OR created_at < now() - INTERVAL '1 day', table_origins, tables FROM sys.consumers WHERE name = "
            + Sql.literal(follow.consumer());
    List<String> tables = follow.tables().stream().map(it -> Sql.table(Sql.tableName(it))).toList();
    String maxLag =
        follow.maxLag() == null ? "" : " (max_lag = " + Sql.literal(follow.maxLag()) + ")";
    if (link.run(find).isEmpty()) {
      link.run(
          "CREATE CONSUMER IF NOT EXISTS "
              + name
              + " FOR TABLE "
              + String.join(", ", tables)
              + (follow.after() == null ? "" : " AFTER DELTA " + follow.after())
              + (maxLag.isEmpty() ? "" : " WITH" + maxLag));
    }
    // This changes nothing, and is refused for another user's consumer.
    link.run("ALTER CONSUMER " + name + " ADVANCE TO DELTA 0");
    List<String> row = link.run(find);
    if (row.isEmpty()) {
      throw SqlState.UNDEFINED_OBJECT.error("consumer " + name + " has just been dropped");
    }
    // A table may have been renamed or dropped, so a name that means none now is let pass.
    List<String> known = List.of(row.get(3).split(",", -1));
    List<String> given = new ArrayList<>();
    for (String table : Set.copyOf(tables)) {
      given.add(origin(table, link));
    }
    long unknown = given.stream().filter(String::isEmpty).count();
    Set<String> found = given.stream().filter(it -> !it.isEmpty()).collect(Collectors.toSet());
    if (!known.containsAll(found) || found.size() + unknown != known.size()) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "consumer %s follows other tables than those that now have these names, last called %s; choose another name, or DROP CONSUMER first"
              .formatted(name, row.get(4)));
    }
    if (!maxLag.isEmpty()) {
      link.run("ALTER CONSUMER " + name + " SET" + maxLag);
    }
    long delta = Math.max(Long.parseLong(row.get(1)), requireNonNullElse(follow.after(), 0L));
    link.run("PEEK CONSUMER " + name + " AFTER DELTA " + delta); // No outlet may store a bad one.
    return new Registration(follow.consumer(), row.get(0), delta, row.get(2).equals("t"));
  }

  private static String origin(String table, GatewayLink link) throws SQLException {
    try {
      return link.run("SELECT table_origin(" + Sql.literal(table) + ")").getFirst();
    } catch (SQLException e) {
      if (!ServerError.is(e, SqlState.UNDEFINED_TABLE)) {
        throw e;
      }
      return "";
    }
  }
}
