package io.isochron.cli.load;

import io.isochron.cli.input.Piece;
import io.isochron.cli.wire.ServerError;
import io.isochron.cli.wire.WireConnection;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;

/**
 * Sends pieces one after another on the write's own connection. Only there can a COPY leave columns
 * out, and only while the write's earlier changes are in sight; so pieces of one form share a COPY.
 */
final class OwnCopies {
  private final WireConnection owner;
  private final String table;
  private final List<Piece> pieces;

  /** For each piece, the lines that it has sent. */
  private final long[] lines;

  /** If there are several pieces, each must end its last line, and with a line feed. */
  OwnCopies(WireConnection owner, String table, List<Piece> pieces) {
    this.owner = owner;
    this.table = table;
    this.pieces = pieces;
    lines = new long[pieces.size()];
  }

  /** Returns each piece's digest. */
  long[] send(Progress progress) throws SQLException {
    long[] digests = new long[pieces.size()];
    for (int next = 0; next < pieces.size(); ) {
      int first = next;
      Piece.Form form = pieces.get(first).form();
      owner.beginCopy(form.statement(table));
      try {
        while (next < pieces.size() && pieces.get(next).form().isLike(form)) {
          int index = next++;
          digests[index] = pieces.get(index).send(bytes -> copy(index, bytes), progress::add);
        }
        owner.endCopy();
      } catch (ServerError e) {
        throw e.line(table) == 0 ? e : explain(e, first, next - 1);
      }
    }
    return digests;
  }

  private void copy(int piece, ByteBuffer bytes) throws SQLException {
    for (int at = bytes.position(); pieces.size() > 1 && at < bytes.limit(); at++) {
      lines[piece] += bytes.get(at) == '\n' ? 1 : 0;
    }
    owner.copy(bytes);
  }

  private SQLException explain(ServerError refusal, int first, int last) {
    long line = refusal.line(table);
    int piece = first;
    while (piece < last && line > lines[piece]) {
      line -= lines[piece++];
    }
    return pieces.get(piece).explain(refusal, line);
  }
}
