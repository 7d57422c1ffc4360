package io.isochron.loader.input;

import static java.util.Objects.requireNonNull;

import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Sink;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A range of a CSV file's content, sent as it is, under a COPY that refuses whatever it would have
 * to guess at.
 *
 * @param watched the layout, if each line is to be watched for {@link Lookalikes}
 * @param cells null for data that is not a user's
 * @param from the first byte to send
 * @param to the byte after the last
 * @param firstChunk where the chunks begin that count toward this piece's digest
 * @param endChunk where those of the next piece begin
 */
record PlainPiece(
    Source source,
    Form form,
    @Nullable CsvLayout watched,
    @Nullable Watching cells,
    long from,
    long to,
    long firstChunk,
    long endChunk)
    implements Piece {
  private static final int WINDOW_BYTES = 32 << 10;
  private static final int ROWS_CHECKED = 3;

  /** What a {@link CellWatch} is made of, for each try. */
  record Watching(CsvFile file, Set<String> shown) {}

  /**
   * Cuts a file's rows into as many pieces as it can, up to {@code wanted}.
   *
   * <p>Only a pass from the start could tell for sure that a line break is not inside quotes. But
   * after a wrong cut the piece before it ends inside quotes, which the gateway refuses.
   */
  static List<Piece> cut(CsvFile csv, Set<String> shown, Form form, int wanted) {
    Source source = csv.source;
    CsvLayout layout = csv.layout;
    Watching cells = new Watching(csv, shown);
    try (FileChannel file = FileChannel.open(source.path());
        InputStream content = source.decompress(file)) {
      long from = CsvHead.offsetOfLine(content, layout.firstLine());
      long to =
          source.isCompressed()
              ? Long.MAX_VALUE
              : layout.emptyLineIsRow() ? source.size() : endOfRows(file, source.size());
      // A first column that is not text refuses a label, so a total could only be the last line.
      CsvLayout watched =
          !layout.hasNullRows()
                  && (source.isCompressed()
                      || TableColumns.isText(requireNonNull(layout.fields().getFirst()))
                      || lastLineIsSuspect(file, from, to, layout))
              ? layout
              : null;
      List<Piece> pieces = new ArrayList<>();
      long chunk = 0;
      for (int i = 1; i < wanted && !source.isCompressed(); i++) {
        long next = source.size() / wanted * i / Chunks.BYTES * Chunks.BYTES;
        long cut = next <= from ? -1 : rowStart(file, next, layout);
        if (cut > 0 && cut < to) {
          pieces.add(new PlainPiece(source, form, watched, cells, from, cut, chunk, next));
          from = cut;
          chunk = next;
        }
      }
      pieces.add(new PlainPiece(source, form, watched, cells, from, to, chunk, Long.MAX_VALUE));
      return pieces;
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }

  /** Leaves out the blank lines at the end, which would spoil a whole load at its last moment. */
  private static long endOfRows(FileChannel file, long size) throws IOException {
    ByteBuffer tail = ByteBuffer.allocate((int) Math.min(size, 256));
    file.read(tail, size - tail.capacity());
    int end = tail.position();
    while (end > 0 && (tail.get(end - 1) == '\n' || tail.get(end - 1) == '\r')) {
      end--;
    }
    return size - tail.capacity() + end;
  }

  private static boolean lastLineIsSuspect(FileChannel file, long from, long to, CsvLayout layout)
      throws IOException {
    ByteBuffer tail = ByteBuffer.allocate(Math.clamp(to - from, 0, WINDOW_BYTES));
    file.read(tail, to - tail.capacity());
    int start = tail.flip().limit();
    while (start > 0 && tail.get(start - 1) != '\n' && tail.get(start - 1) != '\r') {
      start--;
    }
    return new LineStarts(layout).suspects(tail.position(start));
  }

  /** The first line after an offset from which a few rows have the right width, or -1. */
  private static long rowStart(FileChannel file, long offset, CsvLayout layout) throws IOException {
    ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES);
    file.read(window, offset);
    for (int at = 1; at < window.position(); at++) {
      if (window.get(at - 1) == '\n' && beginsRows(window, at, layout)) {
        return offset + at;
      }
    }
    return -1;
  }

  private static boolean beginsRows(ByteBuffer window, int start, CsvLayout layout) {
    int rows = 0;
    int cells = 1;
    boolean quoted = false;
    for (int at = start; at < window.position() && rows < ROWS_CHECKED; at++) {
      byte next = window.get(at);
      quoted ^= next == '"';
      cells += !quoted && next == layout.delimiter() ? 1 : 0;
      if (!quoted && next == '\n') {
        if (cells != layout.fields().size()) {
          return false;
        }
        rows++;
        cells = 1;
      }
    }
    return rows == ROWS_CHECKED;
  }

  @Override
  public long send(Sink sink, LongConsumer progress) throws SQLException {
    try (Chunks chunks = new Chunks(source, firstChunk, progress)) {
      long digest = 0;
      LineStarts lines = watched == null ? null : new LineStarts(watched);
      CellWatch watch = cells == null ? null : new CellWatch(cells.file, cells.shown, false);
      LongDigits digits = cells == null || cells.file.dialect.asWritten() ? null : new LongDigits();
      for (long at = firstChunk; at < to || at < endChunk; at = chunks.position()) {
        ByteBuffer chunk = chunks.next();
        int length = chunk.limit();
        if (length == 0) {
          break;
        }
        digest = at < endChunk ? chunks.digest() : digest;
        narrow(chunk, at);
        if (digits != null && digits.areIn(chunk)) {
          digits = null;
          watch = closerWatch(requireNonNull(cells), at);
        }
        if (lines != null && lines.suspects(chunk)) {
          throw new NotPlain(source.name());
        }
        if (watch != null) {
          watch.take(chunk);
        }
        sink.write(chunk);
      }
      if (lines != null && lines.isSuspect() || watch != null && watch.isSuspect()) {
        throw new NotPlain(source.name());
      }
      if (!source.isCompressed() && to < endChunk && chunks.position() != source.size()) {
        throw SqlState.IO_ERROR.error(
            source.name() + " changed while it was read; load it once it is complete");
      }
      return digest;
    }
  }

  /** Leaves what is this piece's of a chunk that begins at an offset. */
  private ByteBuffer narrow(ByteBuffer chunk, long at) {
    return chunk
        .limit(Math.clamp(to - at, 0, chunk.limit()))
        .position(Math.clamp(from - at, 0, chunk.limit()));
  }

  /** One that judges long numbers too, and has seen the chunks before an offset. */
  private CellWatch closerWatch(Watching cells, long before) {
    CellWatch watch = new CellWatch(cells.file, cells.shown, true);
    try (Chunks again = new Chunks(source, firstChunk, _ -> {})) {
      for (long at = firstChunk; at < before; at += Chunks.BYTES) {
        watch.take(narrow(again.next(), at));
      }
    }
    return watch;
  }

  @Override
  public boolean isSentAsStored() {
    return !source.isCompressed();
  }

  @Override
  public SQLException explain(ServerError refusal, long line) {
    return new NotPlain(source.name(), refusal);
  }
}
