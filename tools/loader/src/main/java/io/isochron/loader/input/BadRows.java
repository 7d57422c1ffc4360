package io.isochron.loader.input;

import io.isochron.client.wire.ServerError;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a piece to its end or its hundredth bad row. What a cell must look like is judged here, and
 * all else by a gateway, which names one row at a time. One thread at a time.
 */
public final class BadRows {
  public static final int MOST = 100;

  private static final int BLOCK_BYTES = 4 << 20;

  /** Has a gateway take some lines of COPY's text. */
  public interface Judge {
    /** Null if it takes them all. Throws for anything but a bad line. */
    @Nullable Verdict judge(Piece.Form form, ByteBuffer lines) throws SQLException;
  }

  /** A line, counted from 1, that was refused. */
  public record Verdict(long line, ServerError refusal) {}

  /** A row of the block, which ends at a byte. */
  private record Line(int end, String place) {}

  private final RowPiece piece;
  private final Judge judge;
  private final Set<String> found;
  private final ByteSink block = new ByteSink();
  private final List<Line> lines = new ArrayList<>();

  private BadRows(RowPiece piece, Judge judge, Set<String> found) {
    this.piece = piece;
    this.judge = judge;
    this.found = found;
  }

  /** Adds what is wrong with each bad row of a tidied piece to a set, in the order of the rows. */
  public static void find(Piece piece, Judge judge, LongConsumer progress, Set<String> found)
      throws SQLException {
    if (piece instanceof RowPiece tidied) {
      try (Rows rows = tidied.opener().apply(progress)) {
        new BadRows(tidied, judge, found).readAll(rows);
      }
    }
  }

  private void readAll(Rows rows) throws SQLException {
    while (found.size() < MOST) {
      String before = rows.place();
      try {
        if (!rows.writeNext(block)) {
          break;
        }
        lines.add(new Line(block.size(), rows.place()));
      } catch (IsochronException e) {
        judgeBlock();
        add(String.valueOf(e.getMessage()));
        if (rows.place().equals(before)) {
          return; // It cannot be told where the next row begins.
        }
      }
      if (block.size() >= BLOCK_BYTES) {
        judgeBlock();
      }
    }
    judgeBlock();
  }

  private void judgeBlock() throws SQLException {
    judgeRows(0, lines.size());
    lines.clear();
    block.truncate(0);
  }

  /** Bad rows often lie together, so few rows are sent after one, and then ever more. */
  private void judgeRows(int from, int to) throws SQLException {
    for (int first = from, count = to - from; first < to && found.size() < MOST; ) {
      int end = Math.min(to, first + count);
      int start = first == 0 ? 0 : lines.get(first - 1).end;
      Verdict verdict =
          judge.judge(
              piece.form(), ByteBuffer.wrap(block.array(), start, lines.get(end - 1).end - start));
      if (verdict == null) {
        first = end;
        count *= 8;
        continue;
      }
      int bad = first + Math.toIntExact(verdict.line) - 1;
      // A value that cannot be read is reported ahead of an earlier row that breaks a constraint.
      judgeRows(first, bad);
      add(
          piece
              .source()
              .at(
                  lines.get(bad).place,
                  verdict.refusal.column(),
                  String.valueOf(verdict.refusal.getMessage())));
      first = bad + 1;
      count = 1024;
    }
  }

  private void add(String problem) {
    if (found.size() < MOST) {
      found.add(problem);
    }
  }
}
