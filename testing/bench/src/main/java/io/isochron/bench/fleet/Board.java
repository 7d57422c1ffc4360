package io.isochron.bench.fleet;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table in which the clients leave notes for each other, so that they need no other channel. */
record Board(Link link, Client client) {
  static final String TABLE = "kestrel_board";

  void create() throws SQLException {
    link.run(
        "CREATE TABLE IF NOT EXISTS "
            + TABLE
            + " (topic TEXT, client INTEGER, note TEXT, PRIMARY KEY (topic, client))");
  }

  void post(String topic, String note) throws SQLException {
    link.persist(
        connection -> {
          try (PreparedStatement upsert =
              connection.prepareStatement("UPSERT INTO " + TABLE + " VALUES (?, ?, ?)")) {
            upsert.setString(1, topic);
            upsert.setInt(2, client.index());
            upsert.setString(3, note);
            return upsert.executeUpdate();
          }
        });
  }

  /** Null until that client has posted. */
  @Nullable String read(String topic, int author) throws SQLException {
    try {
      return link.value(
          "SELECT note FROM %s WHERE topic = %s AND client = %d"
              .formatted(TABLE, Sql.literal(topic), author));
    } catch (SQLException e) {
      if (SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
        return null;
      }
      throw e;
    }
  }

  String await(String topic, int author) throws SQLException {
    long began = System.nanoTime();
    while (true) {
      String note = read(topic, author);
      if (note != null) {
        return note;
      }
      Link.waitFor("client " + author + " to reach " + topic, began);
    }
  }

  /** Posts a note, and returns every client's once all have. */
  List<String> meet(String topic, String note) throws SQLException {
    String ours = topic + " of " + client.count();
    post(ours, note);
    List<String> notes = new ArrayList<>();
    for (int author = 0; author < client.count(); author++) {
      notes.add(await(ours, author));
    }
    return notes;
  }
}
