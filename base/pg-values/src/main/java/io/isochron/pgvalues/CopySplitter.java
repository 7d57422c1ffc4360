package io.isochron.pgvalues;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.BufferPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cuts one COPY stream, in whatever pieces it arrives, into segments of whole rows. It only looks
 * for the ends of rows, so one thread can feed many that parse. One thread at a time; after an
 * error, the splitter must be dropped.
 */
public final class CopySplitter {
  /** A segment is no larger than this, unless one of its rows is. */
  public static final int SEGMENT_BYTES = 1 << 20;

  public static final int MAX_ROW_BYTES = 32 << 20;

  private static final int FIRST_CAPACITY = 4096;

  /** Room for a last line ending that the stream left out, and for the parser's reads. */
  private static final int SLACK = 2 + Segment.PADDING;

  /** Only buffers of this size are used again. */
  static final int USUAL_BUFFER_BYTES = SEGMENT_BYTES + SLACK;

  private final RowCutter cutter;
  private final CopyEncoding encoding;
  private final boolean hasQuotes;
  private final CopyErrorContext context;
  private final Consumer<Segment> sink;
  private final int segmentBytes;

  private final BufferPool<byte[]> spares;
  private byte[] buffer;
  private int size;

  CopySplitter(
      RowCutter cutter,
      CopyOptions options,
      CopyErrorContext context,
      int segmentBytes,
      BufferPool<byte[]> spares,
      Consumer<Segment> sink) {
    this.spares = spares;
    this.cutter = cutter;
    this.encoding = options.encoding();
    this.hasQuotes = options.isCsv();
    this.context = context;
    this.sink = sink;
    this.segmentBytes = segmentBytes;
    this.buffer = new byte[Math.min(FIRST_CAPACITY, segmentBytes) + SLACK];
  }

  public void feed(byte[] source, int from, int length) {
    feed(ByteBuffer.wrap(source, from, length));
  }

  /** Copies the remaining bytes, and passes on each segment that they fill. */
  public void feed(ByteBuffer bytes) {
    ByteBuffer source = encoding.read(bytes);
    while (source.hasRemaining()) {
      if (size == capacity()) {
        thenPassOn(this::makeRoom);
      }
      int count = Math.min(source.remaining(), capacity() - size);
      source.get(buffer, size, count);
      size += count;
    }
  }

  /** Passes on the rest, at the end of the stream. */
  public void finish() {
    thenPassOn(segments -> cutter.cut(buffer, size, true, segments));
  }

  /** The bytes that it holds, which grow with the longest row. */
  public int capacity() {
    return buffer.length - SLACK;
  }

  /**
   * A parsed segment's buffer goes to any stream, so no segment is passed on until the buffer has
   * been left. Those before an error are passed on all the same, as they may hold an earlier one.
   */
  private void thenPassOn(Consumer<Consumer<Segment>> cutting) {
    List<Segment> segments = new ArrayList<>(1);
    try {
      cutting.accept(segments::add);
    } finally {
      segments.forEach(sink);
    }
  }

  private void makeRoom(Consumer<Segment> segments) {
    int used = size < segmentBytes ? 0 : cutter.cut(buffer, size, false, segments);
    int rest = size - used;
    if (rest >= MAX_ROW_BYTES) {
      IsochronException error =
          SqlState.LIMIT_EXCEEDED.error(
              "a row in COPY is longer than the limit of " + (MAX_ROW_BYTES >> 20) + " MB");
      throw context.atLine(
          hasQuotes
              ? error.with(IsochronException.Field.HINT, "Look for a quote that is never closed.")
              : error,
          cutter.nextLine());
    }
    // Doubling keeps a small COPY small, and the rescans of a long row linear in its length.
    int wanted = Math.max(2 * rest, used == 0 ? 0 : segmentBytes);
    int length = Math.min(wanted, MAX_ROW_BYTES) + SLACK;
    byte[] spare = length == USUAL_BUFFER_BYTES ? spares.take() : null;
    byte[] next = spare != null ? spare : new byte[length];
    System.arraycopy(buffer, used, next, 0, rest);
    buffer = next;
    size = rest;
  }
}
