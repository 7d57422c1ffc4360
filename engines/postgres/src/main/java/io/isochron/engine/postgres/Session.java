package io.isochron.engine.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.isochron.core.bytes.ByteSink;
import io.isochron.engine.server.Cutoff;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOperation;
import org.postgresql.copy.CopyOut;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, on which every statement ends in time. */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** A binary COPY's signature, flags and empty extension. */
  private static final byte[] HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

  private static final byte[] TRAILER = {-1, -1};

  /** Sent in pieces of this size, so that the server works while the next is made. */
  private static final int PIECE_BYTES = 64 << 10;

  /** Writes one tuple of a binary COPY. */
  interface Tuples {
    void write(int row, ByteSink out);
  }

  private final Connection connection;
  private final Duration patience;

  /** The last COPY, which holds the connection for as long as it is active. */
  private @Nullable CopyOperation lastCopy;

  Session(Connection connection, Duration patience) {
    this.connection = connection;
    this.patience = patience;
  }

  void execute(String sql) throws SQLException {
    try (var _ = cutoff();
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Returns how many rows it changed. */
  int update(String sql, Object... parameters) throws SQLException {
    try (var _ = cutoff();
        PreparedStatement statement = prepare(sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  /** The first column of each row that is not NULL there. */
  List<byte[]> query(String sql, Object... parameters) throws SQLException {
    try (var _ = cutoff();
        PreparedStatement statement = prepare(sql, parameters);
        ResultSet rows = statement.executeQuery()) {
      List<byte[]> values = new ArrayList<>();
      while (rows.next()) {
        Optional.ofNullable(rows.getBytes(1)).ifPresent(values::add);
      }
      return values;
    }
  }

  private PreparedStatement prepare(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }

  /** Adds rows to a table, which is given with its list of columns. */
  void copyIn(String target, int rows, Tuples tuples) throws SQLException {
    try (var _ = cutoff()) {
      CopyIn copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + target + " FROM STDIN (FORMAT binary)");
      lastCopy = copy;
      ByteSink out = new ByteSink();
      out.write(HEADER);
      for (int row = 0; row < rows; row++) {
        tuples.write(row, out);
        if (out.size() >= PIECE_BYTES) {
          copy.writeToCopy(out.array(), 0, out.size());
          out.truncate(0);
        }
      }
      out.write(TRAILER);
      copy.writeToCopy(out.array(), 0, out.size());
      copy.endCopy();
    }
  }

  /** Hands over a query's binary tuples as they arrive, so that they need not fit in memory. */
  void copyOut(String query, Consumer<ByteBuffer> tuples) throws SQLException {
    try (var _ = cutoff()) {
      CopyOut copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)");
      lastCopy = copy;
      // The protocol has one message for each row. The first begins with the header.
      int skipped = HEADER.length;
      for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
        ByteBuffer tuple = ByteBuffer.wrap(message).position(skipped);
        skipped = 0;
        if (tuple.getShort() >= 0) {
          tuples.accept(tuple);
        }
      }
    }
  }

  void commit() throws SQLException {
    try (var _ = cutoff()) {
      connection.commit();
    }
  }

  /** Undoes what failed work has left. False if the connection is not fit for more. */
  boolean reset() {
    if (lastCopy != null && lastCopy.isActive()) {
      return false;
    }
    try (var _ = cutoff()) {
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
      return true;
    } catch (SQLException e) {
      LOG.debug("a connection is given up: {}", e.getMessage());
      return false;
    }
  }

  /** Closes the socket, without a word to the server. */
  void abort() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      LOG.debug("a connection was closed already: {}", e.getMessage());
    }
  }

  private Cutoff cutoff() {
    return new Cutoff(patience, this::abort);
  }
}
