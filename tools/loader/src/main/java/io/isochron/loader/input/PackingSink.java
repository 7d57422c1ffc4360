package io.isochron.loader.input;

import static java.util.Objects.requireNonNullElseGet;

import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.client.wire.WireConnection.Sink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.pgvalues.CopyReader;
import io.isochron.pgvalues.CopyRows;
import io.isochron.pgvalues.CopySplitter;
import io.isochron.pgvalues.PackedCopy;
import io.isochron.pgvalues.Segment;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Turns a piece's text into COPY's packed format, with the parser that a gateway has, and on
 * several cores. One thread at a time.
 */
public final class PackingSink implements Sink {
  /** The segments that may be in the pool at once. */
  private static final int WINDOW = 4;

  /** What one task needs, and leaves for the next. */
  private static final class Room {
    final PackedCopy writer = new PackedCopy();
    @Nullable CopyRows spent;
  }

  private final Sink target;
  private final CopyReader reader;
  private final CopySplitter splitter;
  private final Queue<Room> rooms = new ConcurrentLinkedQueue<>();
  private final Deque<CompletableFuture<byte[]>> blocks = new ArrayDeque<>();

  /** The target must take the COPY of {@link Piece.Form#packed}. */
  public PackingSink(TableColumns table, Piece.Form form, ZoneId zone, Sink target) {
    this.target = target;
    List<Field> fields = table.fieldsOf(form);
    reader = LocalCopy.reader(table.table(), fields, form.options(), zone);
    splitter =
        reader.splitter(segment -> blocks.add(CompletableFuture.supplyAsync(() -> pack(segment))));
    blocks.add(
        CompletableFuture.completedFuture(
            PackedCopy.header(fields.stream().map(Field::type).toList())));
  }

  /** Whether a piece is text, and of types that can be packed. */
  public static boolean suits(TableColumns table, Piece.Form form) {
    return !form.isPacked() && table.fieldsOf(form).stream().allMatch(Field::canBePacked);
  }

  private byte[] pack(Segment segment) {
    Room room = requireNonNullElseGet(rooms.poll(), Room::new);
    CopyRows rows = reader.parse(segment, room.spent);
    byte[] block = rows.rows() == 0 ? Bytes.EMPTY : room.writer.block(rows.columns());
    room.spent = rows;
    rooms.add(room);
    return block;
  }

  @Override
  public void write(ByteBuffer bytes) throws SQLException {
    advance(() -> splitter.feed(bytes), WINDOW);
  }

  public void finish() throws SQLException {
    advance(splitter::finish, 0);
  }

  /** Takes a step, and then sends blocks until only so many are left, of which none is ready. */
  private void advance(Runnable step, int left) throws SQLException {
    try {
      step.run();
      while (blocks.size() > left || (!blocks.isEmpty() && blocks.element().isDone())) {
        target.write(ByteBuffer.wrap(SideBySide.join(blocks.remove())));
      }
    } catch (IsochronException e) {
      throw new ServerError(e);
    }
  }
}
