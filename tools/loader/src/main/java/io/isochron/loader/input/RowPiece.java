package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Sink;
import io.isochron.core.bytes.ByteSink;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows that are read here, and sent in COPY's text format, one a line.
 *
 * @param opener begins a pass, which reports its progress to the given consumer
 */
record RowPiece(Source source, Form form, Function<LongConsumer, Rows> opener) implements Piece {
  private static final byte[] NULL = {'\\', 'N'};
  private static final String ESCAPED = "\\\t\n\r";
  private static final String ESCAPE_LETTERS = "\\tnr";

  @Override
  public long send(Sink sink, LongConsumer progress) throws SQLException {
    ByteSink out = new ByteSink(2 * Chunks.BYTES);
    try (Rows rows = opener.apply(progress)) {
      while (rows.writeNext(out)) {
        if (out.size() >= Chunks.BYTES) {
          sink.write(ByteBuffer.wrap(out.array(), 0, out.size()));
          out.truncate(0);
        }
      }
      sink.write(ByteBuffer.wrap(out.array(), 0, out.size()));
      return rows.digest();
    }
  }

  static void write(@Nullable String value, ByteSink out) {
    if (value == null) {
      out.write(NULL);
      return;
    }
    byte[] bytes = value.getBytes(UTF_8);
    int from = 0;
    for (int at = 0; at < bytes.length; at++) {
      int escape = bytes[at] > '\r' && bytes[at] != '\\' ? -1 : ESCAPED.indexOf(bytes[at]);
      if (escape >= 0) {
        out.write(bytes, from, at - from);
        out.writeByte('\\');
        out.writeByte(ESCAPE_LETTERS.charAt(escape));
        from = at + 1;
      }
    }
    out.write(bytes, from, bytes.length - from);
  }

  /** Reads the file again as far as that row, which costs less than remembering every place. */
  @Override
  public SQLException explain(ServerError refusal, long line) {
    try (Rows rows = opener.apply(_ -> {})) {
      for (long row = 0; row < line && rows.next() != null; row++) {}
      return new SQLException(
          source.at(rows.place(), refusal.column(), String.valueOf(refusal.getMessage())),
          refusal.getSQLState(),
          refusal);
    }
  }
}
