package io.isochron.loader.input;

import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Sink;
import java.sql.SQLException;
import java.util.function.LongConsumer;

/** COPY data that the load itself has written to a file, whose lines mean nothing to the user. */
public record StoredPiece(Source source, Form form) implements Piece {
  @Override
  public long send(Sink sink, LongConsumer progress) throws SQLException {
    return new PlainPiece(source, form, null, null, 0, Long.MAX_VALUE, 0, Long.MAX_VALUE)
        .send(sink, progress);
  }

  @Override
  public SQLException explain(ServerError refusal, long line) {
    return refusal;
  }
}
