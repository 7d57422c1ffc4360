package io.isochron.engine.clickhouse;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * The state of a copy, kept as a row with an empty key among its changes.
 *
 * <p>Each insert cancels the head before it and adds the next, in the same part as its rows. The
 * first also adds the {@link #origin}, which is never cancelled. So a table with every part of one
 * chain has exactly those two rows. One that has lost a part, or has taken an insert that was given
 * up on, has more or fewer.
 *
 * @param id random, and never 0
 * @param purged the floor up to which changes have been removed
 * @param attempt what the changes of an apply are stamped with; an undone one's is not used again
 * @param unfinished whether there may be changes past the applied delta
 * @param bytes the size of all inserts so far, and so at least that of the changes
 * @param signature the token of whoever wrote the applied delta, or empty
 */
record Head(
    int id,
    Mark mark,
    long purged,
    int attempt,
    boolean unfinished,
    long bytes,
    String signature,
    Layout layout) {
  private static final String KIND = "CHLA";
  private static final int UNFINISHED = 1;

  private static final SecureRandom IDS = new SecureRandom();

  static Head origin(Layout layout) {
    return new Head(0, new Mark(0, 0), 0, 0, false, 0, "", layout);
  }

  /** The same under a new id, for an insert of so many bytes. */
  Head next(long added) {
    int next = IDS.nextInt(1, Integer.MAX_VALUE);
    return new Head(next, mark, purged, attempt, unfinished, bytes + added, signature, layout);
  }

  Head applied(long delta, String token) {

    return new Head(
        id, new Mark(delta, mark.floor()), purged, attempt, false, bytes, token, layout);
  }

  Head applying() {
    return new Head(id, mark, purged, attempt, true, bytes, signature, layout);
  }

  Head undone() {
    return new Head(id, mark, purged, attempt + 1, false, bytes, signature, layout);
  }

  Head purging(long floor, long done) {
    Mark raised = new Mark(mark.applied(), Math.max(mark.floor(), floor));
    return new Head(
        id, raised, Math.max(purged, done), attempt, unfinished, bytes, signature, layout);
  }

  Head with(Layout wider) {
    return new Head(id, mark, purged, attempt, unfinished, bytes, signature, wider);
  }

  boolean isSameAs(Head other) {
    return id == other.id && mark.equals(other.mark);
  }

  /** Its row, with an empty key and {@link Table#TRY}. */
  Batch row() {
    return new Batch(1, new int[] {ColumnIds.KEY}, new Vector[] {BytesVector.of(Bytes.EMPTY)})
        .with(ColumnIds.SYS_FROM, LongVector.filled(mark.applied(), 1))
        .with(ColumnIds.OP, LongVector.filled(ColumnIds.DELETE, 1))
        .with(Table.TRY, LongVector.filled(id, 1));
  }

  /** Its row's {@code sys_rest}. The floor comes first, where SQL can read it. */
  byte[] rest() {
    ByteSink out = new ByteSink();
    out.writeLong(mark.floor());
    out.writeLong(purged);
    out.writeInt(attempt);
    out.writeByte(unfinished ? UNFINISHED : 0);
    out.writeLong(bytes);
    out.write(layout.encode(KIND, signature));
    return out.toArray();
  }

  static Head of(int id, long applied, byte[] rest) {
    ByteSource in = new ByteSource(rest);
    Mark mark = new Mark(applied, in.readLong());
    long purged = in.readLong();
    int attempt = in.readInt();
    int flags = in.readByte();
    long bytes = in.readLong();
    Layout.Noted stored =
        Layout.decodeNoted(KIND, Arrays.copyOfRange(rest, in.position(), rest.length));
    return new Head(
        id,
        mark,
        purged,
        attempt,
        (flags & UNFINISHED) != 0,
        bytes,
        stored.note(),
        stored.layout());
  }
}
