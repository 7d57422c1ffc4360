package io.isochron.loader.input;

import io.isochron.client.Sql;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Sink;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.LongConsumer;

/** The data of one COPY: a file, or part of one. */
public interface Piece {
  /** The COPY's columns and options, as they are named in SQL. */
  record Form(List<String> columns, Map<String, String> options) {
    /** As {@code equals}, which for a record takes a new JVM some milliseconds to link. */
    public boolean isLike(Form other) {
      return columns.equals(other.columns) && options.equals(other.options);
    }

    public String statement(String table) {
      StringJoiner listed = new StringJoiner(", ", " (", ")").setEmptyValue("");
      options.forEach((name, value) -> listed.add(name + " " + Sql.literal(value)));
      return "COPY " + Sql.table(table) + " (" + Sql.identifiers(columns) + ") FROM STDIN" + listed;
    }

    public static Form packed(List<String> columns) {
      return new Form(columns, Map.of("format", "packed"));
    }

    boolean isPacked() {
      return "packed".equals(options.get("format"));
    }

    /** COPY's text format. */
    public static Form text(List<String> columns) {
      return new Form(columns, Map.of());
    }
  }

  /** A piece that was sent unread is not plain after all. It may do once it has been tidied. */
  final class NotPlain extends SQLException {
    private static final long serialVersionUID = 1;

    NotPlain(String file) {
      super(file + " has a line that may be no row", SqlState.BAD_COPY_FORMAT.code());
    }

    NotPlain(String file, ServerError refusal) {
      super(file + ": " + refusal.getMessage(), refusal.getSQLState(), refusal);
    }
  }

  Source source();

  Form form();

  /** Whether sending it takes no more than copying bytes from its file. */
  default boolean isSentAsStored() {
    return false;
  }

  /**
   * Sends the data, and returns its share of the source's digest.
   *
   * @param progress is told of each further amount of the stored file that has been read
   */
  long send(Sink sink, LongConsumer progress) throws SQLException;

  /** What to make of the refusal of a line of what was sent. */
  SQLException explain(ServerError refusal, long line);
}
